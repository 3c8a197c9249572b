# A resumed import ignored `--write-erased`

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
An import was stopped, and run again with `--write-erased`. It counted every row as written, but the erased keys that it had passed stayed empty.

## Cause
A row that is left out counts as acked, and the progress did not say whether any were left out.

## Fix
The progress keeps the option. An import that has begun refuses to go on with the other setting.

## Test
[`test_transfer_safeguards.py`](../../testing/interop/test_transfer_safeguards.py): `test_an_import_that_has_left_out_erased_keys_cannot_go_on_as_if_it_had_not`.

## Cost
About ten lines.
