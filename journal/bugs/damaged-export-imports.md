# A damaged export imports as other data

## How it showed
An independent test of faults that other databases' users have reported flipped one bit of an export at each of 25 places. Twenty imported, with status 0.

## Cause
The library writes no page checksums.

## Fix
A hash of the whole file lies before its first page. In the metadata it would survive an edit with pyarrow, and condemn the edited file. Page checksums would miss the footer's names. The writer's name in the footer is a second sign that there should be a hash.

## Test
`testing/interop/test_misread_files.py`, `test_a_damaged_export_is_refused`.

## Cost
25 bytes, and more reads of the file. Exports of 0.2.0 cannot be checked.
