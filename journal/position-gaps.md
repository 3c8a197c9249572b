# A gap in the positions at each timeline

## The problem

After the whole cluster was put back to a backup, the log used its lost positions again. Bookmarks named a timeline and were refused, but the README's own calls send none.
An independent review showed it on nine real processes: a transaction that had read a slot at a lost position committed, so two trucks had the slot, and a watch that resumed from one skipped an entry.
A region that was cut off also honoured a lost bookmark, if the lost branch had had more elections than the new one.

[The bug's entry](bugs/fork-goes-unnoticed.md) said that no fix was possible. That was wrong. It took dense positions as given, and nobody needed them.

## The design

A restored cluster does not know how much it has lost, but it knows how long it has been away, and the merger folds under 4,096 entries a millisecond.
So a timeline is numbered by the millisecond in which it begins, and its positions start after 4,096 times that ([`timeline.rs`](../crates/model/src/timeline.rs)).

- **The floor is a function of the timeline's number.** Folds, bookmarks and histories already carried that, so the rule switches by something in the fold, old folds lay out as they did, and old clients join the new bookmarks.
- **A gateway finds a gap in the history that it already had.** A position near the head needs no look-up.
- **The date is most hubs'** ([`calendar.rs`](../crates/log/src/calendar.rs)), and rides on their heartbeats.
- **Timelines are ordered by date,** so a region that has had one fold since a restore rules out every lost bookmark. One that has had none cannot, and refuses whatever is ahead of it.
- **Positions cannot be subtracted:** the operator is gone from the type. That found the seven places that the review had listed, and also the stream's progress in `verify`, the benchmark's recovery report, and the simulator's model of a slow store.
  The checker's slices and the benchmark's wait for progress divided and summed bare numbers, and were found by reading.

## Options

| option | result |
|---|---|
| A fixed gap. | Stop, copy, start, restore, start: both starts leap to the same place. Not built. |
| Seconds since the founding, as in the review's prototype. | Positions stay small until the first election. But a second founding and the backup of an empty log start at 1 again. Five timelines in 50 ms also run five seconds ahead, and `and_one_from_more_timelines_than_there_have_been_since` restores after one. Not built. |
| Milliseconds since 2025 (kept). | Closes all three. Positions have 15 digits from the start, so a program that counts with them fails on its first day, and not at its first failover. A timeline has 22 drawn bits, where it had 32; they matter only within one millisecond. |
| The date alone. | A lone clock that was once years ahead leaves the log ahead for years, and meanwhile each step is a fixed gap. So a timeline also steps by the time since the last began. |
| That step with no limit. | A clock that starts each boot in 1970 would use 57 of the 69 years at once. So a date before 2025 counts as unset, a step is at most 30 days, and no date takes the last sixteenth of the range. |
| Asking for dates after an election, with the clock quorum's readings. | It adds a wide-area round trip to each failover. Not built. |
| Ending an import's fold at the floor too. | Written, and taken out: programs wait for position 1 after an import. |
| Serving a skipped `at_least` from the next snapshot. | It would serve `P + 1`, but that is also exactly what the first lost write had. Refused. |

`P - 1` is in our own console and in users' programs, so the floor itself is a good position: the state before the timeline's first entry.

Wrong guesses: that the region's newest generation of blocks would show a whole restart. A stepped date begins one too, so a cut-off region would have refused good bookmarks. The hubs now say whether they have seen a fold that was proposed since they started.

## Cost

Not timed. Each fold has 17 more bytes for its dates. A position takes 7 bytes as a varint, where a day's log at peak took 5, and a timeline 10 where it took 5 or 6.
An imported attribute's age in a key-value image is such a number too.

## What is left

- **Most hubs' dates are wrong across a restore.** If they repeat dates that the lost branch had, the new timeline may start among its positions. If they are unset, or earlier than the backup, the step is drawn from 70 minutes' worth of positions, so a clash is unlikely, but not ruled out.
- **Position 1 is every import's.** A bare 1 from a lost import is taken for the new one's.
- **A gateway that runs on through a restore** goes by its old branch until most hubs have contradicted it, as it does for bookmarks.
- **The positions of `records` 6** were dense. After a restore they lie in the first gap, unless the old release has used them again.
