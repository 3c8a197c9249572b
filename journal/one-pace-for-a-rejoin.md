# One pace for a rejoin

**The problem.** [On 99 machines](the-cut-on-the-advised-cluster.md) a cut of ten minutes was made up in 125 s, and over half of the others' transactions failed for 40 s of that.
The merger's leader went by queues, and none stood: verdicts waited at the gate and the vote, for busy stripes. Shipping had no pace at all, and tripled the verdicts' time before much was folded.

[A simulated story](../testing/sim/src/progress/noisy_rejoin.rs) shows it. The other regions' stripes have cores and links for under five times what west writes, and their hubs are idle. The others' p99 went from 57 ms to 414 and 503.

## What was built

- Each hub times a get and a verdict in its region, against their mean over the last 20 s without a merge. A closed region has no verdicts, so it times only gets, which wait for the same threads as its `regional` writes.
- The merger's leader [steers one pace](../crates/log/src/pace.rs), from 3 to 10 times the write rate, so that the region that suffers most is 1.3 times slower than usual.
- It folds no faster than that. Stripe replicas [write what comes from abroad](../crates/replication/src/portions.rs) no faster either, if it is from the rejoining region or for it. The senders' window does the rest.

The queues at hubs and stripes no longer count, and the fixed ceiling is gone. **There is more mechanism all the same:** 375 lines of source, and two messages.
The credit stays for the stores and the gateways' cores. It measures their capacity, and may go below the pace's floor, which a signal as noisy as calls' times may not.

That has a price. Overloaded hubs or stripes now slow a fold only to three times the write rate, where their queue slowed it to 1.25. They do not slow it at all after a brief outage, or while a leader of 0.3.0 reads this build's queue.

## Options

| option | |
|---|---|
| [Count a verdict's excess as a queue](yield-to-verdicts.patch) | It yields only 40 ms beyond one and a half times the usual, which on quiet machines is over twice the usual. It leaves shipping unpaced. Not run again. |
| Ship only some seconds ahead of the fold | Not built. The lead must be about 8 s of log to cover the round trips, and those would cross at any speed. It also leaves the rejoining region's replay unpaced. |
| Each hub steers a pace of its own, from the same reports | Not built. Nothing would bring them together again once noise had parted them. |
| **The leader steers, and receivers meter by log time** | Chosen. A replica that hears no pace for a second has none, so nothing can wait for it for ever. |

## What each change gained

Simulated, after a cut of 30 s, on seeds 1 and 2, which are those that the constants were chosen on. The others' p90 is usually 53 ms, and their p99 57.

| | merged in | p90 | p99 |
|---|---|---|---|
| as it was | 7.0 s | not recorded | 414 and 503 ms |
| the pace limits only folding | 9.6 and 9.8 s | 122 and 186 ms | 363 and 411 |
| **and shipping** | 11.6 and 11.4 s | 75 and 74 | 250 and 199 |

**The p99 is still over 1.5 times its usual.** Each sender's first window of 4 MiB crosses at the link's speed, and the pace must pass a hard limit once to find it. Together they take 2 s of a merge of 11, so the test goes by the p90.
We infer that they would be a hundredth of a merge of 200 s. Damping and a falling gain were added after a trace showed the pace swinging between 3 and 5.3 every 4 s. They came with another change, and the p99 did not improve: it had been 204 and 144 ms.

The simulator's noisy fleet, which has room to spare, merges in 7.3 to 8.4 s, where it took 6.4 to 8.2.

**A wrong guess:** that the leader could steer by whichever region was slowest in each round. On 27 noisy nodes that held the pace between 3.0 and 3.6, though no region's mean was much over 1.3.
So each region now has an allowance of its own, and the pace is the least of them. These are from a model of the controller alone, in which a merge makes noisy calls 1.15 times slower, so that the pace should be 10.

| steering by | mean pace |
|---|---|
| the slowest region of each round | 3.4 |
| the region that has been slowest for 2 s | 7.3, but 3.3 if the regions are slow in turn |
| **the least of the regions' allowances** | 8.4, and 8.1 |

## A leader that came back stalled the merge

[On 99 machines](the-cut-on-the-advised-cluster.md#the-second-run) the merge stood almost still for 130 s, after two changes of the merger's leader. Both new leaders had led earlier, while west was cut off.
The credit takes the write rate from the log time between the blocks that it pays for. A leader that came back counted all that the others had folded meanwhile as the time of one block. Its estimate collapsed, and it folded at the least rate of 1 MB a second.
The fault is older than the pace, but the lower limit made it last longer. A hub now forgets its last block while it does not lead, or folds without credit. [The test](../crates/log/tests/backlog.rs) showed a speed of zero before that. **The fix has not run on real processes.**

**Not fixed:** the pace meters the other regions' batches by their own time. Once a region has replayed the cut, each second of those also brings three or more of its own backlog, so its stores are fed faster than before. Two index shards fell 50 million entries behind that way.

## The pace was repeated too often in a cut

The leader announced an unchanged pace in every heartbeat of a cut, and each hub passed it to each of its stripe replicas. In seed 3000000015 the leader's clock races tenfold for 228 s, while its region's gateways are cut off.
Those messages were 2.5% of all, and took the run past the simulator's limit of 20 million events in its last second. A pace that has stood for a minute of a cut is now repeated every 0.8 s, which is within the second for which it holds.
A first attempt counted the heartbeats of an unbroken cut. It changed nothing, because that leader's view of the region kept changing.
That has a price, which a second reader found. At the heal, the returning region's replicas may go unpaced until the leader sees the merge begin, or for 0.9 s at most. It has not run on real processes, and only that seed tests it.
The limit is unchanged, and that seed is still within a few percent of it. So any new periodic message is likely to fail it again.

## On real processes

8b72c17b and c84848c4 alternated three times on 32 AMD EPYC cores, with folders in memory. Four clusters ran side by side, and the first three had a cut of 60 s.
**The host was short of cores in the second and third rounds:** it kept each run waiting for 930 to 1,990 core-seconds, against 5 and 47 in the first. So only the first figure of each cell compares well.
No run that was checked had a breach. One of the old build's in the third row was ended for time, and is unchecked.

| cluster | | before | at one pace |
|---|---|---|---|
| Nine nodes on six cores, at 24,000 writes a second | merged in; the aim is 12 s | 10, 12 and 10 s | **27, 24 and 18 s** |
| | the others' p99, times usual; the aim is 1.5 | 1.53, 12.8 and 2.18 | **1.21, 0.89 and 1.48** |
| | west's writes acked | all | all |
| 27 noisy nodes on seven cores | west opened; the aim is 30 s | 15, over 38, and 24 s | 29 s, not tried, and **over 38** |
| `cut-one-machine.toml` with a quarter of its data, on 16 cores that it shared with the next row. The load ended 37 s after the heal. | all was current after | 37 s, no report, and 47 s | 38, 45 and 47 s |
| | east's p99, times usual | 2.4, no report, and 3.9 | 1.8, 1.0 and 2.8 |
| | west's writes acked, against those in the cut | 89%, no report, and 36% | 93, 78 and 56% |
| Central is cut off for 20 s, at a hundredth of the peak | the others' longest stall; the aim is 3 s | 0.9, 1.0 and 1.0 s | 0.8, 1.4 and 0.8 s |

**The pace buys the tail with time.** On nine nodes the tail now meets its aim, and the merge takes twice as long and misses its own. The 27 nodes, whose cores are full before any noise, used to meet theirs and now may not.
The third row shows that a floor of three is too fast for cores with no room, and so does [the run on 99 machines](the-cut-on-the-advised-cluster.md#the-second-run), which has the table of where the time goes.
The whole cut of `cut-one-machine.toml` was not run again.

**An archive that was 20 minutes behind,** by 3.3 million entries, was current 114 s after it was let go, through a crash. That is one run at a hundredth of the peak, over 200,000 shipments, with no breach in 4.5 million answers.
The machine's load was 300 to 440, and the generator ran up to 12 s late. About 7% of the updates failed, so the run does not show that nobody was slowed.
