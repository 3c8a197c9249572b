# A tab beside a comma refused the file

## How it showed
An independent attempt to break the fixes aligned a header with tabs. It was never released.

## Cause
The tab counted as [a second delimiter](tsv-is-split-on-commas.md).

## Fix
Where another reading is left, its tabs are only padding, so they raise no doubt. A tab inside a name, as in `id,net<TAB>kg`, is part of it if the first row fits the other delimiter and no row of the first 100 has a bare tab.

## Test
`testing/interop/test_misread_files.py`, `test_a_tab_beside_a_comma_is_padding` and `test_a_tab_is_part_of_a_name_if_no_row_has_one`.

## Cost
None. With a tab in a row too, the file has two readings, and is refused.
