# `--encoding` garbled a file that was in UTF-8

## How it showed
An independent test of import and the clients imported two files, of which one needed `--encoding windows-1252`. The other stored `ZÃ¼rich`.

## Cause
The option applies to every file, and any bytes are valid in that encoding.

## Fix
A file that is valid UTF-8, and not all ASCII, has two readings under such an option, and is refused. Reading it as UTF-8 would be a guess: a short file in Shift JIS can be valid by chance.

## Test
`testing/interop/test_misread_files.py`, `test_an_encoding_garbles_no_file_that_is_in_utf8`.

## Cost
With `--encoding`, each file is read once more, up to its first byte that is not UTF-8.
