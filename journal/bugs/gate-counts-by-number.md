# The gate counted batches by number

## How it showed

In a review of [the fix for lost tails](restored-region-misses-a-copy.md), in the simulator, in two ways.

- A stripe replica came back with a tail that a restored region had lost. Until a fold reached it, it counted as a copy of the new batches under those numbers. A fold committed with one disk abroad behind it.
- Only a hub had the lost tail. Its block was folded, on the strength of new batches under the numbers that it named. The log then named batches that no disk had.

## Cause

A stripe replica told its hubs only how many of a region's batches it had. A block has a running hash of them, but a mirror does not know where blocks end, and so cannot report the hash that is wanted.

## Fix

Each batch names the leader that proposed it, by a hash of its boot and term, and a block names the last such batch of each stripe. As in Raft, that identifies all that came before.
A replica reports an [outline](../../crates/protocol/src/outline.rs) of each mirror: where each leader's batches end, of those not yet folded. The gate counts it only if the outline includes the block's batches.

## Test

`a_lost_tail_is_not_counted_as_a_copy_of_the_batches_that_have_its_numbers` and `nor_are_new_batches_counted_as_copies_of_those_that_a_lost_block_names` in [`lost_tails.rs`](../../testing/sim/src/restarts/lost_tails.rs), and the outline's own test.
The planted bug `IgnoreForkedStripe` turns this check off too, which would otherwise hide it.

## Cost

About 5 bytes for each batch, 15 for each stripe in a block or a commit batch, and 50 for each report, and no new message. A replica that restarts reads its unfolded batches before it counts for them. The time was not measured.
The `peer`, `records` and `checkpoints` formats changed.
