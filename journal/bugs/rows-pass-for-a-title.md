# Rows above a header pass for a title

## How it showed
An independent attempt to break the fixes of import put the header in mid-file, as `sort` does. The rows above it were skipped, with a note and exit 0, if the last cell of each was empty.

## Cause
Only a line that fills as many cells as the header is suspected of being a row.

## Fix
A line above the header refuses the file if it would write a value below it: it has enough cells, a key, and something else. Types cannot tell `Week,12,` from the row `a,1,`, so the user must.

Two such titles are how spreadsheets save them, and are still skipped with a note: lines that an empty row sets apart from the table, and one line that has the key's name, as `Sorted by,id,,` does. `sort` puts empty rows first, so it makes no such gap. [The first has since been narrowed](rows-above-a-gap-are-skipped.md).

## Test
`testing/interop/test_misread_files.py`: `test_rows_above_the_header_are_refused` and `test_a_spreadsheets_title_needs_no_option`.

## Cost
A title such as `Week,12,`, with no empty row under it, needs `--header-line`.
