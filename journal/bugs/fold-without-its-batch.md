# Two regions stopped for good behind a fold whose batch was lost

## How it showed

A region was lost, with one hub and one stripe replica of another. Every link worked, and the two regions that were left
gave no verdict and no global ack until one of the three came back.

## Cause

A hub accepted or proposed a fold once one replica, the one in its own lane, had the batches. If that replica and the
batches' origin were lost, no other gate could admit the fold. With a neighbour down, that hub was in every quorum. It
had the longest log, won every election, and committed nothing.

## Fix

The gate wants a majority of the stripe's replicas in the hub's region. So whatever one hub has accepted can still be
copied after the loss of the origin and of one replica. A replica now tells all three hubs at once of a batch that a
fold may be waiting for, and a hub that hears from only one replica of a stripe counts that as an obstacle to leading.

A hub still copies verdict batches, which are already committed, as soon as its own lane has their batches. So reads go
on in a region whose stripe has one replica left.

## Test

`testing/sim/src/progress/two_regions.rs`: `a_batch_is_lost_with_its_region_and_its_only_other_copy`. Beside it,
`a_region_and_a_member_of_each_group_are_lost_after_any_faults` holds promise 19's first sentence after a random
history. That one passed before the fix too, since few histories lead here.

## Cost

The leader proposes a fold at its region's second sync of a remote batch, and not at its own lane's. A commit needed two
disks anyway. An urgent report goes to three hubs instead of one.

With these changes, `it_slows_for_the_stores_that_transactions_read` went over its limit by a few milliseconds; it had had
little room. That has [its own entry](backlog-slows-the-others.md).
