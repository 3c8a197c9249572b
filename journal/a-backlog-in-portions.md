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
