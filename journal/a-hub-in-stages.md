# A hub votes on one thread, and certifies and reads old records on others

**The problem.** At the whole peak a hub's one thread was 70% busy. It voted, sealed, certified, sent verdicts and read old records, so any of those could delay a vote.
[Pacing catch-up](a-return-under-load.md) had bounded the turns of the hubs that stayed, but only for a disk that answers at once, and not the returning hub's own.

## Certifying

| design | why, or why not |
|---|---|
| The certifier as a role of its own, with messages and tapes | Not built. It needs a new name in the cluster file, a folder, and a way to move the released verdict tape there. Ordering reads the certifier's state in about thirty places. It is the only design that also moves the sockets. |
| A thread with an inbox and timers, inside the one role | Not built. It needs a bound on the folds in its queue, and a message for each of those reads. |
| A lock around the certifier | Not built. Ordering would wait for it, and the simulator could not run it. |
| **[The stage is lent](../crates/roles/src/hub/lending.rs)** | Chosen. |

The [stage](../crates/roles/src/hub/verdict_stage.rs) is one value: the certifier, the turns and the gateways' subscriptions. The hub puts the next folds in it and lends it to its host.
The other thread sends the verdicts itself, so a verdict waits for one hand-off and no timer. The stage comes back with each fold's verdict batch and commit batches as bytes. There is no queue
between the threads, and a run with nothing to certify is not lent. A node with no core to spare runs the same stage in the hub's turn. The simulator does both, and stalls one loan in 200.

**What it costs.** A resend that arrives during a loan cannot be looked up first. Unless the sequencer knows it as undecided, it is logged again, and still answered when the stage returns.

A proposal on a hot field waits for the stage to come home, since extending a chain needs the turns.

**A wrong first draft** left checkpoints at the end of the tick. A hub that is behind lends its stage in every tick, so it would never have trimmed its log. That was found by reading, and has no test of its own.

## Old records

Whoever sends a tape first asks whether the next record is in memory. If not, [its host loads a chunk](../crates/server/src/host/loader.rs) and ticks the role. The replicas of one thread share one
loader, which does one read at a time. A failed load means a bad disk only if the role still wants it, since the records may have been trimmed meanwhile.

## What each change gained

[Simulated](../testing/sim/src/progress/returns.rs), with one seed. A hub that was killed returns after 15 s at the peak. On the cold disk, each read takes 10 ms. Times are in ms, and a dash was not measured.

| | cold disk: a staying hub's reads in its turns | cold disk: longest wait of a transaction | warm disk: the returner's longest turn |
|---|---|---|---|
| as it was | 316 | 308 | - |
| loads | **4** | **75** | 409 |
| one bound of 512 KiB of weight on a turn, for 4 MiB and 64 copies | 5 | 78 | 99 |
| the stage is lent | 5 | 69 | **71** |

Lending also took a staying hub's longest turn from 6.8 ms to 3.5, and catching up from 18.6 s to 16.2. The returner's longest turn is still 126 ms after a pause, and 371 ms on the cold disk.
We did not trace either. It takes all the messages that have arrived in one turn, and still reads its own disk there.

With one verdict that takes 700 ms, a regional write waits over 200 ms on one thread. On two, none does, no leader changes, and no ordering turn reaches 1 ms.

**Raft's pace stays.** With loads and without that pace, the returner's longest turn went from 99 to 149 ms, and the longest wait from 60 to 70.

## On real processes

[The earlier trial](a-return-under-load.md#on-real-processes) was repeated, with a twentieth of the peak beside it. Both builds had [admission by reported capacity](reported-capacity.md). Every node had one core, so this shows
the loads and the shorter turns, and not the second thread. Each figure is one run's worst median after the return, in ms. A dash is a run that was overloaded before the pause, on a noisy host.

| transactions a second | before | after |
|---|---|---|
| 7,000 | 171, 69, 31 | 34, 35, 45 |
| 10,000 | -, 54, 52 | 41, 53, 69 |
| 13,000 | -, 116, 55 | 57, 63, 62 |

No such run had a bad second after the return, a failed call or a breach, so this does not tell the builds apart. The median before the pause was higher after the change: 25 to 47 ms, against 22 to 34 on the quiet runs.
That is not explained. At a twentieth of the peak, east's cold p99 was 240, 125 and 102 ms before, and 123, 125 and 122 after.

Ten later runs at 7,000 a second, five at a time on a quiet machine, had no bad second after the return, no failed call and no breach. Their worst medians were 35 to 52 ms.

## Folding a backlog

A fold took 500 entries for each millisecond between folds, which is 130 s for 59 million on idle machines. Larger folds would make every stripe's turn longer. So folds keep their size, and follow each other
at once while more than a fold's worth has been paid for with credit. Only the limit of 200 folds in flight remains. A backlog that is not on credit keeps the interval, since nothing else would hold it back.
This is shown on a lone merger, and **has not been measured in a rejoin.**

## What is left

- The ordering thread still writes every socket, sends the commit batches, lays out folds and feeds the write filter. It splits old verdict batches again for a stripe that no peer can serve, and decodes a rebase's checkpoint.
- It still reads its disk for single old records, and for the blocks of a backlog that it folds. A stripe's feed still reads in its turn.
- A backlog's credit still starts again at each change of leader, and does not come from the allocator.
- With these changes, seed 381 of `one_good_link_between_two_distant_regions` once stalled past its bound. It was not traced, and all 500 seeds passed once other changes had redrawn them.
- On 108 machines at the whole peak, the ordering thread was 45 to 58% busy, where the aim is 35, and the certifier about 20%. Two fifths of the first was in the kernel, sending and waking.
