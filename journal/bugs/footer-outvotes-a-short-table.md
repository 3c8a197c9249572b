# A report's footer outvoted its rows

## How it showed
An independent attempt to break the fixes had three rows and five lines of footer. The file was refused. It was never released.

## Cause
[Every line had a say in the length](few-shifted-rows-outvote-the-rest.md).

## Fix
A line with no delimiter has none.

## Test
`testing/interop/test_misread_files.py`, `test_a_footer_keeps_no_short_table_out`.

## Cost
None.
