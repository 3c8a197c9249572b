# Undecodable bytes become U+FFFD

## How it showed
Two independent tests, of import and export and of faults that other databases' users have reported, imported Shift_JIS keys `d` 85 81 and `d` 85 82. They became one entity.

## Cause
The decoder replaced them before the check for UTF-8.

## Fix
It decodes without replacement, and leaves a byte that no UTF-8 has. That makes a bad row, in CSV and JSON Lines.

## Test
`testing/interop/test_misread_files.py`, `test_undecodable_bytes_make_a_bad_row`.

## Cost
None.
