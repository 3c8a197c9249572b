# A region with smaller disks than the others' could not rejoin

## How it showed

It was a known limit. A cut-off region had to take in all that the others had kept for it before it could free a byte. If
its disks were smaller, or two hot stripes shared a node only there, it waited for an operator to give it room.

## Cause

Its own backlog lay in its oldest files, and is folded last. Files were freed only from the front. And it fetched the
others' logs faster than it trimmed them.

## Fix

That of [partition-fills-disks](partition-fills-disks.md): its backlog is moved forward, and it fetches nothing while it is at
88% of its share and has something that it could trim.

That left it holding two of the certifier's windows of whatever the others had folded, which for a quarter of their disks was too
much. So [at 93.5%](../../crates/roles/src/stripe/intake.rs) a stripe replica now takes nothing while two other regions go on without it, and
trims whatever both of those have passed by two windows. Such batches served only to rebuild its screen, for folds whose verdicts
two regions have. It still trims nothing that is not stored in two regions, and waits up to 10 s for its own readers.

Trimming within the others' windows too would always fit. But if every region did so and then lost power, no screen could be rebuilt, and
a transaction that was in the log could never be decided.

Longer positions later redrew the one seed of `two_larger_backlogs_fit_on_smaller_disks_in_the_end`, and it overflowed. So did 10 of 12 other seeds with short positions. There were two faults:

- The others counted as going on only while folds *expired* there, and after a cut none does for two windows. They now count while their replicas that have room feed folds.
- A replica whose disk was full of one region's later batches had nothing to trim, and never took the other region's batch that its next fold named. It now takes just those.

All 13 seeds then passed. So did `a_region_with_smaller_disks_rejoins_beside_two_other_backlogs`, which had been expected to fail; it was run with its one seed only.

That was luck: seeds 2 to 5 failed, and so did seed 1 once reads took time. The small region opened first, and was then the only one that the backlogs waited for, so two regions stayed closed for minutes.
A region that stands still for 10 s is now passed over if any quorum is ready, open or not. With that, three seeds of five passed. In the other two it took a little at each trim, which restarted the 10 s. That no longer
counts for a lone open region that is short of room, and those two then merged in about 60 s. The price is that the small region closes again while it catches up.

## Not fixed yet

- If the log cannot go on without it, as when the third region is down, a replica must still take whatever is folded, and can overflow.
- If it is being rebuilt while another region's stores are down, it waits for those. Its own are seeded ahead of its full replicas, which therefore cannot confirm them, and so cannot count them as the second
  copy that a trim needs. An independent review also saw a rebuild on an eighth of the disks take over 60 s under steady load, with every store up; we have not looked into why.
- While [failover](../faster-failover.md) was being changed, seed 3 of `a_region_with_a_quarter_of_the_disks_rejoins` once left one replica over its budget on an idle log, with its own region's merged batches untrimmed.
  By reading only: a feed that skips discards the trim points before it, and the next one lies within the screen's last window until more is written.
- Hubs do not trim early, so theirs must hold one window of the others' transactions.

## Test

`testing/sim/src/progress/backlogs.rs`: `a_region_with_smaller_disks_rejoins`, `a_region_with_a_quarter_of_the_disks_rejoins`,
`a_region_with_smaller_disks_restarts_as_it_catches_up` and `two_larger_backlogs_fit_on_smaller_disks_in_the_end`. For the files,
`crates/storage/src/log/tests/compaction.rs`: `a_backlog_at_the_front_does_not_fill_the_disk`. Expected to fail:
`a_region_with_smaller_disks_returns_as_another_goes_down`; and in `rebuilds.rs`,
`a_region_with_an_eighth_of_the_disks_is_rebuilt_while_anothers_stores_are_down`.

## Cost

A heartbeat has one more number. If the log does need an overfull replica after all, it waits 2 s for that one.
