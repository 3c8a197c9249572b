# A second table is read under the first header

## How it showed
An independent attempt to break the fixes of import found it. After `id,origin,dest`, the header `parcel_id,dest,origin` became an entity, and its rows had their columns swapped, with no note.

## Cause
Only a row with the key's name was suspected of being a header.

## Fix
Every row is compared with the header's names that are not numbers. There are three signs: it has several of them; it has all but one; it follows a gap, or is all text under numbers. One sign gives a note. Two refuse the file, if a name has moved. To refuse any row with two names would turn away `X,Y,away,home` under `home,away,winner,loser`.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused`, in the cases `joined-*`, and `test_rows_may_name_columns`.

## Cost
A look-up for each cell in the first pass. A table of rankings, whose rows are its own names in another order, needs `--header-line`. A second header that shares no name cannot be told from a row.
