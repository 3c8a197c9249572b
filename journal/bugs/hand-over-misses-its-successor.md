# A hand-over failed because its successor caught up a moment too late

## How it showed

In simulator seed 750000313, a transaction missed promise 19's bound of 11.4 s. The regions were over a second apart, many links were broken, and the merger's leader got none of east's blocks.

## Cause

The leader rightly began to hand over to a voter in west. It stopped proposing, and invited that voter to campaign once it had the last record. The voter's gate held that record until just after the last invitation.
So the leader waited in vain, proposed again, and considered the matter afresh. That lost 3.7 s.

The seed had passed before batches could [take a new detour sooner](far-elections.md#two-more-waits-on-a-new-detour). That only changed which voter looked fittest at one moment.

## Fix

A leader with more obstacles than its successor invites it once more, and at once, if it has acked every record and the last invitation has had time to be answered. In that seed it takes over 1.7 s sooner.

## Test

`a_successor_that_catches_up_too_late_is_invited_once_more`, in [`crates/replication/tests/replicas/placement.rs`](../../crates/replication/tests/replicas/placement.rs). The seed is in one of CI's sweeps.

## Cost

If the successor ignores that invitation too, the leader has proposed nothing for up to twice as long: half a second and four round trips. No format changes.
