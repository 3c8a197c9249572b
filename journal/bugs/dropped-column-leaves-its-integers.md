# A dropped column leaves its integers

## How it showed
An independent attempt to break the fixes of import found it. After DuckDB's `EXCLUDE (salary)` on an export, whole salaries arrived as `salary:integer`, with no note.

## Cause
Without metadata, a copy was known only beside its own column.

## Fix
In a file with the column `entity`, a `NAME:TYPE` with no `NAME` is refused, as it is with metadata. Any such column that keeps its name gets a note.

## Test
`testing/interop/test_misread_files.py`, `test_a_copy_of_a_column_that_is_gone_is_refused`.

## Cost
In such a file, a column that really is named `n:integer` must be renamed.
