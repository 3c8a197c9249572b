# One bad byte let `--encoding` garble a file

## How it showed
An independent attempt to break the fixes cut one character of a UTF-8 file short, and followed the advice to name an encoding.

## Cause
[Only a wholly valid file](encoding-garbles-utf8-files.md) was refused.

## Fix
So is one with more valid characters beyond ASCII than malformed sequences.

## Test
`testing/interop/test_misread_files.py`, `test_an_encoding_garbles_no_file_that_is_in_utf8`.

## Cost
With `--encoding`, the extra reading is of the whole file.
