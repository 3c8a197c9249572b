# An export that pandas has copied loses its integers

## How it showed
An independent attempt to break the fixes of import found it. A mixed attribute's 7 became text, or a float.

## Cause
pandas makes floats of `NAME:integer`, since it has nulls.

## Fix
A whole float of up to 2⁵³ in such a copy is an integer again.

## Test
`testing/interop/test_misread_files.py`, `test_a_copy_of_integers_may_have_become_floats`.

## Cost
None. Larger integers that pandas has rounded are no longer in the file.
