# Hubs that vouched for restored stripes shipped their fork

## How it showed

In a review of [the vouching rule](restored-region-forks-log.md), in the simulator. West's stripes shipped some batches that their hubs had not heard of. West was cut off, and its stripes alone
were put back to snapshots. When the cut ended, a block that named their new batches was folded over the old ones that the other regions held under the same numbers.

## Cause

A sequencer that leads vouches for its stripes, if they hold all that its blocks name. But a batch is shipped *before* it is sealed. The stripes failed their own comparison and shipped nothing, but the hubs had
been checked long before, and shipped the blocks.

## Fix

Hubs act as if cut off while no replica of some stripe has been checked ([`fork_check.rs`](../../crates/roles/src/hub/fork_check.rs)). So the fork stays in its region, as after an operator's wrong word.
That region must be rebuilt, and loses the `regional` acks that it gave meanwhile. Three old disks in a group whose region's hubs run on are outside the promises, and the runbook says to stop all of a region first.

If the only holder of the lost batches is down, such stripes pass their comparison, and go on giving `regional` acks. Should that holder give its tail to both other regions before they have a new batch, the region stays behind until it is rebuilt, and loses those acks.
No `global` ack is lost, and the tail is never read (`stripes_that_are_restored_under_running_hubs_lose_no_global_ack_to_an_absent_holder` in [`divergence.rs`](../../testing/sim/src/divergence.rs)). To withhold the acks would also stop a cut-off region whose stripes had only restarted.

## The acks, too

That left `regional` acks which were sure to be lost, and which promise 1 does not excuse: they were given after the restore, in a region that was not restored whole. So a stripe no longer leads on its sequencer's word.
The word only lets it compare its log with one region and not both. If a holder is absent it is provisional, and gives no ack until most holders of some region have followed it.
The price is that a stripe whose replicas all restart in a cut-off region waits for `meridian vouch`. After a wrong word, the fork still stays at home.

## Test

`stripes_that_are_restored_under_running_hubs_give_no_ack_that_a_rebuild_would_lose`, which got an ack before, and
`hubs_that_were_out_of_touch_with_restored_stripes_ship_no_block_of_their_fork` in [`restarts.rs`](../../testing/sim/src/restarts/in_part.rs).

## Cost

When every replica of a stripe restarts, its region's hubs stay out of the merger until it has been compared: a round trip, and a second more if a holder elsewhere is down.
