# A header at the end of a row is missed

## How it showed
An independent attempt to break the fixes of import found it. `cat` joined a file with no final newline to one with its columns in another order. The joint was a bad row, and 100 rows had origin and destination swapped.

## Cause
At the joint the key's name is the end of another cell, as in `romeid`.

## Fix
A row that is wider than the header refuses the file if it has two of the header's names, of which one may be the end of a cell.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused`, in the cases `joined-with-no-newline` and `joined-with-one-name-whole`.

## Cost
None for a valid file.

## What is left
A joint that shares only the name that is run together, as in `a,OSLid,to`, is just a bad row, and the rows after it take the first header. The end of one cell is too little to refuse a file for: `a,Madrid,Spain` has the same shape.
`test_a_joined_header_that_shares_only_the_key_is_found` is expected to fail.
