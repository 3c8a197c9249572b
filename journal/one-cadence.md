# One cadence for blocks and folds

**The problem.** Cores follow frames and wake-ups, and a hub's are mostly for folds: each costs about 88 messages among nine hubs, and a commit batch for every stripe.
A busy cluster made over 300 a second, since a transaction waited up to 3 ms for a block and then up to 3 ms for a fold. Doubling both intervals would add 3 ms to every transaction.

**What was built.** Busy regions seal once in a round of 6 ms, timed so that their blocks reach the merger's leader together. It folds when the last has come. The two waits become one.

## What it gains by itself

All figures are simulated. Waits are in ms, with the read, for east / central / west. In the census, machines charge for each message, and roles run at most once a millisecond.

| the census | folds a second | each region's blocks | packets | syncs | transactions' p50 | their p99 |
|---|---|---|---|---|---|---|
| 3 nodes a region, at 0.07 of the peak: before | 333 | 322 | 55,300 | 8,100 | 53.4 / 53.2 / 94.4 | 57.3 / 56.6 / 97.9 |
| after | **165** | 165 | **44,200** | **6,200** | 54.0 / 53.9 / 93.9 | 57.9 / 57.7 / 98.3 |
| 11 nodes, at 0.1: before | 251 | 331 | 105,800 | 8,900 | 55.2 / 54.6 / 94.9 | 59.1 / 58.5 / 98.7 |
| after | **165** | 165 | **96,000** | **7,400** | 55.5 / 54.5 / 95.7 | 60.2 / 58.1 / 100.3 |

The rows before were counted for a second, and those after for a fifth of one. The seeded simulator has clocks that start anywhere and drift by a thousandth, and syncs of up to 3 ms.
These runs offered each region 800 transactions a second, beside 2,000 writes in all, on two seeds.

| | folds a second | transactions' p50 | their p99 |
|---|---|---|---|
| 3 nodes: before | 316 | 51.6 / 51.2 / 91.6 | 59.6 / 58.8 / 99.8 |
| after | 165 | 52.1 / 52.0 / 92.1 | 60.8 / 60.7 / 100.5 |
| 11 nodes that each lose 2% of their time: before | 300 | 62.2 / 61.2 / 102.1 | 130 / 121 / 176 |
| after, with a round of 5.6 ms | 170 | 62.5 / 62.0 / 102.4 | 131 / 123 / 179 |

So the waits are not quite as short: the median is about half a millisecond longer, and the p99 about one. At 80, 320 and 480 transactions a second in each region, the runs were the same with the cadence as without, to the last digit.
On [the noisy fleet](noisy-fleet.md), whose hubs lose half of their time, there were only about 50 folds a second either way, and the medians differed by less than their noise.

## The choices

| question | options | |
|---|---|---|
| Whose clock? | The wall clocks, as the beat uses and a prototype did. | Skew between regions would go straight into the wait, and half of a measured round trip is only a guess at one way. |
| | **The merger's leader's monotonic clock.** | A ping and its echo already say what that clock reads when a message from here arrives. No format changes, and a new leader is followed within three heartbeats. |
| When to fold? | At a fixed tick. | Not built. Each sequencer would have to predict its own commit, and every transaction would wait out the margin. |
| | When every region has a block, or 1.5 ms after the first, as the prototype did. | Not built. A late block then makes a fold of its own, so the saving goes when machines are noisy. |
| | **Between 2/3 and 4/3 of a round after the last fold,** as soon as every busy region has sent a block. | Folds drift until each follows the last block of its round. |
| Always? | Yes. | A lone transaction would wait 3 ms for nothing. |
| | **Only above three proposals in a round,** which is 500 a second in a region. | Below that, and in a cluster of one region, nothing has changed. |

**A wrong guess.** The shortest interval was first nine tenths of a round, to cap the folds whatever happened. In the census, whose timers round up to a millisecond as a node's do, folds could then never move earlier.
They fell out of step, and the p99 rose by 4 ms. Rounds of 5.6 and 6.25 ms gave the same waits within a millisecond.

**What it broke.** A stripe replica counted as far behind at 500 folds, which became three seconds' worth. One that returned after 6 s then had a hub split 3,144 verdicts again, where the limit is 1,500. At 250 folds it is 427.
