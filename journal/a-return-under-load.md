# A machine's return must add no work that feeds itself

**The problem.** On 108 machines at the whole peak, losing a hub cost 0.6 s. Its return, 15 s later, began a storm in which 312,000
transactions failed. An independent review traced it on real processes. The sequencer's leader filled the returner's window of 256 appends, up to
64 MiB, from disk in one turn of 0.6 to 1.3 s, and was deposed. Three reactions kept that going: each successor sent the window again, leadership fled from
whoever was busiest, and each change of leader logged every pending transaction again. In one second, 13,309 of 17,505 verdicts were repeats.

**The rule.** No turn's work may depend on how far behind anybody is, and no reaction to slowness may add work.

## How the simulator sees it

Its roles had cost no time, so no turn was ever long. Now [a hub can have a core](../testing/sim/src/world/shared_core.rs) that charges for the bytes that it
receives or reads from disk, and for each verdict that it learns or splits. In [the stories](../testing/sim/src/progress/returns.rs) a thousand transactions a
second each stand for forty, and keep every hub 64% busy. All four failed on the code as it was.

They show the trigger and the repeats, but **not the whole storm:** the stalled leader kept its place, probably because the returner was too busy to vote.
The fleeing is shown apart, [on a bare group](../crates/replication/tests/replicas/returning.rs).

## What each change gained

Simulated time, one seed. Turns are those of the hubs that stayed. Each row adds one change, and a dash is a figure that it does not touch.

| | a hub returns after 15 s: longest turn | longest wait | a lane's stripes return after 6 s: verdicts split again | a hand-over: verdicts repeated |
|---|---|---|---|---|
| as it was | 444 ms | 528 ms | 6,978 | 16 |
| old commit batches come from peers, or are split once | 443 | 524 | 577 | - |
| Raft's catch-up is paced | **7.7** | **62** | - | 21 |
| sequencers drop copies | 6.9 | 60 | 407 | **0** |

The second row's first two figures are from an earlier form of the story, and its third was taken with the next change in. The hub caught up in 21 s before and
18 s after: its own certifier sets that, and not the pace.

## Catching up

- **Smaller appends,** one line, were tried by the review. That ends the long turn, but bounds neither the rate nor all followers together.
- **Steering the library,** by refusing its reads or resizing its window, was considered. It sends from three places of its own, its reads do not say whom they are
  for, and each heartbeat's answer opens a full window by one more append.
- **[The group sends for itself.](../crates/replication/src/group/streaming.rs)** Chosen. It replaced the forged acks, and three ways round the library's probing.

A follower may have 4 MiB of committed records on the way, which over 120 ms is 35 MB/s, against about 4 at the peak. [One pace](../crates/replication/src/catch_up_pace.rs)
covers all followers of a group. A fixed rate alone would never end behind a log that grows faster, so growth cuts the pauses short.

**A wrong guess:** that an empty append could stand in for the one real append that the library let through on each heartbeat. A hub that is stuck at its gate judged
by the last waiting append's records that it should copy verdicts instead. With an empty one last it did not, and east's p99 in a rejoin went from 58 to 143 ms. It now goes by the index.

Other tapes keep their own limits: 256 KiB a follower in a turn, and a window. One shared pace of 32 MiB/s there would have slowed a region's rejoin, whose three hubs each
took 17 MB/s from one source. That was reckoned, not run.

## Commit batches

Storing them on hubs would make "split once" exact, but add about 30% to a hub's writes, always, for a rare fault. A stripe's peers store them already. So a replica that is
over 500 folds behind prefers those. When a hub must split again, it serves whoever is furthest behind first, so the stripes gather into one pack and share each split.
A replica more than 8 MiB behind that pack costs a further split.

## Leadership

Pings wait for the role's thread, so a leader always looked furthest: 618 ms against 329, on loopback. Fitness now uses [a distance](../crates/replication/src/links.rs), the least
round trip of the last 5 to 10 s. Whatever a round trip exceeds that by, past 690 ms, counts at once, since no thread that slow stays leader. A transfer that gains under a
second of latency waits while any member catches up, and a replica makes one in two minutes.

**A wrong guess:** that the least should be forgotten when a link breaks, so that a sudden slowing is believed at once. At 300 ms each way some links seemed to break and
others did not. Replicas then disagreed about equal links, and a region that had needed no election missed promise 19's bound.

A limit of one transfer a minute for the whole group was not built. It would let leadership go round for ever, only slowly, and the rule for stalls already had the memory that was needed.

## Copies

A sequencer's leader [remembers](../crates/log/src/undecided.rs) what is queued, or sealed and undecided. A new one reads that from the last 2 MiB of blocks, so followers pay nothing
meanwhile. "Decided" means by any hub. Were it the leader's own certifier, one that had fallen behind would keep a gateway that missed a verdict from ever asking again.

## A congested leader

With the leading region's links narrowed to 30 to 90% of what its blocks need, commits trickled on, and the allowance grew with the measured round trip. The longest that another region
then went without a verdict, on four widths, where promise 19 allows 3.6 s:

| | 60 kB/s | 100 | 140 | 180 |
|---|---|---|---|---|
| with all the changes above | 5.8 s | 6.9 | 3.9 | 5.1 |
| a leader goes by its oldest record, and the round trips that it was elected with | 2.8 | 4.1 | 3.1 | 1.9 |
| and other hubs pass on that it has resigned | 1.2 | 1.0 | 1.3 | 1.6 |

The second change matters because a leader's last seconds of heartbeats are still in the queue when it steps down.

Those four runs flattered it. Of sixteen, the longest waits were 0.8 to 3.4 s, and one was over 4. There the new leader had stopped folding to hand back to a hub behind the congested
link, whose reports were seconds old and whose long round trip excused its lag. A leader that is committing now passes over a member that has acked nothing in its term.

## What is left

- The returner's own turns are bounded by constants, but large ones: it copies 64 verdict batches in each. At the stories' prices that took up to 0.8 s.
- Each Raft group has its own pace, so a thread that leads several groups may spend that share on each.
- A follower of a tape that changes source on a narrow link is still [sent records that are queued elsewhere](bugs/rewinds-clog-the-link.md).
- A successor may lack a record for each millisecond of its round trip, so a congested one that has acked something can still be chosen.
- If every link out of a congested leader's region is as slow as its own, the news of its resignation is as late as its heartbeats.

## On real processes

One region with 11 stripes, whose three hubs share a core with two busy loops and take 50 to 57% of it. One hub is paused for 30 s. Of the 18 seconds after its return,
one is bad if its median transaction failed or took 100 ms longer than before, and a run fails with more than two. Release builds alternated on a quiet 32-core machine,
with the three rates side by side on cores of their own. Each figure is one run, and none had a breach.

| transactions a second | 953ad49e: bad seconds | failed calls | 29043353: bad seconds | failed calls | worst median, ms |
|---|---|---|---|---|---|
| 7,000 | 13, 3, 3, 2 | 52,174; 0; 0; 0 | 0, 0, 0, 0 | none | 59, 46, 37, 36 |
| 10,000 | 16, 5, 5, 6 | 112,025; 7,900; 3,748; 8,927 | 0, 0, 0, 0 | none | 91, 48, 80, 69 |
| 13,000 | 18, 11, 9, 11 | 177,609; 28,690; 45,337; 24,902 | **5**, 0, 0, 2 | none | 287, 78, 114, 131 |

So eleven runs of twelve failed before, and one does now, with no failed call. That one was not traced. In it the returner shares its core with the leader, and its own turns are not yet bounded.
It has not been tried on separate machines.

## Ten times more

`return_storm.py --rate RATE`, a script that is not in this repository, ran that trial ten times on each of 953ad49e and 844575a1. The builds alternated on 32 AMD EPYC cores with no warm-up, and the rates ran side by side on ten or eleven cores each.
Before the pause the hubs took 48 to 58% of their core, and the median wait was 16 to 38 ms. No run had a breach, with 2% of the entities' reads checked. The host kept 844575a1's third round waiting 30 s for cores, and no other over 4.

Each cell lists the runs in order. ∞ means that the median call failed. The script fails a run with over two bad seconds, and those are in bold.

| 953ad49e, a second | worst second's median, ms | failed calls | bad seconds |
|---|---|---|---|
| 7,000 | ∞; 999; 1,253; 522; 410; 494; 426; 395; 410; 578 | 40,309, then none | **9**, 2, **3, 4**, 2, **3, 3**, 1, **3, 3** |
| 10,000 | ∞; 1,671; 623; 3,031; 1,130; ∞; ∞; 819; 1,376; 1,171 | 84,256; 4,303; 0; 6,223; 3,571; 12,144; 10,644; 0; 6,661; 13 | **12, 6, 6, 6, 5, 5, 5, 6, 4, 7** |
| 13,000 | 4,784 in the eighth, and ∞ in the others | 155,701; 30,058; 33,602; 38,055; 33,804; 35,493; 23,100; 32,953; 19,525; 17,624 | **18, 10, 8, 10, 8, 10, 9, 9, 8, 11** |

| 844575a1, a second | worst second's median, ms | worst second's p99, ms | failed calls | bad seconds |
|---|---|---|---|---|
| 7,000 | 29, 27, 39, 30, 27, 29, 37, 27, 23, 25 | 57, 47, 63, 75, 56, 54, 65, 50, 53, 45 | none | none |
| 10,000 | 34, 31, 47, 32, 38, 28, 41, 34, 29, 29 | 54, 56, 84, 52, 86, 53, 68, 66, 59, 59 | none | none |
| 13,000 | 41, 50, 66, 36, 35, 43, 67, 41, 40, 42 | 203, 243, 127, 177, 126, 281, 131, 78, 132, 122 | none | none |

So 953ad49e failed 27 runs of 30, and 844575a1 none. The latter's median round took 5% more processor time.
