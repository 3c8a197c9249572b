# Ordinary titles needed an option

## How it showed
An independent attempt to break the fixes had five sheets such as `Stock report,,,2027-01-09` over an empty row. It was never released.

## Cause
[Any line that could be a row](rows-above-a-gap-are-skipped.md) refused the file.

## Fix
A line that an empty row sets apart is a title if it has text where the first row has a number.

## Test
`testing/interop/test_misread_files.py`, `test_nor_does_one_that_is_set_apart_and_unlike_a_row`.

## Cost
It is a guess, with a note. It took `NA` for such text, and [was narrowed](row-with-a-placeholder-is-skipped.md).
