# `--ignore kg` still writes its integers

## How it showed
Two independent tests, of import and export and of faults that other databases' users have reported, exported `kg` of 5 and 1.5, and imported it with `--ignore kg`. The 5 was written. A review of the code found that a mixed attribute with a long name did not import at all.

## Cause
Names were checked and ignored before `kg:integer` was mapped back to `kg`.

## Fix
Columns are grouped by attribute first.

## Test
`testing/interop/test_misread_files.py`, `test_a_mixed_attribute_is_imported_or_ignored_whole`.

## Cost
None.
