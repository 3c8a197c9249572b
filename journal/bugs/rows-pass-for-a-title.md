# Rows above a header pass for a title

## How it showed
An independent attempt to break the fixes of import put the header in mid-file, as `sort` does. The rows above it were skipped, with a note and exit 0, if the last cell of each was empty.

## Cause
Only a line that fills as many cells as the header is suspected of being a row.

## Not fixed
Counting empty cells too would refuse `Sorted by,id,,`, which is how a spreadsheet saves a title, and which must import with no options. Nor do types tell `Week,12,` from the row `a,1,`. Neither rule was built.

## Test
`testing/interop/test_misread_files.py`, `test_rows_above_the_header_are_imported_or_refused`, is expected to fail.
