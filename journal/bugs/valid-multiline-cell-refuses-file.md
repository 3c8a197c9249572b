# A valid cell of several lines refuses a file

## How it showed
An independent attempt to break the fixes of import found it. A narrow, fully quoted table with indented JSON in a cell was refused, as was an address whose lines end in commas. 0.2.0 imported both.

## Cause
The check for stray quotes went only by the number of delimiters in each line.

## Fix
A quoted header, or a doubled quote in the cell, shows that quotes enclose. A line break after a comma counts as a space does. Such cells get only a note.

## Test
`testing/interop/test_misread_files.py`, `test_a_cell_of_several_lines_needs_no_option`.

## Cost
Stray quotes that are typed into a file with a quoted header may get only that note. A valid cell that is, byte for byte, like rows between two stray quotes still needs `--quotes enclose`.
