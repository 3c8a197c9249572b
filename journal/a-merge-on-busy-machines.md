# What holds a merge back on busy machines

**The problem.** The simulator merged at the ceiling, but its threads are never late. So one cell of the peak ran on real processes: 25,000 writes a second with `as_of`, 18 nodes, a real disk, and eight full cores.
West's backlog moved at two to four times its write rate, where the aim needs six. Each figure here is one run.

## What bound it

| cause | how we knew | change | by itself |
|---|---|---|---|
| A [portion](a-backlog-in-portions.md) had to sync nearly as fast as the quickest ever had. A busy thread sees hardly any sync end that soon. | West's syncs took 1 to 3 ms at best, and 11 to 16 at the median. Portions stayed at 80 to 180 KB while 2 MB waited, and carried six times the write rate. | One portion in eight is a single record, and the others are judged by the median of those. | Only in its test. Simulated slow disks' p99 is 63 ms, where it was 67. |
| A sender stopped at the end of each chunk of old records, for two threads to get a core. | Inferred: east received 8 MB a second with little waiting. | The next chunk is loaded while one is read. That also takes most reads for a late store off the stripe's thread. | Not measured. |
| A store's job of 256 KiB took less time than handing it over. | East's index had a queue of 140 to 290 ms, which held the merge back. | A job takes up to 1 MiB. | Not measured. |
| A tick could feed four times what it sent a store. | East's index was 227,000 entries behind, with a queue of 12 ms. | A store that is near is sent all that the tick fed. | Not measured. |
| The merge followed each region's slowest index shard. | Read in the code. | It uses flow control's figure, which compares a shard's copies first. The second measurement is gone. | Only in its test. |
| At the ceiling, the peak would make two thirds more folds, and the write filter would cover 250 to 500 ms. | Arithmetic. | Folds take twice the entries, and the filter grows with the stripes. | Not measured. |

With the first three and the last two, the same cell merged a cut of 70 s in 17 s. Before, two fifths of it were left after 19 s.

## On one machine of 32 cores

| run | result |
|---|---|
| A tenth of the peak, with a cut of 180 s, on a real disk | West opened within 25 s. The others' p99 in the median second went from 63 / 60 ms to **127 / 109.** No breach, and no request left unsettled. |
| The same, on nodes that lose 10 to 40% of their time | Within 30 s; from 281 / 230 ms to 358 / 269. No breach, and none unsettled. |
| 27 noisy nodes on eight cores, with a cut of 60 s; two runs | West opened after 16 and 15 s. No breach. |
| Central is cut off, at 0.03 of the peak | The others' longest stall was 1.5 s. No breach. |
| `cut-one-machine.toml`, with folders in memory | 51 million entries were merged under load in **105 to 115 s,** where the aim is 75. Shipping bound it: the ceiling was allowed throughout, and under 100 blocks were ever waiting. Two stripes carried 260,000 writes a second each. |
| An archive that is **six** minutes behind at 0.2 of the peak, and is killed 18 s into catching up; folders in memory | It made up 20.5 million entries within 45 s. At that speed twenty minutes would take 150 s. |

The last two runs were ended for time while they were being checked, so **their answers are unchecked and their latencies unknown.** No run had narrow links.

## The others' tail is still too long

Nine nodes on six cores, with a cut of 90 s, merge in 13 or 14 s. But the others' p99 is 1.6 times its usual on one machine, and 2.3 to 3.5 times on another, where west also acks only 92 to 98% of its writes. No queue stands.

**A wrong guess:** that [a lower ceiling while verdicts are slow](ceiling-by-verdicts.patch) would cure it. These ran side by side, on a host that was itself busy.

| ceiling | merged in | others' p99, times usual | west acked |
|---|---|---|---|
| ten | 14 s | 3.5 | 92% |
| ten, falling to seven | 18 s | 2.8 | 99% |
| seven | 18 s | 2.6 | 99% |

Those cores cannot merge in 18 s and keep the tail, so the merge must cost less or go slower. [The run on 99 machines](the-cut-on-the-advised-cluster.md) says the same.

## Slow stores

The simulated story with slow stores had a p99 of 78 to 80 ms, against a limit of 83. **A wrong guess:** that bunches of live entries made the queue. [Shifting the backlog out of their way](backlog-makes-way.patch) gave 79 and 92 ms.
A trace showed that the stores were 94% busy, and not 91%, since credit adds up to 4% while a queue is short. They now aim at 89.5%: the p99 is 74 ms, and the merge takes 46 s of the 50 allowed, where it took 42.
