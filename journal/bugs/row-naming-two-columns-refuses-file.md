# A valid row was taken for a header

## How it showed
An independent test of the clients and connectors found it. A row had the values `phone,email`, which were also columns' names, and its only number was empty. The file was refused. No release had it.

## Cause
A line stood out as a header if it had no number, in a table with a column of numbers. An empty cell counted as text.

## Fix
It must have text in such a column.

## Test
`testing/interop/test_misread_files.py`, `test_rows_may_name_columns`.

## Cost
None.
