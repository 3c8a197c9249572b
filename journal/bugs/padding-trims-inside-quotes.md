# Padding is trimmed inside quotes

## How it showed
An independent attempt to break the fixes of import found it. In an aligned file, `"a " ,` lost its quoted space, and merged with `"a"`. In another, `"x" ,` gained one.

## Cause
The parser adds the spaces after a closing quote to the cell, which then did not count as quoted.

## Fix
Those spaces are counted, and only they are dropped.

## Test
`testing/interop/test_misread_files.py`, `test_quotes_keep_the_spaces_inside_them_and_no_others`.

## Cost
Such a row is copied once.
