# An export dropped marks by default

## Who found it
An independent trial by a new user.

## How it showed
In a copy that was made by the guide's two commands, an older scan undid `delivered`.

## Cause
Marks were kept only with `--marks`.

## Fix
An export keeps them unless it is given `--no-marks`.

## Test
[`test_transfer_marks.py`](../../testing/interop/test_transfer_marks.py): `test_an_export_with_marks_imports_to_the_same_marks`, which now passes no option, and failed first.

## Cost
An export of marked data has up to two more columns, and a row for each entity that has only removed attributes with marks.
