# A purge deleted the old archive before anything had checked the new one

## How it showed
A review of the design found it by reading. No such fault of a replay is known, but nothing would have caught one: every new copy is filled by the same code, so all would agree.

## Cause
The steward switched sets once the new one had caught up, and `purge` verified only after the old one had gone.

## Fix
Before the switch, each region's steward has one copy of each old and new shard sum its state at one position. If the totals differ the old set stays, and `status` says why. See [the design](../clean-copies.md#comparing-sets).

## Test
[`waits.rs`](../../crates/steward/src/tests/waits.rs): `new_shards_take_over_only_if_they_have_the_state_of_the_old`. The simulator catches the planted `PurgeEveryEntity` by it.

## Cost
A reshard or a purge reads the old and the new archive once more in each region, and likewise the key-value store.
