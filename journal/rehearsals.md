# Rehearsals: a chain's links are made side by side

**The problem.** On about a hundred noisy machines, 63% of the hot transactions committed within a second. The aim is 97%.

## The roofline of a serial chain

The nth busiest container of `hot.toml` and `peak.toml` is offered 183 / n transactions a second, of 1,870 in all. For 97% to commit, every container must be able to take 125 a second.
That is a link every 8 ms, and every 5.5 ms while a region has the turn, since a third of the time passes between turns. A link goes from the hub through a gateway to its caller and back.
On those machines a link took 20 to 120 ms, and a caller that thinks for 6 ms would miss the aim on any machines. [So no shorter hop could reach it](chains.md#a-chain-holds-its-own-place).

A link needs only its predecessor's *new* value, and a container's new slot does not depend on its old one. So the links need not be made one after another.

## The options

| | |
|---|---|
| Conditions, with a `from` pointer to the old slot. | They commit 100%, and remain the advice where they fit. But they run no caller's code on the old value, so they are another workload. |
| Hand a value on at the gateway, or skip a round. | By the arithmetic above it cannot be enough. Not built. |
| A call by which a function declares its new value before it reads. | Every program would change. And 7% of the benchmark's callers find their slot taken, so they would declare a value that they then do not write. Not built. |
| Learn the value from a first transaction, which is declined. | It needs nothing of libraries. But it doubles the attempts, takes a round trip between regions, and nothing ties the second read to it. Not built. |
| **The library runs the function once on the snapshot, and announces what that set.** | Chosen. The function and the certifier are unchanged. It costs a hot transaction one more read and one more run. |

The sequencer's leader gives each waiting reader another's announced value at once, and holds the links that come back. When the region's turn begins, only the first link is still to be made. The rest follow it into one block.
Holding a proposal is a delay such as the network may cause, and a link is still validated by value, so no verdict can depend on any of this.

**The new roofline.** A turn is one trip to a caller and one verdict, however many links it has. A hot transaction takes two reads, waits for up to three turns, and then takes its own.
So nearly all commit within a second while a turn takes under about 200 ms, and no such design does where a cold transaction alone takes 320.

## What it gains

Each cell is simulated runs of 6 s of `hot.toml`'s storm: the share within a second, and in brackets the share after the first two seconds, in which the containers are found to be hot.
Stalling machines are 33 that lose about a seventh of their time. The first column is from [the last page](chains.md#a-chain-holds-its-own-place), the next two are of one seed, and the last is of three.
**The aim is met on stalling machines, and missed on worse ones.** On the two worst, west had as little as a fifth of the busiest containers' commits.

| | serial | lines, newest first | and the next three changes below | as built |
|---|---|---|---|---|
| quiet | 99.2% | 99.5% (100) | 100% (100) | 99.8 to 99.9% (99.9) |
| stalling | 87.6% | 93.5% (96.5) | 97.6% (99.5) | **97.6 to 99.0%** (98.4 to 99.8) |
| stalling, callers think for 5 ms, and the hot set moves every 3 s | 82.6% | 88.4% | 95.0% | 94.5 to 96.4% |
| stalling, and a quarter of the workers are 70 ms late | 78.4% | 83.6% (85.1) | 90.0% (93.6) | 89.9 to 91.9% (92.5 to 93.8) |
| twice the stalls | | | 88.8% (90.6) | 87.0 to 92.3% (90.2 to 95.1) |
| [the noisy fleet](noisy-fleet.md), where a cold transaction takes 320 ms | 65.3% | 66.2% | 69.4% | 69.6 to 73.5% |
| quiet, and callers think for 50 ms | 77.8% | 94.2% (96.6) | 96.1% (99.6) | 96.2 to 97.2% (99.4 to 99.9) |

Nearly every loss that was traced had one cause. A pipelined caller left its chain and took a whole turn by itself. A queue of those made the chain's readers wait too long, and then they left it too.

| change | what it gained by itself |
|---|---|
| A caller who is rejected before its field is known to be hot reads again, and does not retry from the rejection. | Not measured alone. In a trace, ten of the eighteen single turns that began a storm were one region's, from that moment. |
| Libraries pipeline six runs, and not three. | Not measured alone. |
| A reader with little time left goes to the end of the line, and not to its head. | 90 → 95% after two seconds, as the mean of three seeds with twice the stalls and three with late workers. |
| When a caller vanishes, only its successor is declined, and the rest wait for that one to read again. | While one caller in twenty vanishes, 1.37 and 1.40 → 1.30 and 1.28 attempts for each commit. |
| A missing link is awaited for three times as long as links have lately taken, and not always for 200 ms. | In the same storm, 96.1 to 96.7% → 99.4 to 99.6%, and 1.30 → 1.22 attempts. |
| A caller who is handed no values assumes the snapshot's. | With twice the stalls and five seconds of patience, 81.5 and 91.5% → 95.4 and 93.0%. An independent test had seen 24 looping callers stay at 19 commits a second on real processes for the lack of it. |

## On processes

Each row is one run of `hot.toml --scale 0.01 --data-scale 0.005 --duration 15 --pipelined`, with nine nodes, in a development build. None was compared with the old build under the same conditions.

| | within 1 s | attempts | the busiest, a second | east's cold p50; p99, ms |
|---|---|---|---|---|
| eight quiet cores, with disks in memory | 99.9% | 1.19 | 186 | 52; 62 |
| the first form, on a shared disk that stalled | 93.0% | 1.42 | 148 | 62; 383 |
| with noise added, on cores that other work had filled | 41.7% | 1.98 | 6 | 542; never |
| serial chains, in a release build, with that noise on quiet cores | 80.7% | 1.26 | 22 | 143; 283 |

The noise was `lost_share = [0.1, 0.2]`, with no slow nodes. The last row's twin in the new build was twice stopped by a time limit, so **the gain under noise is shown only in the simulator.**
The build of the first and third rows also had [acks in portions](acks-in-portions.md).

## What gained nothing

Each figure is the mean of six runs as above, after their first two seconds. With all of these together it was 94.9%, and like runs differ by two points. [A patch](rehearsals.patch) has the code, with its switches.

| | |
|---|---|
| A chain's turn times out by the measured wait for verdicts. | 94.7% without. A fixed 600 ms gained up to five points on one seed, and then nothing on two others. |
| An overdue reader is refused. | 95.6% without. |
| A chain's place outlasts its bidder's timeout. | 94.6% without. |
| A lone reader who has announced is awaited for 80 ms, and not 30. | 94.2% without. |
| A turn goes on for 30 ms for readers who could go in the next. | 95.1% with none, which is as built, and 92.8% with 150 ms. |
| A turn's last link keeps its chain a place, in place of a bid. | Up to 0.07 fewer attempts, and no more commits. It needs a new kind of claim in the log. |
| A rejected link's caller takes no turn of its own. | Two points when one link in fifty is rejected. By estimate the benchmark rejects under one in two hundred. |

**A wrong guess.** The first design put the oldest reader at the head of the line. When its time ran out, all behind it would have failed.

**What it costs.** A caller whose time runs out while its link is held is told `unknown`, where a waiting reader was `refused`. A link is let go with a quarter of its time left, which is too little on a slow cluster.
A link that is rejected still fails all behind it: with one in fifty rejected, stalling machines committed 96% after the first two seconds. Counters gain nothing, and pay for the rehearsal.
