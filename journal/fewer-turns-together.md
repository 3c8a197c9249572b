# What the changes for fewer turns gained together

The aim was 0.6 of the cores of 392a65a0, at the same wait. **It is missed: the new build takes 0.95 of them at 0.3 of the peak, 0.82 on twelve nodes at 0.2, and 0.79 at 0.1.**
The changes are [cells](cells.md), [threads by load and the table of sessions](threads-by-load.md), one cadence, the head start, and gets that wait for each other.

## Method
Release builds ran alternately, three times each, on a quiet machine of 32 cores that the nodes shared with the load generator. The workload was `peak.toml --data-scale 0.005`, with no TLS.
The runs at 0.3 and 0.2 took 20 s and were of 6efba7d2. The others took 15 s and were of ad5bd9ab. Every ack and verdict was checked, with no breach. Each cell gives the range of the three runs, and waits are in ms.

| | build | cores | east's cold p50 | east's cold p99 | west's cold p99 | west's updates' p99 | gets' p99 |
|---|---|---|---|---|---|---|---|
| 0.1 | old | 10.4 to 10.9 | 50 to 51 | 56 to 60 | 96 to 100 | 198 to 200 | 8.8 to 9.1 |
| | new | 8.1 to 8.4 | 52 to 53 | 59 to 62 | 100 to 108 | 160 to 165 | 7.4 to 7.6 |
| 0.2, `--nodes 12 --pipelined` | old | 17.0 to 17.6 | 54 to 55 | 64 to 960 | 106 to 977 | 210 to 1,252 | 16 to 23 |
| | new | 14.3 to 14.5 | 55 to 56 | 69 to 74 | 114 to 128 | 168 to 170 | 11 |
| 0.3 | old | 18.1 | 61 to 67 | 166 to 363 | 205 to 377 | 277 to 443 | 96 to 176 |
| | new | 17.1 to 17.3 | 62 to 64 | 116 to 119 | 197 to 204 | 185 to 240 | 23 to 38 |
| 0.3, every update with `as_of` | new | 17.4 to 17.5 | 65 to 70 | 128 to 175 | 205 to 234 | 205 to 277 | 39 to 76 |
| 0.45 | new | 18.5 to 18.7 | 380 to 774 | 901 or more | 1,002 or more | 867 or more | 520 or more |

The old build's 960 was one stall at the end of one run. Its other two runs had 64 and 72, so transactions on twelve nodes now wait a few ms longer.
**One machine does not hold 0.45.** It acked 99% of the updates, with four or five cores idle, so probably some thread is full. [That guess was wrong,](rounds-by-load.md) and west's p99 at 0.3 came from the small data set.
With `hot.toml --scale 0.05 --pipelined`, 99.5 to 99.6% of the hot transactions committed within a second, against 99.8%.

## Where the cores go
These are the middle runs. The last column is the floor of about 25 cores for the whole peak, scaled to each load. It is an earlier estimate from profiles, and leaves out the fixed cost of rounds.

| threads | 0.3, old | 0.3, new | 0.2 on twelve nodes, old | new | the floor at 0.3; at 0.2 |
|---|---|---|---|---|---|
| gateways and their connections | 6.9 | 6.4 | 5.7 | 4.7 | 1.5; 1.0, for the kernel alone |
| stripes and key-value stores | 4.5 | 4.5 | 4.8 | 3.9 | 4.8; 3.2, for all the stores |
| other stores and their queries | 2.4 | 2.5 | about 1.7 | 1.7 | in the row above |
| hubs | 2.8 | 2.5 | 3.7 | 2.8 | |
| log writers | 1.4 | 1.2 | 1.6 | 1.4 | |
| all | 18.1 | 17.2 | 17.5 | 14.4 | 7.5; 5.0 |

An earlier comparison had cells, the threads and the table, but no cadence. It took 0.95 of the cores at 0.3, and 0.91 on twelve nodes. So most of the gain on twelve nodes came with the cadence and the later rule for splitting threads.

## The wrong guess
The prototypes were measured at 0.02 to 0.12 of the peak, where the fixed cost of rounds is most of the cores. At 0.3 it is not: tripling the load from 0.1 adds nine cores.
A profile at 0.2 has 60% of its samples in our own code and 34% in the kernel, and no function of ours has much over 1% on any thread. A call costs its gateway about 46 µs, of which one read and one write of its socket are 30%.
So fewer turns can do little more on one machine. What is left is work for each call and each write: allocation, copying, and decoding a write on nine replicas.
The census says that a large cluster gains more, since [its frames nearly halve](cells.md). Only separate machines can confirm that.
