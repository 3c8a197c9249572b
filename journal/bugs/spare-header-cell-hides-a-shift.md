# A delimiter at the end of the header hid a shifted row

## How it showed
An independent test of the clients and connectors found it. Under `id,price,discount,qty,`, the row `b,20,7,` stored a discount of 7, with no note.

## Cause
A row could have any length from the header's names to its cells.

## Fix
All rows are held to one length: of those that whole rows have, the nearest to the header's. [If more rows have another](short-row-outvotes-the-rest.md), the file is refused.

## Test
`testing/interop/test_misread_files.py`, `test_so_does_a_cell_too_few`, and `test_a_file_with_two_readings_is_refused` in the case `one-long-row`.

## Cost
Under such a header, rows that differ only in their spare delimiters no longer all import. Each CSV file is read once more.
