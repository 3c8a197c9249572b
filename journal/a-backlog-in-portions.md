# A backlog's receiver paces its own disk

**The problem.** Each sender of a backlog had a controller, which guessed at its follower's disk queue from acks that had crossed the continent.
A pause of either machine looked like a queue, and cost a cut that took seconds to make up. It also began again at 1 MB a second at each change of source.
[On a noisy fleet](a-backlog-by-live-calls.md#the-senders-keep-their-controllers) those controllers, and not the merger's leader, set the pace. Without them, a slow disk was handed a window of 4 MiB at once, and transactions failed.

## Options

| option | |
|---|---|
| Better signals for the senders | Five were tried before. None won on both noisy machines and slow disks. |
| Ship only a few seconds ahead of the fold | Not built. At ten times the write rate, the lead must be about 4 s of log to cover the round trips. A disk that takes twice the write rate needs 2 s for that, which is the failure that we had. |
| A portion of a fixed size for each sync | Not built. The slow disk needs one under 24 KB, and a disk whose syncs take 12 ms would then merge at under twice the write rate. |
| [The receiver holds the window in memory, and writes one measured portion for each sync](../crates/replication/src/portions.rs) | Chosen. |

Senders now send a backlog as they send anything else, within their window. A live write waits behind one portion at most.
A portion grows by an eighth after a sync that took little longer than the quickest, and shrinks by a thirty-second after any other. A pause makes one sync slow, however long it lasts, so it costs 3% for a few milliseconds.
The constants are the first that were tried.

## Measured

All figures are simulated, after a cut of 30 s. The other regions' p99 is usually 57 and 55 ms, or 93 and 91 with slow syncs.

| story | senders' controllers: merged in; p99 | portions |
|---|---|---|
| [every machine noisy](../testing/sim/src/progress/noisy_rejoin.rs), four seeds | 11.0, 10.0, **24.2** and 13.2 s | 7.8, 7.1, 6.9 and 8.3 s |
| [slow disks](../testing/sim/tests/rejoin.rs), two seeds | 40 and 40 s; 76 and 75 ms | 38 and 38 s; **67 and 67 ms** |
| slow syncs | 8.4 s; 96 and 94 ms | 6.8 s; 95 and 94 ms |
| no bottleneck | 7.2 s; 57 and 57 ms | 6.8 s; 55 and 58 ms |

**What stays.** `catch_up_pace.rs` is no controller: it is a fixed share of a thread for reading old records, and no backlog passes through it.
A narrow link was bounded only by the window before, and still is, so [rewinds still clog it](bugs/rewinds-clog-the-link.md).

## A story that failed on the way

With the new timing, seed 4 of `a_region_with_a_quarter_of_the_disks_rejoins` left one replica over its budget for 35 s. It had waited for room, and then fed its whole backlog between two checkpoints.
A tape could be cut only where a checkpoint had found it, so all of that was kept until the present had aged by two windows.

**A wrong guess:** that it should go on trimming by the other regions' word until it was within its budget. That changed nothing, since it had no point to trim to.
A replica now [notes a point](../crates/roles/src/stripe/maintenance.rs) for each thirty-second of its budget that it feeds. All three replicas were within their budgets 21 s after the heal, where they had taken 27, 33 and over 36.

## On processes, where the leader now binds

Each is one run on eight cores, with disks in memory, while the machine's load was over 130. Neither had a breach.

| run | result |
|---|---|
| Nine nodes, a cut of 90 s, and one slow node in each other region | 709,000 entries were merged in 19 s, where the aim is 18. West acked every write, opened once, and had verdicts after 20 s. The others' p99 was 1.3 times its usual. |
| 27 nodes that lose 30 to 70% of their time, and a cut of 60 s | **West had not opened after 60 s.** The backlog fell by only about 2,700 entries a second, so it moved at about twice its write rate. |

The second cluster used all seven of its cores before any noise, so the merge may have been right to yield. But the same fleet has had a queue of 54 ms at its gateways with cores to spare, and the leader yields at 40 ms whatever the cause.
We did not trace which it was.

### The leader excuses the usual queue

The simulated story did show it once the key-value stores' packets were 70 ms late. Each hub now [tracks the live queue](../crates/log/src/backlog.rs) while no backlog is being merged, as during the cut.
A merge yields at one and a half times that, if that is over 40 ms. So nothing changes on a quiet fleet.

| the leader yields at | noisy, seed 2 | with late stores too, three seeds | their p90, before and in the merge |
|---|---|---|---|
| 40 ms | 11.4 s | 7.4, **47.6** and 13.5 s | 642, 744, 596 ms; 575, 685, 657 |
| 1.5 times the mean queue | 11.4 s | not run | |
| **1.5 times a queue that rises eight times as fast as it falls** | under 10 s | 7.0, 11.8 and 8.9 s | the same; 666, 743, 600 |

**A wrong guess:** that the mean would do. Noise makes a queue that comes and goes, between 0 and 100 ms, and each peak began the credit's growth again.

The usual queue counts for 100 ms at most, so a merge always yields at 150. On a cluster that was overloaded before the heal, the merge now competes with live writes up to there, where it would have stayed at its least speed.
Neither that nor the run on 27 nodes has been tried with this rule.

## A late archive

One archive shard was held for 60 s at 23,000 writes a second, which is an eleventh of the whole peak, on a real disk. It was 1.4 million positions behind, was killed 3 s into catching up, and was current 14 s after it was let go, with no failed call. That was before these changes.
It gained about seven seconds in each, which is the publisher's `CATCH_UP_SPEED` of eight. We infer that this ration binds, and not the archive, so 20 minutes would take about 170 s. Nothing was changed.
East's cold p99 was mostly 85 to 115 ms meanwhile, against 70 to 95 before. The old batches were still in the page cache; the feed reads them on the stripe's own thread, which a full 20 minutes on a slow disk may show.
