# A tab beside a comma refused the file

## How it showed
An independent attempt to break the fixes aligned a header with tabs. It was never released.

## Cause
The tab counted as [a second delimiter](tsv-is-split-on-commas.md).

## Fix
Where another reading is left, its tabs are only padding, so they raise no doubt.

## Test
`testing/interop/test_misread_files.py`, `test_a_tab_beside_a_comma_is_padding`.

## Cost
None. `id,net<TAB>kg` is still refused, since it is also a header of tabs.
