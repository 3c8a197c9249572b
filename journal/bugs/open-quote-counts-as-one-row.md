# An open quote counts as one bad row

## How it showed
An independent attempt to break the fixes of import found it. Of 1,000 rows, the counts said that one was imported and one was bad.

## Cause
All the lines that the quote took in were one record.

## Fix
Nothing says how many rows those lines are, so the file is refused before anything is written. A quote that is left open on the last line is still one bad row.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused`, in the case `open-quote`.

## Cost
The file's other rows wait until the quote is mended, or `--quotes text` is given.
