# A range index gave sorted rows the wrong keys, in silence

## How it showed
An independent test of import and the clients saved ids 1 to 3 with pandas, and sorted the file with pyarrow, which keeps the metadata. Each entity got another's values.

## Cause
[The range](pandas-index-is-dropped.md) is counted from the order of the rows.

## Fix
Nothing in the file shows the sort, and pandas reads the same wrong ids from it. So such a column is refused as the key, as it was in 0.2.0. As an attribute it gets a note, before anything is written, that it is counted and when that is wrong.

## Test
`testing/interop/test_misread_files.py`, `test_an_index_that_pandas_saves_as_a_range_is_a_column`.

## Cost
A sound file that is keyed by such an index must be saved with `index=True`. The attribute of a sorted file is still wrong if the note is not heeded.
