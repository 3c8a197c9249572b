# One short row made all the others bad

## How it showed
An independent test of the clients and connectors found it. Of 101 rows that ended with a delimiter, one lacked a cell. It was stored shifted, and the other 100 were bad rows.

## Cause
[The narrowest row set the limit](extra-cell-shifts-a-row.md).

## Fix
The file is refused if the length nearest to the header's is not the commonest. Going by the commonest would shift every row of a file whose prices are mostly like `1,250`: the two files have one shape.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused`, in the case `one-short-row`.

## Cost
A file in which most rows have a cell too many is refused, where its few sound rows were imported.
