# A header at the end of a row is missed

## How it showed
An independent attempt to break the fixes of import found it. `cat` joined a file with no final newline to one with its columns in another order. The joint was a bad row, and 100 rows had origin and destination swapped.

## Cause
At the joint the key's name is the end of another cell, as in `romeid`.

## Fix
A row that is wider than the header refuses the file if, from its last column on, it has one of the header's names, as a cell or as the end of any but its last.

The first fix asked for two names, so `a,OSLid,to` was just a bad row, and the rows after it took the first header. `a,Madrid,Spain` has the same shape. But both files are malformed, and only one of the two wrong guesses changes data.

## Test
`testing/interop/test_misread_files.py`: `test_a_joined_header_that_shares_only_the_key_is_found`, and `test_a_file_with_two_readings_is_refused` in the cases `joined-with-no-newline` and `joined-with-one-name-whole`.

## Cost
None for a valid file. One with a bad row such as `a,Madrid,Spain` needs `--header-line` before its other rows are imported.
