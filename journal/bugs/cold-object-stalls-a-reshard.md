# One cold object stalls a reshard, and nothing says why

An independent test of purges and reshards found it.

## How it showed
One object of one copy of the archive was in cold storage, and two other copies were whole. `reshard --archive` said "being compared" for as long as it was watched, and `status` was healthy. A purge neither ended nor failed.

## Cause
Each round of [the comparison](../clean-copies.md#comparing-sets) took the copy with the greatest position, and so the one that had just failed. Failures raised no impasse.
A store drops a sum whose read fails, and begins it again at the next order. So the steward may see no failure at all, but only a sum that is pending by turns.

## Fix
The steward counts each copy's failed sums, with those that were dropped. After three, the copy gives way to another of its shard. Once every copy has had its turn, an impasse names the shard and the node, so `status` shows it and a purge fails after its minute.

A region whose only copy cannot be read still waits for the object, where 0.4.0 compared nothing and went on. Another region's sum could stand in, but stewards have no message for that.
The impasse does not name the file, which a role's report lacks. No format or message has changed.

## Test
[`a_copy_that_cannot_be_summed_gives_way_to_another_or_is_named`](../../crates/steward/src/tests/waits.rs).
