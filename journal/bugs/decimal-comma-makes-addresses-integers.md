# `--decimal comma` makes integers of addresses

## How it showed
An independent attempt to break the fixes of import found it. `192.168.178.101` became 192168178101, and a latitude of `52.520` became 52520, with no note.

## Cause
The option, given for one column, took the marks for thousands out of all.

## Fix
A column is text if it has no decimals, and all its cells with such marks are network addresses. Any other column that loses marks gets a note that names `--text`.

## Test
`testing/interop/test_misread_files.py`, `test_a_decimal_mark_changes_no_other_column_in_silence`.

## Cost
A column of nothing but sums such as `1.200.100.100` is text, with a note. `52.520` is still 52520, as the option says.
