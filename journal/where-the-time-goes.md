# Where the time goes at the whole peak

## The question
The whole peak needs over a hundred cores, so one machine of 32 cannot run it. Two things are left that only separate machines can show.

1. On 81 noisy machines, 392a65a0 refused a tenth of the updates with cores to spare. The simulator says that deleting the sum of queues ends that, and the census says that
   [placing stores beside their stripes](planner-stride.md) saves 60% of the bytes. Do real machines agree?
2. With those two gone, where does a transaction's time go, and how far is it from the least that the hardware allows? That decides what to make faster next.

The smallest cluster that answers both is the one that `init --size` advises for the peak over 21 million shipments: 75 machines of four cores.
It has more than 16 workers in a region, so the stride applies. Hosts differ from day to day, so both builds run on the same machines, one after the other.

## The runs
Each build ran `peak.toml --data-scale 0.05 --duration 90 --pipelined` once, with TLS and tokens, and a load generator on each of the 66 workers. The new build, d3825f93, ran first.
It had the stride and the rules for [a noisy fleet](noisy-fleet.md), but not the later pacing of a backlog, which a run with no cut does not use.
Every ack and verdict was checked, and the reads of one entity in 64. The network is a tunnel that costs processor time for each packet, and the hosts were crowded.
Triples are east / central / west, in ms.

| | 392a65a0 | d3825f93 | the limit |
|---|---|---|---|
| breaches; answers checked | 0; 24.3 million | 0; 26.3 million | |
| updates acked | 90.2% | **98.5%** | the aim is 99.9% |
| calls refused | 2,346,000 | 264,000 | |
| cold transactions' p50 | 382 / 201 / 266 | 151 / 127 / 210 | 40 / 40 / 80 |
| their p99 | over 1% failed / 3,643 / 2,826 | 1,538 / 527 / 1,190 | the same |
| their p99 in the median second | over 1% failed / 723 / 795 | 1,380 / 456 / 915 | the same |
| hot transactions committed within a second | 58% | 63% | the aim is 97% |
| MB a second between nodes | 1,854 | **828** | the census gives about 680 |
| thousand frames a second | 450 | 430 | |
| nodes' cores; cores that the hosts stole | 96.9; 39.3 | 97.2; 39.2 | about 25 |

The limit on waits is one round trip to the nearest other region, which any commit that survives a region's loss needs. The limit on cores is an earlier review's estimate from profiles, and was not measured here. Most of it is 16 cores for the stores' cache misses and compression, and 5 for the kernel's 12 µs a call.
These are single runs. The old build's refusals came mostly in its first 40 s, after which it acked about 99%, so a longer run would have narrowed the gap in updates. The new build acked at least 95% in every ten seconds.

## One transaction, phase by phase
These are the new build's hops, as its nodes measured them. Central led the merger. A verdict includes the hops below it, some of which overlap.

| phase | typical | slowest 1% | with no queue it would be |
|---|---|---|---|
| reading | 17 / 14 / 24 | 260 / 133 / 211 | a local round trip, about 2 |
| the verdict, in all | 107 / 97 / 148 | 381 / 204 / 534 | 40 / 40 / 80 |
| sealing a block | 1.5 / 1.4 / 1.4 | 9 / 15 / 4 | as measured |
| its regional quorum | 4.6 / 5.9 / 3.1 | 35 / 32 / 16 | a local round trip and a sync |
| proposing a fold | 3.2 | 11 | as measured |
| the gate, which waits for batches | 3.5 / 0 / 8.8 | 157 / 10 / 247 | 0 |
| the vote | 7.6 / 56 / 5.1 | 45 / 127 / 27 | 40 at the leader |
| asking a screen, when one is asked | 8 / 5 / 10 | over 10,000 / 308 / 289 | a local round trip |

The figure for east's screens is the histogram's last bucket, in both builds, and has not been explained.

## The machines
The load is steady, so no machine finishes before another. This table ranks the 66 workers of the new build's run instead.

| | the median worker | the 90th percentile | the worst |
|---|---|---|---|
| a transaction's mean time at its gateway, ms | 117 | 178 | 370 |
| share of its four cores that was busy or stolen | 79% | 92% | 96% |
| cores stolen by its host | 0.26 | 1.17 | 2.48 |
| share of the time that its gateway's thread ran | 34% | 37% | 41% |
| share of the time that this thread was ready, and had no core | 51% | 61% | 68% |

Of all 300 cores, this is where the time went.

| | cores | share |
|---|---|---|
| computing, in nodes: gateways and their connections 45, key-value stores 17, stripes 15, other stores 10, hubs 6, logs 3 | 97 | 32% |
| computing, in the load generators | 32 | 11% |
| sending: the rest of the busy time, which is mostly the tunnel's packets | 65 | 22% |
| idle while waiting for a disk | 2 | 1% |
| stolen by the hosts | 39 | 13% |
| idle otherwise | 65 | 22% |

## Why the last were last
**They were slower machines, and had no more work.** The worst gateway's host stole 2.5 of its four cores, and the next worst's stole 1.8. A generator on such a machine ran seconds late, which counts in the waits:
a hundredth of all operations began over 4.4 s late, against 0.7 s in the old build's run. So the p99 of updates and gets here measures the generators as much as the cluster. Each generator also keeps to its own gateway, and nothing yet sends a slow machine's callers elsewhere.

Leaders changed 24 times in the first 90 s, and 20 of those were handovers by a leader whose machine was stalling. Two were for a shorter round trip, and two met a higher term.

## What to do next
The typical wait is three times the limit, and the cores are four times theirs.

1. **The machines are busy, so each needs less to do.** A gateway's thread waits for a core for longer than it runs. Saving 55% of the bytes saved no cores, since the cost is in frames and wake-ups, and those hardly fell. Cells, one cadence and fewer threads go at that.
2. **The tail belongs to a few machines, so their work must move.** Callers should leave a gateway that is much slower than its peers.
3. **Generators belong on machines of their own,** or the tail cannot be measured.
