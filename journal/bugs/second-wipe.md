# A wiped stripe replica voted before it held again all that it had held

## How it showed

Two replicas in east were all that held a write of west's abroad. Each was wiped, the second once the first voted again.
West was then destroyed, and a `global` ack was lost.

## Cause

A wiped replica was given its vote as soon as it had its own region's log. It might still lack the other regions'
batches, on which folds had relied. `status` said so, but the promise is that a node catches up before it votes.

## Fix

A replica that started empty now joins its group only when it is backfilled, which starts from its committed
registration. One on a disk that is known to be a copy counts in full only then. `meridian rebuild` no longer waits for
a replica that missed the bootstrap, since that joins only once the region's log is being folded.

An old disk that nobody declares looks like a restart, which cannot wait for a fold: a cut-off region gets none. But a fold
relies on two of a region's three replicas, so whatever this disk has lost, a neighbour has. So after any restart a replica
counts in full only once it has synced as much of every log as its live neighbours had when it first heard them.

**One case is left, as a limit of the fault model.** A `global` ack rests on its origin and on two disks abroad. If both of those are lost before anybody
has copied them, and the origin is then destroyed, the bytes are gone, whoever votes. To survive that, an ack would need a
third disk abroad: every lane of one region, or both other regions. Either lets one more failure stop all commits, and three
wipes would then do the same.

## Test

`testing/sim/src/progress/wipes.rs`: `a_wiped_replica_votes_only_once_it_holds_all_that_it_held`, and its twins for a
known copy and an undeclared old disk. `an_ack_outlives_its_region_and_both_its_copies_abroad` shows what is left, and is
expected to fail.

## Cost

In a cut-off region, a wiped replica has no vote until the cut ends. So the loss of a second replica meanwhile stops
that stripe's `regional` writes.
A restarted replica counts in full a little later: once it has caught up with its neighbours, or they have fallen silent.
