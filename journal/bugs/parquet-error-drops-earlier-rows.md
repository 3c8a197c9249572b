# One bad Parquet cell keeps out the rows before it

## How it showed
An independent test of import and export imported ten rows, of which the ninth had `Malm` and the byte F6 as a string. None was written.

## Cause
The library's rows end at such a string, and the open batches were then dropped.

## Fix
Strings are read as bytes, and checked a cell at a time. The first pass now decodes the whole file, so real damage is found before anything is written.

## Test
`testing/interop/test_misread_files.py`, `test_a_bad_parquet_cell_keeps_out_only_its_own_row`.

## Cost
Parquet is decoded twice, as CSV is.
