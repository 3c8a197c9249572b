# The whole peak on 33 machines

Each region had three 4-core hubs and eight 8-core workers, laid out by `init`, with TLS and tokens on. A load generator ran on each worker
and called that machine's gateway. The hosts took up to two cores of some workers. Every run is listed; none had a breach. The floor is 40 / 40 / 80 ms.

| commit | shipments; length | updates acked | cold p99 | its median second | cores | |
|---|---|---|---|---|---|---|
| df67313 | 17 M; 50 s | 38% | 3,414 / 3,811 / refused | 270 / 354 / 3,711 | 68 | twelve threads for a worker's roles |
| df67313, at 0.6 | 8 M; 50 s | 99.9% | 249 / 196 / 328 | 86 / 80 / 133 | 53 | six threads, as in the next three |
| 0b5e576 | 8 M; 60 s | 99.9% | 796 / 679 / 801 | 166 / 154 / 257 | 67 | [credit](flow-control.md) |
| the same | 4 M; 50 s | 99.7% | 1,227 / 1,362 / 3,383 | 240 / 341 / 488 | 70 | clients hedge later |
| the same | 4 M; 50 s | 100% | 928 / 1,477 / 3,015 | 184 / 218 / 868 | 66 | clients do not hedge |
| 9752d20 | 42 M; 80 s | 99.6% | 565 / 450 / 696 | 144 / 109 / 183 | 69 | busy threads pinned for the last 30 s |
| 9752d20 | 42 M; 60 s | 100% | 405 / 396 / 713 | 137 / 114 / 224 | 65 | one key-value copy; the same machines again |
| ac3c8b1 | 168 M; 120 s | 98.3% | 407 / 342 / 598 | 150 / 145 / 220 | 76 | |
| 134471a | 42 M; 45 s | 99.6% | 667 / 570 / 750 | | 62 | [a prefaulted heap](prefaulted-heap.md); its first two seconds showed [the receive window](receive-window.md) |
| **4b32053** | **168 M; 300 s** | **100%** | **119 / 124 / 195** | **99 / 90 / 129** | **62** | fresh machines |
| **the same** | **168 M; 300 s** | **99.98%** | **125 / 145 / 132** | **98 / 93 / 114** | **62** | the same machines, emptied |
| **the same** | **168 M; 300 s** | **100%** | **141 / 103 / 140** | **109 / 89 / 118** | **62** | and again |

On c448077, without TLS and with one key-value copy, the run of ac3c8b1 was 97%, 605 / 431 / 1,090 and 196 / 161 / 265, on 60 cores.

## What the runs showed

- **What we had added for the tail cost more cores than there were.** A second copy, more threads and clients that [dial a second gateway](hedged-calls.md) had each
  helped on one machine. Together, and with TLS, they made the old admission collapse.
- **A hub's thread** was half to four fifths busy. In two runs west's hubs fell behind at the start, and stayed seconds behind for 20 s. A judge that is behind now
  does less, and that has not been seen since.
- **Stripes kept changing leader,** fifteen times in a minute, since on such hosts some replica is always more punctual. West's wait for batches had a p99 of 200
  to 320 ms, in the same seconds. In the simulator a hand-over costs nothing, so we suspect the new leader's connections abroad, which start slowly. A stripe's leader may now be 30 ms late, and
  not 5. The next run had eight changes in two minutes, and that wait was 10 ms. It is one run.
- **Our mistake:** with under 20 million shipments, 1.6 to 8% of cold transactions conflict at the whole peak. The p99 of those four runs includes a second try.
- Pinning threads to cores changed nothing.

- **The first ten seconds** once set the whole run's p99. We blamed page faults alone, and they were the lesser half: the rest was TCP's receive window.

## The three runs of five minutes

In each, the generators kept up, two or three cold transactions of 11 million went unanswered, and 74 or 75% of hot ones committed within a second. The aim was the
floor + 100 ms over the run, and + 60 in the median second. **The median second met it in two runs. The whole run missed it in all three,** each time in one region, by 15, 5 and 1 ms.
The disks would hold about 250 million shipments with two copies, but not with five minutes of log and archive beside them.

- **A starved worker sets its region's tail.** In the first run's worst 25 seconds, one worker in west lost 3.4 of its 8 cores to its host. Its generator's calls start late whatever we do,
  and they are an eighth of the region's.
- **The index misses its second.** Its p99 lag was 7.4, 1.6 and 4.3 s, and a search's p99 about 570 ms; the other stores were within 270 ms. The lag begins after 150 s in every run. We infer that
  the index then starts to flush its recent changes, which it does inside its applies, and on a starved worker cannot keep up. It has only one copy.
- **62 cores, where the aim was 45.** Key-value stores and their pool take 21, gateways 19, stripes 9, the other stores 6, and hubs 4.5. We tried to halve the first two, and
  gained [6%](store-cpu.md) and [8%](gateway-threads.md): both profiles are flat, and a gateway's is half kernel, at one send and one receive for each call.

**Power loss,** at the whole peak, over 42 million shipments (which half filled the disks that can lose power), in [one run](reports/power-loss-whole-peak.json) with no breach. The longest wait of a cold
transaction that was not rejected was **1,207 ms** when the merger's leader lost power, against an aim of 1,000, and 573 ms for a worker. Seven cold transactions failed in those two windows.

**Three 4-core machines** took all of `small.toml --scale 3 --data-scale 1` for 30 s, on 7.3 cores. Cold p99 was 321 / 451 / 317 ms, but that of updates was 1,064 / 3,830 / 1,154, against an aim of 1,000.

**On one 32-thread machine** (4b32053), scale 0.3 gave 60 / 60 / 100 and 65 / 64 / 106, at 26,400 updates a core. Scale 0.35 gave 266 / 247 / 344 in one run, with the generator 87 ms late, at 29,000
against an aim of 35,000. At 0.1, eleven nodes a region took 15.7 and 14.0 cores, and three took 8.9 and 8.3: 1.7 times, against 1.5. The idle demo takes 0.23 of a core, against 0.05.

**A ten-minute cut** at a quarter of the peak [missed its two minutes](flow-control.md#on-separate-machines-a-rejoin-is-still-slow). At the whole peak these disks cannot keep its log.

## Next

- Flush the index apart from its applies.
- A second key-value copy that holds only `transactional` attributes would save about three cores, and half the disk.
- One key-value thread for each machine would send about 40% fewer small packets.
- A region's verdicts wait for every stripe's batches from the other regions. A verdict could be given before its position is announced for reading.

## The five-minute runs, summed up

**On 33 VMs with 228 cores,** an earlier version ran with no faults. Each region held 168 million shipments: the disks were too small for 420 million.

Three runs of five minutes from a standing start, on 4b32053 ([one](reports/peak-whole-five-minutes-1.json), [two](reports/peak-whole-five-minutes-2.json),
[three](reports/peak-whole-five-minutes-3.json)):

| | median | range |
|---|---|---|
| p50 | 64 / 59 / 98 | 63-66 / 59-61 / 98-103 |
| p99 over the run | 125 / 124 / 140 | 119-141 / 103-145 / 132-195 |
| p99 in the median second | 99 / 90 / 118 | 98-109 / 89-93 / 114-129 |
| updates acked | 100% | 99.98-100% |
| server cores | 62 | 61.7-62.4 |
| p99 until visible: key-value, stream, archive | 48, 197, 236 ms | at most 268 |
| the same for the index, which then flushed inside its applies | 4.3 s | 1.6-7.4 |

The plot is of the second.

![Each second's p99 at the whole peak](../docs/internals/plots/whole-peak.svg)

These are the runs on separate machines. They are of several commits, and each dot is one run.

![Waits against load](../docs/internals/plots/waits.svg)
![Cores against load](../docs/internals/plots/cores.svg)
