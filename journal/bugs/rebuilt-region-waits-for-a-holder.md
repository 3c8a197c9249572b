# A rebuilt region waited for a machine elsewhere

## How it showed

In an independent check, a region was rebuilt while one machine of another was paused. It committed transactions, but no plain write, until that machine came back.

## Cause

[A comparison that lacks a holder](restored-region-misses-a-copy.md) is provisional until most holders in some region have a record that follows the replica's registration. The empty replicas of the new epoch
made such a comparison while they waited to be bootstrapped. A bootstrapped replica has no registration, so only the absent holder could end that.

## Fix

Bootstrapping vouches for the log: it is new, so no holder has more of it.

## Test

`a_rebuilt_region_waits_for_no_absent_holder` in [`lost_tails.rs`](../../testing/sim/src/restarts/lost_tails.rs).

## Cost

None.
