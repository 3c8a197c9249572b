# A wiped replica has not caught up until it is restocked

**The problem.** A committed fold may rest on just two disks outside the region that wrote it. A wiped
stripe replica was vouched for as soon as it had its own region's batches again, and then called itself
well. So an operator who did as the runbook says could wipe the second disk before the first had copied
anything from abroad, and the loss of the origin then took globally acked writes with it.

A review suspected this. The simulator had never met it, because its logs are so short that every tape
is copied again at once. Its *erosion* scenario now holds a region's log back from chosen replicas, wipes
the two that have it in turn, and destroys the region. The oracle then looks for what was folded on the
disks that are left. Of the first 31 such runs, 19 lost it.

**Hubs did not have the hole,** and none of those 19 was a hub's. A hub's voucher is a record of the
merger, so it comes through the gate behind every earlier fold, and the gate wants their blocks.

**What must be held again?** The replica has forgotten, so somebody else must give a bound.

- *What the other holders offer.* Wrong: the second copy that a fold counts may be made later.
- *What the origin has committed.* Right, but a replica could then not catch up while any other region
  is away, and it needs a question and an answer that are provably newer than the boot.
- *What the region's hubs have relied on.* Right, but it waits for a hub that is down.
- *A lease on reports, in log time.* A clock that leaps would void them all, and no fold could commit.
- *Chosen: the fold that places its voucher.* The voucher is an empty batch, and is sealed and folded like
  any other. Whatever was folded before the boot comes before it. The replica is *restocked* when it has
  fed that fold and synced. This needs no new message, any two regions will do, and it covers the shares.

**Later folds.** A hub that has not heard of the restart could still back a new fold with what the old
disk reported. So a stripe's length now counts its *turnovers*, the records that Raft adds. A hub cannot
take a fold at or after the voucher's without holding the block that names it. When it sees that count
rise it drops older reports, and works out what it is ready for again. That is the only time that
readiness goes back. On the normal path it is one comparison for each stripe.

**It votes meanwhile** ([no longer, if it was wiped](bugs/second-wipe.md)). Its vote is about its own region's log, which it has whole. Withholding it would
protect no other region's data, and would weaken a cut-off region, which gets no folds. What changes is
`status`: the disk counts as its group's bad one until it is restocked. The simulator waits for the same.

**What is weak.** The rule for later folds has [tests of its own](../crates/roles/tests/readiness.rs), but no simulated run has needed it.
