# A misspelt `--ignore` imported the column

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
`--ignore SSN` imported the column `ssn` of an export, with no warning.

## Cause
Marks may name an attribute that has no column, so no name was checked in a file with marks.

## Fix
A name that is no column is looked for in the marks.

## Test
[`test_transfer_marks.py`](../../testing/interop/test_transfer_marks.py): `test_a_misspelt_name_is_not_ignored_in_silence`.

## Cost
About 20 lines. Such a name costs one more reading of the files.
