# An edited export imports its old integers

## How it showed
An independent test of import and export exported `kg` of 5 and 1.5, multiplied it by 1,000 in pyarrow, and imported 5 and 1,500.

## Cause
`kg:integer` won over `kg` without being compared with it.

## Fix
A copy counts only where the attribute's own column still shows its value, and a note says where they differ. DuckDB drops the metadata that ties the two, so without it they are tied by their names.

## Test
`testing/interop/test_misread_files.py`, `test_an_edited_export_imports_to_the_edited_values`.

## Cost
An edit of the copy alone is not imported; the note says so.
