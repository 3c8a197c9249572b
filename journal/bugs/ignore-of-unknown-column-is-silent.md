# A misspelt `--ignore` writes the column

## How it showed
An independent test of import and export imported `id,kg,IBAN` with `--ignore iban`. The account numbers went into the history.

## Cause
Only the names of `--text` were checked.

## Fix
A name that no file has is an error, before anything is written.

## Test
`testing/interop/test_misread_files.py`, `test_ignoring_a_column_that_no_file_has_is_an_error`.

## Cost
The first pass parses JSON Lines until it has seen each name.
