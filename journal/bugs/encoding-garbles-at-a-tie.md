# `--encoding` garbled a file with one bad byte for each character

## How it showed
A lead from an independent test of import. A UTF-8 file with one `ü` and one cut character stored `Ã¼`.

## Cause
[Only a majority](one-bad-byte-garbles-a-utf8-file.md) of valid characters refused the file.

## Fix
So does a tie. Below that, as when two files were joined, a note names the first line that is valid UTF-8, if the encoding has one byte to a character. It is no refusal, since Ukrainian `Ні` in windows-1251 is such a line.

## Test
`testing/interop/test_misread_files.py`, `test_nor_one_with_a_bad_byte_for_each_character`.

## Cost
A short file that ties by chance must be saved as UTF-8.
