# An export that was saved as CSV removed its empty strings

## Who found it
An independent test of the core.

## How it showed
An export with marks was saved as CSV and imported. Every attribute whose value was an empty string was removed, and the command exited with 0.

## Cause
CSV reads an empty cell as no value, and [a mark with no value was a removal](import-removes-a-dropped-marked-column.md).

## Fix
The same fix: such a row is bad, unless the export names that attribute as removed.

## Test
[`test_transfer_marks.py`](../../testing/interop/test_transfer_marks.py): the case for CSV of `test_a_missing_value_is_no_removal`, which failed first.

## Cost
Such rows need Parquet or JSON Lines.
