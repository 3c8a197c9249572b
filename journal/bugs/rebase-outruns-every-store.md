# A rebuilt region's replica can make every region skip folds that no store has

## How it showed

In simulator seed 1000070003, a region was destroyed, and its rebuild was begun three times while the other regions crashed and restarted. Afterwards every copy of every store of one stripe, in all three regions,
was at fold 84 or before, and every replica of that stripe offered only the folds after 86, or later ones. Each store asked the others to seed it, and all declined. That stripe answered nothing again, and the rebuild never ended.

No answer was wrong. But the hubs went on to trim those folds' verdicts, and no command brings the stripe back, so we count its data as lost.

## Cause

A replica that nobody can send its next records to takes a *rebase*: it skips to another's base, on the understanding that whatever lies before is stored in two regions. That is true of a trim. But three bases came about in other ways.

- **Commit batches.** A replica whose feed had to skip some folds, because it lacked their batches, cut its commit batches too, whatever the stores had saved. In a rebuilt region that is every replica.
  In the seed, one cut them through fold 86. The second region's replicas were at 84, without their hubs, and the third region had just been down. So they took its rebase, and passed it on.
- **A rebuilt region's own batches** start where its last epoch ended. A wiped replica elsewhere, which for a moment heard no other source, skipped to there, and then counted as refilled. We found this by reading, and a test then lost all six copies in turn.
- **So do its blocks.** An independent review of the first two fixes wiped the other regions' hubs in turn, while none could copy verdicts. Each skipped the blocks that it could have made them from again, and the log never went on.

The simulator's oracle checked that commit batches are trimmed only once stored twice, but excused a replica that was catching up.

## Fix

- The feed has a base of its own, which is [saved in the checkpoint](../../crates/roles/src/stripe/maintenance.rs). Commit batches are dropped only once they are stored twice, so every base on offer is safe to skip to. A rebuilt region can now even supply them.
- A mirror [ignores a rebuilt region's offer, and its rebase](../../crates/roles/src/stripe/epoch_end.rs), for as long as it lacks batches of the ended epoch and that region has not trimmed past them.
- A hub [does the same](../../crates/roles/src/hub/epoch_end.rs), until it has those blocks' verdicts.
- The oracle's excuse is gone.

We first meant to have a replica check the stores' saves before it takes a rebase. But then a wiped replica could not be refilled while an archive was down in two regions.

## Test

In `testing/sim/src/progress/rebuilds.rs`: `no_region_skips_folds_that_only_a_rebuilt_one_has_fed`, `no_replica_skips_batches_because_a_rebuilt_region_lacks_them`,
`a_second_rebuild_waits_for_the_batches_that_the_first_region_lost` and `no_hub_skips_blocks_because_a_rebuilt_region_lacks_them`. Without the fix, none ever reaches the end of the log.
The seed is replayed in `testing/sim/tests/seeds.rs`.

## Cost

The `checkpoints` format is version 7, so older folders and peers are refused. A replica keeps the commit batches that it has skipped until they are stored twice.
With a sixteenth of the others' disks, and one region's stores down, a rebuilt replica then peaked at 105% of a simulated disk, where it took 98%: see [small-disks-never-rejoin](small-disks-never-rejoin.md).
Until a rebuilt region first trims its log, a replica elsewhere that lacks its old batches can get them only from the two other regions, and waits if none of their replicas is in reach. So may a second region that is rebuilt meanwhile.
