# Rows above a header were skipped if an empty row followed them

## How it showed
A lead from an independent test of import. `a,1,x`, an empty line and `id,kg,note` lost the first row, with a note and exit 0.

## Cause
[The earlier fix](rows-pass-for-a-title.md) took whatever an empty row sets apart for a title.

## Fix
That guess was deleted, and [a narrower one put back](titled-sheets-are-refused.md). A line that would write a value refuses the file, unless its first cell ends in a colon, or it is the only such line and has the key's name.

## Test
`testing/interop/test_misread_files.py`, `test_rows_above_the_header_are_refused`. Two titles of `test_a_spreadsheets_title_needs_no_option` have moved there.

## Cost
A preamble such as `Week,12,`, with no colon and as many cells as the table, needs `--header-line`.
