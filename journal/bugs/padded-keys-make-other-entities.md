# A space after each comma makes other entities

## How it showed
An independent test of import and export imported `kg, id`, `2, a`. The update went to the key ` a`.

## Cause
Names and numbers were trimmed, and keys and text were not.

## Fix
If the header is padded, every cell is trimmed, and quotes count after the padding. Otherwise an unquoted key with spaces around it is a bad row: trimming it could merge two entities.

## Test
`testing/interop/test_misread_files.py`, `test_padding_is_no_part_of_a_key`.

## Cost
A key that really has such spaces must be quoted.
