# The row numbers of a filtered frame became an attribute

## How it showed
An independent test of import and the command line filtered a frame of pandas before `to_parquet()`. Every entity got `__index_level_0__`, with no note.

## Cause
Pandas saves an index that is no longer a range as a column, and only a range was left out.

## Fix
An index of one level, with no name and of integers, is left out with a note, unless it is the key. One of texts or times is data, and stays.

## Test
`testing/interop/test_misread_files.py`, `test_the_row_numbers_of_a_filtered_frame_are_no_attribute`.

## Cost
Integers that matter need a name for their index.
