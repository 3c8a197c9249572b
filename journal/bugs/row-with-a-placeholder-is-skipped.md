# A row with `NA` for its number passed for a title

## How it showed
A lead from an independent test of import. `a,NA,` above an empty row and the header was skipped, with a note and exit 0.

## Cause
[Any text](titled-sheets-are-refused.md) where the first row has a number made a title.

## Fix
The guess is narrower. Each cell over a number must be a word or a date: not a number, an amount such as `<5` or `12 kg`, a placeholder such as `NA` or `-`, a `--null`, or a text that the column has further down.

## Test
`testing/interop/test_misread_files.py`, `test_so_is_one_above_a_gap_with_a_stand_in_for_its_number` and `test_or_with_a_number_beside_its_text`.

## Cost
A title such as `Stock,2027 budget,` needs `--header-line`. `a,heavy,` has the very form of `Depot,Oslo,`, so it is still a title, with a note. Refusing both kept ordinary sheets out.
