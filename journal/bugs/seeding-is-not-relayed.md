# A store with no link to another copy was never seeded

## How it showed

In the simulator, a region's only index lost its disk while its machine had no link abroad. The regions went on committing over
[their other links](one-link.md), and the index stayed `seeding`.

## Cause

Only hubs and stripe replicas find ways round broken links. A store pulled its checkpoint straight from a sibling.

## Fix

Once a sibling abroad has been silent, the recipient [asks it through their stripe](../../crates/stores/src/replica/routes.rs): by the replica of one lane
in each region, which reach each other over any one link. The donor answers by the same way, so chunks and probes keep their order.
After each further silence it takes the next lane; two quorums always share one. It probes the direct link meanwhile, and goes back to it
in the middle of a transfer.

## Test

`testing/sim/src/progress/recovery.rs`: `a_store_is_seeded_though_its_own_machine_has_no_link_abroad`, and the next.
`crates/stores/tests/replica/seeding.rs`: `with_no_direct_link_it_takes_a_lane_whose_replicas_run_at_both_ends`, and the next.

## Cost

One more peer message. A relayed transfer begins about 3 s later for each sibling that is tried first. Its chunks share a connection
with the stripe's batches, and on a narrow link can queue a second or so ahead of them.
