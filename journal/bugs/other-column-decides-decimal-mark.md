# A weight of 1,250 is stored as 1.25

## How it showed
Two independent tests, of import and export and of faults that other databases' users have reported, imported `id⇥kg⇥docks`, `c⇥1,250⇥3,4`. `kg` became 1.25, with no note. So did `1.250` beside a time of `14.30`, and in any TSV.

## Cause
Any column could prove the decimal mark for all, and a point was assumed unless the file had semicolons.

## Fix
Only a column's own cells, in the same file, show its mark. Otherwise it is text, with a note, until `--decimal` says. A comma-separated file keeps the point, with a note, unless it has a decimal comma. [The decision](../two-readings.md) has the options.

## Test
`testing/interop/test_misread_files.py`, `test_no_other_column_says_what_a_doubtful_mark_means` and `test_nor_does_another_file`.

## Cost
A TSV column that always has three decimals, and stays between 1 and 1,000, needs `--decimal`: two of 45 public tables have one.
