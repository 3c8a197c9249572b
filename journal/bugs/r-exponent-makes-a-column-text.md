# One `1e3` makes a column of decimals text

## How it showed
An independent test of import and export imported `1012.3` and `1e3`, from the weather of nycflights13. The column was text.

## Cause
An exponent with no sign was always taken for a code.

## Fix
It is a number if the column has other floats.

## Test
`testing/interop/test_misread_files.py`, `test_an_exponent_with_no_sign_is_a_number_among_decimals`.

## Cost
None.
