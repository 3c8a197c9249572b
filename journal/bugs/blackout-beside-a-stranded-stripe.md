# A blackout beside a stripe with two empty replicas can stop the log

## Who found it
A sweep of the simulator's changes of machines: one seed of 7,200. It is 400950550, and fails on 84c7961f and 4d554a0a.

## How it shows
One replica of a stripe is joining on a new node, and another's disk is lost. The log is trimmed past both. Then every region loses power. Nothing commits again, and the merger passes a thousand terms in two minutes. Nothing is lost: the old holder and the third replica have the data.

## Cause
This is read from the seed's last statuses.
After a blackout the merger needs that region's hubs, which take no fold until the stripe has a quorum. That needs the old holder back, and a steward can ask for that only through the log.
`vouch` recalled such a replica, but only while every hub of most regions was `starting`. Here one hub in each of two regions was `behind`.

## Fix
The wrong guess was that the merger *needs* that region. It needs every region only while no hub is known to have an intact disk. Once the other two regions have been vouched for they are a quorum, the log goes on, and the steward gives the replica back as it would with no blackout.
An independent check found that on real processes, in 3 of 3 runs. It also found that `status` first said to rebuild the region, which would have given up its unmerged acks for nothing.

- `status` has a finding of its own for such a group. It names the other regions to vouch for, and hides the findings that would advise a rebuild.
- The recall after a blackout is deleted, with its guess that no leader had outlived the blackout. Only a hub of the only region is still recalled. A stripe there needs no recall either: `vouch` lets its hubs go on.

## Test
Two stories in [`blackouts.rs`](../../testing/sim/src/changes/blackouts.rs), for three regions and for one, each with a hub and a stripe on twelve seeds, and on four more that trim the log first. The stall does not come from trimming: in the trimmed stripe's runs the log went on by itself. They replace the story that demanded a recall.
The seed itself has been redrawn, but the story's first seed shows its symptoms: the merger passes a hundred terms in ten seconds, and two hubs are not `starting`. `a_group_whose_moving_replica_can_be_given_back_is_no_reason_to_rebuild`, in `crates/admin/tests/scale.rs`, checks the advice.

## Cost
The operator runs three commands, and not one. If a second region is also away, the log waits for it.
