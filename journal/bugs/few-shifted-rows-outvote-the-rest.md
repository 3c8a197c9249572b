# The few shifted rows that fitted were stored

## How it showed
An independent test of import and the clients had 99 rows with a cell too many, and one whose last cell was empty. That one was stored shifted.

## Cause
Only whole rows [had a say in the length](short-row-outvotes-the-rest.md).

## Fix
Every row is counted, so a commoner shape refuses the file even if it makes bad rows.

## Test
`testing/interop/test_misread_files.py`, the cases `one-row-that-fits` and `one-row-of-full-length`.

## Cost
A file with more bad rows of one length than good rows is refused whole.
