# A partitioned table loses its partition columns

## How it showed
An independent test of faults that other databases' users have reported imported `loads/port=oslo/part-0.parquet`. No entity had a `port`.

## Cause
Columns came only from the file.

## Fix
Each `NAME=VALUE` folder in the path gives a column, in every format, with a note.

## Test
`testing/interop/test_misread_files.py`, `test_a_partitioned_table_keeps_its_partition_columns`.

## Cost
A folder that only happens to have such a name needs `--ignore`.
