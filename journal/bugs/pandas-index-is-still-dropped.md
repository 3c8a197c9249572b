# A range index was dropped if its name was a number

## How it showed
An independent test of import and the clients found that, and the same if the frame's `attrs` had a NaN.

## Cause
Metadata that did not parse counted as having no index.

## Fix
Only `index_columns` is parsed, and a name may be of any type.

## Test
`testing/interop/test_misread_files.py`, `test_an_index_that_pandas_saves_as_a_range_is_a_column`.

## Cost
Such a file gives one more attribute.
