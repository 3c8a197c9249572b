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
| **ac3c8b1** | **168 M; 120 s** | **98.3%** | **407 / 342 / 598** | **150 / 145 / 220** | **76** | |

On c448077, without TLS and with one key-value copy, the last line was 97%, 605 / 431 / 1,090 and 196 / 161 / 265, on 60 cores.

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

## What is left

- **The first ten seconds.** Fresh machines fault in their memory, everything costs half as much again, and nearly all the refusals fall there.
- **The workers are full.** Beside our three cores each has the generator's one, the network's one, and what its host takes. Its threads wait for a core
  as long as they run. Of our 76 cores, gateways take 23, key-value stores and their pool 23, stripes 11, the other stores 10, and hubs 5.
- **A region's verdicts wait for every stripe's foreign batches,** which reach it through one replica each. A verdict could be given before its position is announced for reading.
