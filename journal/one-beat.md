# One beat, and fewer packets for the same work

**The problem.** The same load took 9 cores on three nodes a region and 19 on eleven, where an update's ack took over 130 ms at p99.
A packet costs about 20 µs of kernel and a wake-up as much again, so we counted those. The census now adds up a whole cluster:
`cargo run --release -p meridian-sim --example census -- --nodes 11 --scale 0.1 --charge 0.1 --round-trip-us 200` (that example is last in 985303b).

| thousands of packets a second, 11 nodes | a tenth of peak: before | after | whole peak: before | after | idle: before | after |
|---|---|---|---|---|---|---|
| queries and answers | 36 | 29 | 280 | 183 | | |
| writes and acks | 23 | 21 | 31 | 30 | | |
| batches, and followers' acks | 23 | 28 | 33 | 30 | 2.7 | |
| blocks and folds | 20 | 21 | 19 | 20 | 0.3 | |
| reports | 15 | 8 | 17 | 11 | 0.5 | |
| shares, and news to gateways | 17 | 13 | 17 | 18 | 0.5 | |
| screens | 4 | 0 | 7 | 0 | | |
| **all**, with proposals and heartbeats | **148** | **130** | **422** | **311** | **10.6** | **7.7** |
| east's write p99, ms | 120 | 109 | 129 | 123 | | |

The whole peak is at `--charge 0.3` and 2.5 ms within a region. On three nodes, a tenth of peak went from 51 to 47.

## What changed

- **Plain writes move on one [beat](../crates/protocol/src/timing.rs)** of 10 ms, whose phase every node takes from its wall clock. Gateways send on it, and
  stripes make their batches 3 ms later, so a write waits once and not twice. With clocks that do not agree at all, east's write p99 was 114.
- **News that nobody waits for takes the next packet.** A stripe's followers learn of a commit from the next batch, hubs hear of foreign batches on
  every other beat, and the archive is fed ten times a second unless a query waits. With regions under 30 ms apart, batches wait for none of this.
- **A machine's stripe replicas take their shares from one hub,** as far as that leaves each replica of a stripe a different one.
- **A gateway keeps to one copy of each shard:** its own machine's, and every second machine's. It has three to ask where it had seven.
  The price is that a copy which stalls holds all the first tries of half the gateways, and not half of everybody's.
- **Only a leader's report releases a batch at once.** A follower's sometimes came first, without the keys. The block then went without them, and
  for the next 100 ms every read of that stripe was put to the screens. We found it because the census showed questions in a load with no conflicts.
- **A fold's writes are decoded once for all the shards that a replica feeds.** Doing it for each was a quarter of the stripe's thread, at 0.3 of peak on three nodes.
  All nine replicas still unpack every batch, since a judge may ask any of their screens; and every store needs every write of its shard.

## Each heuristic, against its own absence

In the census. "Light" is 330 writes and 54 transactions a second on three nodes a region.

| | with | without | |
|---|---|---|---|
| paces of appends and batches | 130,000 packets; write p99 109 | on a beat of 1 ms, so that batches go as they come: 306,000; 99 | now the beat |
| a longer wait for sparse batches | light: 11,300 packets | 13,200 | kept, as a second beat |
| quiet paces of blocks and folds | light: 13,200 packets; write p99 133 | 18,800; 116 | kept |
| pace of proposals | peak: 3,900 packets at the sequencer's leader | 6,100 | kept |
| folds spaced by their peers | 1,005 nodes: 838,000 packets; cold p99 81 | 941,000; 78 | kept |
| express gateways | 1,005 nodes: cold p99 81 | 110 | kept |
| paces of ordinary gateways' verdicts, and of news | 1,005 nodes: cold p99 81 | 79 and 83 | deleted; news goes on the beat |
| wards | | not measured apart | deleted: the hubs take a beat each |

b64fb08 has neither the sparse wait nor the pace of proposals. We had judged the second by the waits alone, and not looked at the first.

## On real processes

`peak.toml --scale 0.1`, 10 s, with a fifth or a third of the usual data, on one 32-thread machine. **Its host took about a core in most runs, and up to four, so the waits prove little.**
West's p99 is left out: with so little data, it seems to have fallen among the transactions that were tried twice. 964b096 has other work in it too, on threads and sockets.

| nodes | | cores | east's cold p50 | p99 | updates' p99 | gets' | searches' |
|---|---|---|---|---|---|---|---|
| 11 | cb9ded7 | 19.0; 19.6; 19.2 | 57; 61; 53 | 89; 115; 63 | 136; 180; 128 | 8; 15; 7 | 11; 25; 12 |
| 11 | the beat, shares and copies alone | 18.4; 17.9 | 59; 65 | 79; 97 | 138; 158 | 11; 15 | 14; 22 |
| 11 | 964b096 | 17.9; 17.4 | 57; 62 | 70; 84 | 128; 139 | 8; 12 | 15; 14 |
| 3 | cb9ded7 | 9.2; 9.0 | 51; 51 | 59; 55 | 113; 110 | 5; 5 | 7; 6 |
| 3 | 964b096 | 8.9 | 51 | 60 | 116 | 5 | 7 |

A fourth run of cb9ded7 on eleven nodes lost so much to the host that we leave it out. Eleven nodes still take twice the cores of three.
**We expected more.** Packets fell by an eighth, but wake-ups did not: a busy thread is woken once a round, however little there is for it. Batches are now 10 ms
apart and were 14, so stripes sync half as often again. On one machine the beat also makes every node sync at once, and we have not shown that the tail does not pay for that.

One run each, not kept then ([the first is now](a-longer-beat.md), and writes pay 10 ms for it): a beat of 20 ms took 15.5 cores, and so did four stripes in place of eight, but both lost much to the host (the census gives the first 107,000 packets, and a write p99
of 116). Folds 5 ms apart and blocks 4 took 16.4, for about 3 ms of the cold median. Batches 5 ms after the beat, and small batches without Huffman codes, gave nothing that we could see.

## Not built

- **Shares on the beat, hurried on demand.** A screen cannot answer until it has the shares of all that its judge has ruled on. So the hurry would be a round trip on a verdict's path.
- **Quiet groups.** The idle demo takes 0.24 of a core, about as before, nearly all for heartbeats. One packet each way between each two nodes, ten times a second, would still be
  over half as many as now. To reach 0.05 they must slow down, and over a dozen timeouts with them, in groups, links, followers, leases and gateways. Each would then need a grace on waking, and
  the first failure after a lull would take over half a second.
- **Fewer stripes than workers.** A stripe's rounds cost the same however little it carries. With three stripes on eight workers, the census gives 98,000 packets and over two fifths fewer turns, for the same waits.
  That is for the planner, and it is the next thing to try.
