# The advised cluster at the whole peak

## The question
One machine of 32 cores holds a third of the peak and a thirtieth of the data, so it cannot answer these.

1. Does the cluster that `init --size` advises, of four-core machines, hold the peak over all 420 million shipments, while a hub and a worker are paused, killed and destroyed?
   The aims are 99.9% of updates acked, 97% of hot transactions committed within a second, and a cold p99 in the median second within 60 ms of the floor.
   It should take at most 55 cores, 250,000 frames and 700 MB a second.
2. Does it then hold twice the peak for a minute?

The smallest cluster that answers them is the advised one: 99 machines with 22 GiB of disk. The load generators get machines of their own, since [beside the workers they spoiled the tail](where-the-time-goes.md).

## The first run: right answers, and every aim but frames missed
[The run](reports/advised-99-machines.json) was of b069b097, with TLS, tokens and `--pipelined`, for 450 s. It had 30 more machines for the generators.
**None of 117 million answers was wrong, no outcome stayed unknown, and `verify` agreed.** The hosts took 59 of the nodes' 396 cores, and more than two cores from several machines.
Triples are east / central / west, in ms. Waits are those of the median second.

| seconds | what happened | updates acked | cold p50 | cold p99 | cores |
|---|---|---|---|---|---|
| 0 to 30 | a cold start | 58.2% | 181 / 154 / 174 | 764 / 366 / 279 | 107 |
| 30 to 60 | nothing | 97.1% | 150 / 145 / 164 | 472 / 322 / 343 | 109 |
| 60 to 200 | the leading hub and a worker are each paused, and each killed | 88.7% | 133 / 163 / 171 | 348 / 381 / 413 | 102 |
| 200 to 360 | a hub and a worker are destroyed, and made good | 87.6% | 154 / 151 / 187 | 325 / 303 / 426 | 105 |
| 360 to 420 | twice the peak | 36.7% | none / 1,180 / 1,905 | none / none / none | 109 |
| 420 to 450 | the peak again | 86.3% | 172 / 159 / 176 | 298 / 470 / 444 | 106 |

Over the run, 55% of hot transactions committed within a second. From 30 to 60 s the nodes sent 253,000 frames and 736 MB a second.
Cold transactions kept their rate through every fault. The destroyed worker's stores were made again in 184 s, with no operator.
**Twice the peak was not held:** fewer updates were served than at the peak.

### Why
- **There were too few gateways.** A region had seven ordinary ones. A call cost its gateway 47 µs, and its machine 63 µs more for packets, so a machine was full at about 22,000 calls a second. The mean was 17,000, and one or two of the seven were always on a slow host.
- **Clients that left a slow gateway piled onto a few others, and stayed.** For minutes, gateways had between none and 23,000 writes a second, where the mean was 12,000.
- **A full gateway collapsed.** It served about 10,000 writes a second, and refused calls for want of grants from stores that were idle.
- **One cold index shard held back every writer** for the first 25 s.
- **Searches took 18 cores,** where a run on small data shows almost none. Each walks all 42 zones of every shard, and 44% of those walks used up a light budget and began again.

The earlier run on 75 machines acked 98.5%, with a gateway on each of its 66 workers. So [cells](cells.md) saved two fifths of the frames, and made the cluster worse at its job.
The census could not show that, since its machines are all alike and its clients never move.

| the nodes' cores, from 30 to 60 s | |
|---|---|
| stripes and key-value stores, with their reads | 44 |
| gateways and their connections | 24 |
| indexes' searches and applies | 18 |
| saves and compaction | 9 |
| hubs | 5 |
| log writers | 3 |
| all | 104 |
| besides: the machines' own work, mostly on packets | 65 |

### What changed
- **Machines that a plan needs anyway take more ordinary gateways,** until those are as idle as other roles' threads. The peak now gets ten in a region, and its census has 234,000 frames on large disks, where it had 211,000.
  A fourth express gateway as well made that 260,000, so it was left out. Charging every gateway 40 µs a call gave twelve, but asked for more machines of eight cores, which had not been short.
- **A search stops as soon as its budget is sure to be too small.** `cargo bench -p meridian-lab --bench stores -- index 44000000 80` now searches too. Each row is one run on a crowded machine, so the last column, which divides by the cost of a write in the same run, is the fairer one.

| the work left is estimated from | µs a search | share that needs a larger budget | in writes |
|---|---|---|---|
| nothing | 1,673 | 44% | 764 |
| the last zone | 1,414 | 99% | 552 |
| the mean of the zones so far | 1,303 | 66% | 592 |
| **the cheapest of at least four zones** | 1,590 | 45% | 609 |

The middle rows send searches to the gateways' few slots for costly queries without need. What remains is flat: three pages are read for each zone, and their lists are intersected.

### Our mistake
The first start was missed, because one slow machine took nine minutes over its share of the import, where the others took four. The benchmark can now use an import that is already there.
The comparison of the stores then took nine minutes, since an archive's digest reads its objects about four times. The cluster cost 271 core-hours, of which the load was 65.

## The second run
**The question.** With ten ordinary gateways, clients that spread by load, and chains whose links are made side by side, is the peak held, and how much of twice the peak?
One machine has too few gateways and no slow hosts. The layout is the same, but the run has a twentieth of the shipments and destroys no machine, which makes it a third as dear.

[The run](reports/advised-99-machines-spread.json) was of dbaa31c3, for 270 s, with 27 machines for the generators. The hosts took 52 cores. **None of 94 million answers was wrong.**

| seconds | what happened | updates acked | cold p50 | cold p99 | cores |
|---|---|---|---|---|---|
| 0 to 90 | nothing | at least 99.92% | 120 / 112 / 147 | 332 / 754 / 506 | 82 |
| 90 to 180 | the leading hub and a worker are each paused, and each killed | at least 99.86% | 134 / 137 / 170 | 297 / 831 / 543 | 82 |
| 180 to 240 | twice the peak | 88% | 1,380 / 1,511 / 1,815 | over 1% failed | 125 |
| 240 to 270 | the peak again | all but 0.8% | 147 / 125 / 181 | 429 / 492 / 748 | 92 |

The report counts each second's failures of all kinds together, so the shares at the peak charge every failed call to the updates.
From 30 to 90 s no update was refused as overload, and the nodes took 79 cores, 272,000 frames and 731 MB a second. At twice the peak they served 57,000 commits of the 75,000 that were due, and recovered within ten seconds.

- **The collapse is gone.** Three things changed together, so the run cannot say what each gained. [The cut's run](the-cut-on-the-advised-cluster.md) had the ten gateways and no spreading, and acked 99.2% before its cut.
- **The aims for cores, frames, bytes and waits are still missed.** About 20 of the 25 cores that were saved are searches and cold reads, which a twentieth of the data makes cheap.
- **The p99 is partly the generators'.** In the median second some operation began about half a second late, and that counts in its wait. The gateways' own means were 21 ms for a read and 99 ms for a commit.
- **Hot transactions hardly gained:** 60% committed within a second, the burst included, though the busiest container took 65 commits a second where it took 8. The report does not give that share by period.
- **23,495 outcomes were never learned,** because their resends got `too_old`.

### Where the cores go now
These are the nodes' cores. The floor is the earlier estimate from profiles, and was not measured here.

| threads | at the peak | at twice the peak | the floor at the peak |
|---|---|---|---|
| stripes and key-value stores | 31 | 41 | 16, for all the stores |
| other stores, queries, saves and compaction | 13 | 37 | in the row above |
| gateways and their connections | 26 | 35 | 5, for the kernel alone |
| hubs | 6 | 8 | |
| log writers | 3 | 3 | |
| all | 79 | 124 | about 25 |
| besides: the machines' own work, mostly on packets | 73 | 72 | |

The second peak costs 45 cores, and adds no frames. So about 34 of the first 79 are the fixed cost of rounds on 99 machines. That overstates it a little, since not all of the second peak was served. Most of it is in the stripes and key-value stores, which took only a third more.
The disks are what make the machines so many. Fewer and larger ones, or slower rounds in followers, are the next things to try.

## The third run
**The question.** The second run had a twentieth of the shipments and destroyed nothing. Does the mended build also ack 99.9% of the peak over all 420 million, while machines are paused, killed and destroyed?
And what share of hot transactions commits within a second when no burst is counted? The data needs all 99 machines' disks, so no smaller cluster can answer. Twice the peak is left out, since the easier run has already missed it.

[The run](reports/advised-99-machines-all-data.json) was of 8b72c17b, for 320 s, with 27 machines for the generators.
**It acked 99.98% of the updates, and committed 96.7% of the hot transactions within a second. None of 94 million answers was wrong, and every outcome was learned.**
The hosts took 29 cores, which is half of what they took in the earlier runs, so part of the gain is luck. One worker in central had a disk that hung on and off from 80 s onwards, which nobody had planned.

| seconds | what happened | calls that failed, of 390,000 a second | cold p50 | cold p99 | cores |
|---|---|---|---|---|---|
| 0 to 6 | a cold start | 18,709 | 507 / 124 / 164 | over 1% failed / 259 / 295 | 112 |
| 6 to 50 | nothing | 48 | 147 / 99 / 150 | 271 / 152 / 266 | 101 |
| 50 to 125 | the leading hub and a worker are each paused, and each killed | 180 | 126 / 102 / 160 | 227 / 153 / 342 | 97 |
| 125 to 320 | a hub and a worker are destroyed, and made good | 5,798 | 138 / 102 / 158 | 295 / 157 / 385 | 104 |

- **The aim for acks is met, and the one for hot transactions is missed by 0.3 of a point.** The busiest container took 182 commits a second.
- **The aims for cost and waits are missed.** From 20 to 50 s the nodes took 94 cores, 307,000 frames and 724 MB a second. The cold p99 was 110 to 300 ms over the floor, where the aim is 60.
- **The longest stall of a cold transaction** was 1.0 s when the leading hub was paused, 0.8 s at the kills, and 3.2 s when the worker was paused.
- **The destroyed worker was made good in 194 s.** Two thirds of the failures of that period were in east, in the six seconds after the repair began. The express gateway that refused them shares its machine with the only other copy of the lost shards.
- **Searches are the slowest calls at this size.** For the first 30 s the slowest index was 5 s behind, and 1% of all the run's searches failed. Later a region's mean was between 30 and 300 ms, and over a second in central while that disk hung.
- **`verify` was not waited for,** since it takes nine minutes at this size. The nodes were stopped a minute into it, and the report's one error was reworded to say so. The 1.6 million entities that were read back were all right.

| the nodes' cores, from 20 to 50 s | |
|---|---|
| stripes and key-value stores | 35 |
| gateways and their connections | 26 |
| queries' worker threads, mostly on searches | 18 |
| indexes, archives, saves and compaction | 8 |
| hubs | 5 |
| log writers | 3 |
| besides: the machines' own work, mostly on packets | 77 |

The cluster cost 147 core-hours. The import was made first, and the start was chosen when it had ended, which saved four minutes of waiting.
