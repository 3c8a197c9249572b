# A comma between two tabs became a column

## How it showed
An independent test of import and the command line imported `id<TAB>,<TAB>kg`. Every entity got an attribute named `,`, with no note.

## Cause
Of two readings of a header, the one with more cells won.

## Fix
Tabs do not divide a file in which each has the same other delimiter beside it, both in the header and below it. They then pad the cells, as spaces do. Before, text under `id,<TAB>name` kept its tab.

## Test
`testing/interop/test_misread_files.py`, `test_tabs_pad_cells_as_spaces_do`.

## Cost
None.
