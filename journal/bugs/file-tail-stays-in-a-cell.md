# A tail of NULs or a Ctrl-Z stayed in the last cell

## How it showed
An independent test of import. The last number became text, and so did its whole column.

## Cause
Both were read as any other character.

## Fix
One Ctrl-Z at the end of a text file is DOS's end mark, and is dropped. A file that still ends in either is refused, since a crash leaves such a tail after half a row. In any other place of a CSV file they are kept, with a note.

## Test
`testing/interop/test_misread_files.py`, `test_what_fills_a_files_end_is_no_part_of_a_cell` and `test_elsewhere_it_is_kept_with_a_note`.

## Cost
A sound file that is padded with NULs must be trimmed first.
