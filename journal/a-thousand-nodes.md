# A thousand nodes: wider paces and express gateways, and no relays

**The problem.** On a small machine a message costs about 80 µs to send or to receive, so a core carries 12,500 a
second. We had only ever run nine nodes. So we built a **census** (now `cargo test -p meridian-sim --test census -- --nocapture`):
the real roles under the whole peak, on simulated machines 2.5 ms apart that charge for messages, bytes and syncs, and
for nothing else. Every figure here is from it, over 0.3 s of simulated time, unless it says otherwise. Its transactions
are all cold, and its stores hold no data.

Messages a second, sent and received, at the busiest role of each kind, with nothing charged so that nothing queues:

| | 450 nodes, before | 453, after | 1,005, before | 1,005, after | peers; MB, of 1,005 |
|---|---|---|---|---|---|
| hub | 37,800 | 19,900 | 49,000 | 21,200 | 132; 34 |
| stripe replica | 15,500 | 5,300 | 13,100 | 5,100 | 84; 6 |
| express gateway: all, and besides calls | | 15,200; 1,000 | | 10,300; 700 | 99; 0.2 |
| other gateway: all, and besides calls | 12,700; 3,300 | 9,000; 1,000 | 9,800; 2,800 | 7,200; 1,100 | 141; 0.3 |
| key-value store | 4,400 | 4,200 | 2,100 | 2,000 | 77; 3 |
| *with the charges:* cold p99 over the floor, ms | 49 to 51 | **36 to 37** | 59 to 99 | **37 to 41** | |
| *with the charges:* east's write p99, ms | 97 | 123 | 181 | 151 | |

"Before" is the same code with no paces widened and no gateway express, as at "Count each role's messages, peers and
memory in a large simulated cluster" (97adecf). Memory is after 0.7 s of load, so it shows only that nothing is kept
for each peer. Heartbeats, searches and watches, which we had suspected, never passed 1,600 a second at any role.

**What grew** was every gateway talking to every stripe each 4 ms, and to the hubs at every fold.

**Chosen.**
- [Paces](../crates/protocol/src/intervals.rs) widen with the number of peers, so that a round carries more and the rounds
  a second fall. Three machines to a region keep the paces they had.
- A few **express** gateways take the transactions. Only they hear of every fold, so only they space the folds.
- Stores take their feeds from followers. That took a stripe's busiest replica from 41 to 26 MB/s.

Writes pay for it: at the peak they wait up to 24 ms at the gateway, and again for their batch.

**Not built: relays.** One between the gateways and the hub would add two hops, 2.5 ms, to every transaction, and save
less than the express gateways do. A hub still has some 20 peers in a fold, not 16; it has four cores.

**Other settings,** on an earlier commit whose path was 5 ms longer. East's cold p99, for 10 stripes and 7 express gateways:

| | ms |
|---|---|
| stripes on two cores, folds 3.7 ms apart at least; 5.6; 8.1 | 80; 82; 82 |
| stripes on one core | 87 |
| 18 stripes and 25 express gateways, all on one core | 93 |
| writes paced at 16 ms and not 32 (their own p99 falls from 144 to 111) | 82 |

**What is left.**
- With nothing charged at all, p99 is 27 to 31 ms over the floor. That is hops of 1.25 ms, rounds and paces.
- **A hub's thread is the first serial bottleneck.** Its logic took 16 µs a transaction in the census (on a shared
  machine, with cold caches), which is 0.66 of a core at the peak before any system call. The profile is flat: 43% judging,
  23% decoding blocks, 10% making shares. The last two could go to another thread.
- **A message between nodes is two packets.** Connections carry messages one way, and on loopback we counted 0.93 to 1.0
  bare acknowledgements for each message, at 30 to 400 a second. The 80 µs were measured with requests and replies,
  so the true cost may be up to twice that; the census then gives a p99 of 66 to 81 ms over the floor, and writes fall
  behind. Turning off `TCP_QUICKACK` after each read halved the acknowledgements, but we did not measure what it does to
  waits, and have not kept it. Answering on the connection that asked would remove most of them, and [now does](fewer-packets.md).
- An idle cluster still beats ten times a second. Slowing that means slowing the first failover after a lull.

**On real processes.** The peak's 450 nodes ran on one shared machine, at the lowest priority. They were founded in
under 2 s, `status` took 0.4 s, and an import, a benchmark at scale 0.002 and `verify` found no breach; the waits there
say nothing. Idle, they took 2.4 cores and 3.2 GB between them. No node had over 11 threads or 32 MB. A hub had 202 sockets,
an express gateway 161, and the gateway that had run `verify` 421.
