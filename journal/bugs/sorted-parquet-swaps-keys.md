# A range index gave sorted rows the wrong keys, in silence

## How it showed
An independent test of import and the clients saved ids 1 to 3 with pandas, and sorted the file with pyarrow, which keeps the metadata. Each entity got another's values.

## Cause
[The range](pandas-index-is-dropped.md) is counted from the order of the rows.

## Fix
Nothing in the file shows the sort, and pandas reads the same wrong ids from it. Refusing would turn away every sound file of that kind. So a note says, before anything is written, that the column is counted and when that is wrong.

## Test
`testing/interop/test_misread_files.py`, `test_an_index_that_pandas_saves_as_a_range_is_a_column`.

## Cost
A note for each such column. The keys of a sorted file are still wrong if the note is not heeded.
