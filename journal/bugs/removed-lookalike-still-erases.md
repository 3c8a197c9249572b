# A restore erased an entity by a record that had been removed

## How it showed
An independent test of the upgrade to edition 4 wrote a record under `_meridian/erased/` through 0.3.0, removed it as `upgrade finish` advised, and finished. A later restore erased the entity that it named.

## Cause
`upgrade finish` looks at the ledger as it is. A backup's ledger was read from every row that was ever written, and a removal was passed over.

## Fix
A removal cancels the record, as does clearing one of its attributes. Nobody can do either to a real one.

## Test
[`backup/tests.rs`](../../crates/stores/src/archive/backup/tests.rs): `a_record_of_the_ledger_that_was_removed_is_no_erasure`.

## What remains
A restore to a position between the write and its removal brings the record back as a key of the new cluster.
