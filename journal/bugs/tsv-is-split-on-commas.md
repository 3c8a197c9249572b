# A file of tabs was divided at its header's commas

## How it showed
A lead from an independent test of import. Under `id<TAB>port,id,kg` the keys came from the wrong cells.

## Cause
Of the delimiters under which a line names the key, the one that gave most cells won.

## Fix
No reading counts that leaves a tab inside an unquoted name. If two delimiters are still left, the file is refused.

## Test
`testing/interop/test_misread_files.py`, `test_commas_in_a_name_do_not_divide_a_file_of_tabs`, and the cases `two-delimiters` and `key-between-a-names-commas`.

## Cost
A name with a tab in it must be quoted, [if a row has one too](tab-padded-csv-is-refused.md).
