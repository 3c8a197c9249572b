# A row of data becomes the header

## How it showed
An independent test of import and export imported `ID,lang`, `c1,en`, `c2,id` with `--key id`. The third line became the header.

## Cause
Any row that named the key would do, whatever was above it.

## Fix
A row above that is as wide puts it in doubt, unless it is a single title that an empty row sets apart. [The decision](../two-readings.md) has the options.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused`.

## Cost
Other titles that are as wide as their table need `--header-line`.
