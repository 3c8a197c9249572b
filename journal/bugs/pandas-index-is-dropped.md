# An index of evenly spaced integers was not imported

## How it showed
An independent test of the clients and connectors found it. After `set_index("year").to_parquet()`, `year` was left out in silence.

## Cause
Pandas saves such an index as a range in the file's metadata, with no column.

## Fix
A range that has a name is a column like any other. If it does not fit the number of rows, as after a filter, it is left out with a note.

## Test
`testing/interop/test_misread_files.py`, `test_an_index_that_pandas_saves_as_a_range_is_a_column`.

## Cost
Such a file gives one more attribute. A tool that reorders the rows and keeps the metadata gives each the wrong number.
