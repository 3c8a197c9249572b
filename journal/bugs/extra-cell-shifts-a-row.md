# A cell too many shifts a row

## How it showed
An independent attempt to break the fixes of import found it. Under `id,price,discount`, the row `a,1,250,` stored a price of 1 and a discount of 250, with no note.

## Cause
Empty cells at the end of a row were not counted, so that a delimiter might end each row.

## Fix
A row with more cells than the header is bad. If every row of the file has more, the narrowest sets the limit, with a note. A sample would not do: in a file sorted by price, the first rows all have the extra comma.
The file is now refused [if most rows are longer](short-row-outvotes-the-rest.md).

## Test
`testing/interop/test_misread_files.py`, `test_a_cell_too_many_makes_a_bad_row_even_if_the_last_is_empty`.

## Cost
Where only some rows end with a spare delimiter, those are bad rows. A file in which all do is read once more. If every row is shifted alike, there is only the note.
