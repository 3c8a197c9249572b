# A title becomes the header

## How it showed
An independent test of import and export imported `Sorted by:,id` above `id,kg`. The weights became the keys.

## Cause
A row that named the key was a title only if the very next was wider.

## Fix
Where a later row may be the header too, the file is refused until `--header-line` says. [The decision](../two-readings.md) has the options.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused`.

## Cost
Some files with the key's name as a value need the option.
