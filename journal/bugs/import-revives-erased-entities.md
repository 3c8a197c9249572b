# An import wrote erased people again

## Who found it
An independent trial by a new user.

## How it showed
The next load of a customer file wrote all of an erased person's values, with a note, and exited with 0.

## Cause
The import read the ledger only to warn, and went on if it could not read it.

## Fix
The rows of erased keys are left out, unless `--write-erased` is given. An import that cannot read the ledger writes nothing. It asks under each prefix that its token may write.

A row that is left out keeps its place in its batch, and is only not sent. Otherwise an erasure between two runs of one import would shift every later count, and the second run would skip or repeat rows.

## What is left
A key that is erased while the import runs, or while its rows are in flight, can still be written again. `erasure status` reports it.

## Test
[`test_transfer_safeguards.py`](../../testing/interop/test_transfer_safeguards.py): `test_an_import_leaves_out_erased_keys_unless_it_is_told` and `test_an_import_needs_a_token_that_can_tell_what_was_erased`, which failed first.

## Cost
A token that may only write now needs `--write-erased`, or the right to read.
