# A longer beat, and one thread for a light worker

**The problem.** At a tenth of peak, eleven nodes a region took twice the cores of three. They sent 131,000 frames a second, and their stripes synced
7,200 times. Over a third of the frames were plain writes' rounds, which no transaction waits for: every gateway to every stripe, and a dozen for each batch.

## What changed

- **Past four workers, the [beat](../crates/protocol/src/intervals.rs) is 20 ms.** Plain writes pay for it: in the census their p99 went from 108 to 117 ms, and its test's bound is 10 ms looser.
- **A batch from abroad waits for the region's own next one,** and shares its sync and its packets to the followers. That took the packets of batches from 10,900 to 7,800.
  Hubs now hear of it on every 10 ms, not every 20, so the news is no later than before.
- **A local cluster's worker keeps to one thread** while its work is under a quarter of a core. A hub that runs alone has its own seat, on one core too.

Single runs of 8 s of `peak.toml --scale 0.1 --data-scale 0.01 --nodes 11`, on two machines of 32 threads. Waits are east's, in ms.
The host kept the machines waiting, by the cores in the last column, averaged over up to three neighbouring runs. From one up, the waits say little and the cores read high.

| | cores | frames a second | cold p50 | cold p99 | updates' p99 | withheld |
|---|---|---|---|---|---|---|
| 271a51e | 19.2 | 131,000 | 55 | 69 | 128 | 1.0 |
| the beat, and batches that wait | 15.7 | 100,000 | 62 | 97 | 170 | 1.0 |
| and six stripes | 15.4 | 100,000 | 53 | 63 | 127 | 1.2 |
| six stripes, and rounds of 2 ms for the stores | 15.3 | 97,000 | 57 | 70 | 140 | 1.1 |
| the same, and of 1 ms for gateways | 14.1 | 88,000 | 65 | 93 | 167 | 2.7 |
| six stripes, one thread a node | 13.6 | 81,000 | 66 | 97 | 168 | 1.2 |
| the same, and rounds of 1 ms, for hubs too | 12.3 | 86,000 | 58 | 66 | 131 | 1.1 |
| *the second machine:* 134471a | 17.6 | 129,000 | 56 | 81 | 140 | 0.6 |
| the beat, with three threads a worker | 17.0 | 104,000 | 58 | 82 | 152 | 1.7 |
| and six stripes | 15.7 | 91,000 | 65 | 96 | 171 | 1.7 |
| **eight stripes, one thread a worker** | **14.3** | 104,000 | **52** | **58** | 125 | 0.2 |
| the same, with a worker's rounds of 1 ms, twice | 15.8; 13.8 | 96,000; 100,000 | 56; 54 | 68; 61 | 138; 127 | 0.3; 0.2 |

We kept the row with the shortest waits, which is also the simplest. The others are in fa0b9de. Six stripes load eight workers unevenly, and a cluster cannot yet be resharded.
Three nodes were not run again; they took 9 cores before. So eleven take about 1.6 times as many, and **the aim of 1.5 is missed.**

**What we got wrong.** The hubs' news to gateways was on the same beat, since we believed that no transaction waits for it. With 20 ms, the test of a worker's
hand-over failed: 134 ms against its 120. The waits were as long with no hand-over at all, and came back with news every 10 ms. It now has a pace of its own.

## Not built: quiet groups

The idle demo still takes about a quarter of a core, against an aim of 0.05. Its nine nodes send 12,500 messages a second in 2,050 frames, and the relays take a quarter of
its time. The profile is flat. One frame for each pair of nodes at each heartbeat would still be 720, with as many messages, so only slower heartbeats can reach the aim.
Slowing an idle role's clock would stretch all its timeouts at once. But it would also shrink every measured round trip, and a node that woke first would take the rest for dead.
