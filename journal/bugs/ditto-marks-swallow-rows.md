# Two stray quotes swallow the rows between them

## How it showed
Two independent tests, of import and export and of faults that other databases' users have reported, imported `a⇥"⇥1`, `b⇥Oslo⇥2`, `c⇥"⇥3`. That gave one entity, with the last row's weight.

## Cause
It is valid CSV quoting, but many writers of TSV never quote.

## Fix
If two or more of a quoted cell's lines, and at least half, would be whole rows, the file is refused until `--quotes` says. Commas that are spaced as in an address get only a note.

## Test
`testing/interop/test_misread_files.py`, `test_a_file_with_two_readings_is_refused` and `test_an_option_chooses_the_reading`.

## Cost
A cell that really holds such lines needs `--quotes enclose`.
