# A second header swaps columns

## How it showed
An independent test of import and export imported `id,origin,dest`, a row, and then `id,dest,origin`. That became the entity `id`, and later rows were swapped.

## Cause
Only an exact repeat of the header was recognised.

## Fix
A later row with two of the header's names, or with the key's name in the key's column, is refused before anything is written. [The decision](../two-readings.md) has the options.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused`.

## Cost
An entity whose key is its column's name needs `--header-line`.
