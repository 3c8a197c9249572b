# A comma between two tabs became a column

## How it showed
An independent test of import and the command line imported `id<TAB>,<TAB>kg`. Every entity got an attribute named `,`, with no note.

## Cause
Of two readings of a header, the one with more cells won.

## Fix
Tabs do not divide a file in which they would set off a lone delimiter, both in the header and below it.

## Test
`testing/interop/test_misread_files.py`, `test_tabs_on_both_sides_make_no_column_of_a_delimiter`.

## Cost
The tabs are then part of the cells, so each such key makes a bad row, which says to remove them.
