# A JSON name that came twice was imported if one value was null

## How it showed
An independent test of import and the command line imported `{"x":1,"x":null}` as 1, in silence. Most readers take the last.

## Cause
Nulls were dropped before names were compared.

## Fix
Any name that comes twice makes a bad row, unless it is ignored.

## Test
`testing/interop/test_misread_files.py`, `test_a_name_that_comes_twice_makes_a_bad_row_even_if_it_is_null`.

## Cost
Each row's names are hashed once more.
