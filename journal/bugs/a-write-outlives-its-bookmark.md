# A write outlived the one that its bookmark covered

## How it showed

Seed 240940075 was the one failure in 20,000 fresh seeds on 839fb7da. A region was cut off, and gave two `regional` acks 12 ms apart. The second write's bookmark covered the first.
The region came back from snapshots of its disks, and the second write entered the log without the first before it. That breaks promise 11.
It was rare only because of how the simulator took its snapshots. With real processes, and the hubs' copied 0.2 s before the stripes', an independent review saw 12 of 12 clients' writes reordered at the first try.

## Cause

The first write went to stripe 1, and was sealed in block 67. The second went to stripe 0, and did not wait for the merge, since the region's own log would put it after that block.
But the snapshots were of different moments. The hubs' ended before block 67, and stripe 0's had the second write's batch. No other region had seen either, so the comparison passed, and the new sequencer sealed all that the stripes had.

The region already checked that the stripes have whatever the blocks name. Nothing checked the other direction, since no record said that a batch depends on a block.
[The premise](pending-write-outlives-its-bookmark.md) of a request says so, but only until the stripe has taken it.

We had guessed that the first write's batch must be lost too. It need not be: if both survive, one new block takes both, in the order of their stripes.

## Options

- *Wait for the merge.* A cut-off region could then take only one write from each client.
- *Drop every unsealed batch when a generation begins.* That needs no operator, and would order lost acks that had no bookmark too. But the batches are committed, may have been shipped, and are in the dedup table.
  Every reader of a stripe's log would have to learn of holes, and every power cut would take that path. Not built.
- *Keep the hubs from leading,* as when a block names a lost batch. The rebuild would then lose the backlog that did survive.
- **A batch names the block that it follows, and no sequencer seals it without that block** (chosen; [`prerequisites.rs`](../../crates/log/src/stripe/prerequisites.rs)).
  The check is where the order is made, so it holds after `vouch`, and for stripes that ran on while the hubs were put back. The stripe is then *orphaned*: nothing more of it is sealed, and `status` says to rebuild the region.
  The rest of the region goes on, and its backlog is merged first.

A rebuilt region needs none of this, since it keeps only what was folded. A power cut or one old disk loses no sealed block, and so orphans nothing.

## Two more holes

- **Anybody can make up a bookmark.** A gateway took any block of the current generation on trust. A batch that named a made-up one would have turned the next power cut into a rebuild.
  So a gateway names only blocks that it has seen sealed ([`sealed.rs`](../../crates/roles/src/gateway/region/sealed.rs)). A write with a made-up block now waits, as a read does.
- A gateway let a write go if each of its bookmark's blocks was in *some* hub's log. A hub that has been silent since a restore speaks of the lost branch. One hub must now have them all.

## Test

[`orphans.rs`](../../testing/sim/src/restarts/orphans.rs) has the stories. With the planted `SealOrphans`, which is the old behaviour, they break promise 11.
Seeds from 245,000,000 on take the hubs' snapshots first, under a client whose writes each follow the last. About a quarter of them orphan a stripe (69 of 260), and the plant is caught by the fourth.
The review's run on real processes now passes.

## Cost

A batch with such a write grows by about 15 bytes, and so do its stripe's reports until it is folded. Other batches do not change.
A write whose bookmark is from another gateway, and newer than any ack at this one, waits for a round trip to a hub. A gateway asks at most once in 10 ms.

## What is left

- An orphaned region needs an operator, where it used to rejoin. A cluster of one region cannot be rebuilt, and must be restored from a backup.
- A lost ack is an unknown outcome: its write may yet be merged. Two such writes, of which neither had the other's bookmark, may then be merged in either order. No disk says which came first.
