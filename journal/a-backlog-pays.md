# A backlog pays for whatever is slow

*The throttles and strain are superseded by [credit](flow-control.md). The other four causes and their cures stand.*

**The problem.** While 50 million entries merged, the other regions' cold p99 went from 55 ms to 1,091, and on an
overloaded machine they [stopped committing](fault-runs.md). [Pacing the shipping](metering-a-backlog.md) was not enough.
We suspected records being sent again and again, and found no sign of that.

## Five causes

| cause | how we knew | now |
|---|---|---|
| The leader waited only for voters that were level. One that stalled was left behind, and could not make up a tape that already went at its top speed. With none level there was no limit at all. | Pausing east for 4 s, below. In the old run the medians were 90 and 130 ms for over a minute, which is what a commit through west takes. | A voter is waited for, for 10 s ([`backlog.rs`](../crates/log/src/backlog.rs)). |
| A rejoining region sends no current testament, so the others worked one out at each trim: seconds of backlog in one turn, on all three lanes together. | On a busy machine, stripe turns of 0.5 to 2.7 s every 10 to 20 s, and the sessions' code in the profile of a stripe that took few writes of its own. | A [draft](../crates/log/src/stripe/dedup_snapshot.rs) takes 128 KB a tick. |
| The backlog crossed six times, since no source but its origin counted as keeping up. | West's stripe leader sent 62 to 68 MB/s, six times one copy. | Lanes take it from their leader ([`follower.rs`](../crates/replication/src/follower.rs)), and west's sends 29. |
| Nothing slowed for a store or a disk that could not take it. | The simulator. | Shipping and folding each have a throttle. |
| A judge stuck at its gate copied rulings in fits, and its lane's stores kept going back to it. | The simulator. | It copies at once, and a source that has lagged is doubted for 2 s. |

A key-value store's large applies also ran at low priority, and no longer do. We did not measure that by itself.

## In the simulator

[A cut of 30 s](../testing/sim/src/rejoin.rs), one seed. The p99 before the cut is 54 ms. The old code was run with
about half as many transactions again, which left the slow stores less room.

| meanwhile | p99, old | p99, new | merged in, old | new |
|---|---|---|---|---|
| nothing | 54 | 54 | 12 s | 14 s |
| two of east's machines stop for 4 s | 213 | 55 | 12 | 20 |
| the same, and west's disks are slow | 638 | 53 | 11 | 19 |
| all three stop | 277 of 579 failed | 54 | 12 | 19 |
| one hub never gets the backlog | 159 | 54 | 12 | 17 |
| the stores have room for twice west's writes | 389 | 75 | 12 | 59 |
| so have the disks | about 1,000 | 65 | 32 | 55 |

The price is in the last column. At its slowest a backlog takes four times the length of its cut.

**What counts as strain.** We first took a reader that was 40 ms behind when it acknowledged. That gave 221 ms with slow
stores and 1 s with slow disks, where a backlog also began and ended with a burst. Now it is a reader that has not been
done with anything within 10 ms, for 70 ms on end, so a short pause is
not strain. A disk whose every sync takes over 10 ms always is, and merges at the slowest speed. The constants were
tuned on these same runs.

## On real processes

`cut-one-machine.toml` at its full rates, one run each, on a shared machine with one disk. No breach in any.

| cut | code | merged | in | the others' cold p99, before and during |
|---|---|---|---|---|
| [610 s](reports/cut-one-machine-starved.json) | e0e6c13, without drafts | 20.3 million | 173 s | 152 and 3,475 ms |
| [100 s](reports/cut-100-seconds.json) | dc5148a | 8.5 million | 44 s | 342 and **59** |
| [280 s](reports/cut-280-seconds.json) | dc5148a | 23.4 million | 119 s | 51 and **120** |

**The target of 1.5 times is not shown, and the full cut has not been run on the final code.**

- The first run proves little. Other work left it about 12 of 32 cores, the generator ran up to 62 s late and shed most
  updates, and the run ended in an error, with 11 million outcomes unsettled. The other regions' commits did go on, and one
  transaction failed. It is what showed us the testaments.
- In the second, other work was still running before the cut, so its "before" means nothing.
- In the third the machine was nearly quiet, and most seconds' p99 was under 65 ms. We looked at the three worst moments. In each,
  syncs stalled on all the nodes together, for about 550, 170 and 65 ms. We have not found what stalls the disk.

With all of east paused for 4 s during a smaller merge, on the busy machine, the old code failed 478 cold transactions, and east
was still committing nothing 10 s after the pause. The new code failed none.
