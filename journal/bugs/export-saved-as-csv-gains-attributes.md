# An export that was saved as CSV gained attributes

## How it showed
An independent test of import and the command line saved an export as CSV. `kg:integer` became an attribute, and the integer `kg` a float, with no note.

## Cause
Only Parquet's columns were checked for copies.

## Fix
A CSV or JSON Lines file that has `entity`, `NAME` and `NAME:TYPE` is refused, unless the copy is ignored. Merging them would be a guess, since CSV has lost the types.

## Test
`testing/interop/test_misread_files.py`, `test_so_is_a_copy_in_an_export_that_was_saved_as_text`.

## Cost
Such a file needs `--ignore`. In JSON Lines, only the first row's names are looked at.
