# An import dropped a column named `meridian:removed`

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
A file with such a column of its own lost it in silence.

## Cause
The column was taken out of every row, but read only in a row with marks.

## Fix
A row that has it without marks is a bad row.

## Test
[`test_transfer_marks.py`](../../testing/interop/test_transfer_marks.py): `test_a_column_that_only_has_the_name_of_an_exports_own_is_not_dropped`.

## Cost
Six lines.
