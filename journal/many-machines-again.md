# The whole peak on 108 machines, again

**The questions.** One 32-core machine carries three tenths of the peak and a thirtieth of the data, so it cannot answer these.

1. Does a returning hub or worker still start a storm at the whole peak, and how busy is each of a hub's threads?
2. With roles counted by load, how many cores does the peak take over all 420 million shipments, and where do they and the waits go?
3. Is a destroyed worker made good within ten minutes, with no failed cold transaction?

One run of `testing/workloads/returns.toml` answers all three. The data needs 30 machines of 22 GiB in each region, and a repair needs spares.
We take 36, as did the run that showed the storm.

## The first try, on 5e3ffbec: no report

The planner gave each region 3 hubs, 15 workers, and 18 machines for indexes and archives. A generator ran on each worker.
One host took 2.4 of a worker's four cores, so its import was three times as slow. We began again, with the six worst hosts given only an index.

**A load machine was taken away during the final reads, and the report went with it.** The others waited for it without end. Now they notice, and each reports its own share.
So no answer was checked, and the following comes from the nodes' own counters.

- **The workers were saturated.** Each had 0.2 to 0.6 of a core idle. On one, the node took 1.5 cores, its generator 0.6, the network's tunnel 1.1 and the host 0.6.
  So 43% of plain writes were refused, and a read's median at the gateway was over 50 ms. Transactions went on, and 17.0 million committed or were declined. Fewer, busier workers leave no room for a generator.
- **No return began a storm.** The merger changed leader six times in eight minutes, twice for a fault. Our script was late, so the hub's pause lasted 5 s and not 30.
- **A hub's ordering thread was still about half busy,** and its certifier a fifth. Two fifths of the first is the kernel's, in sends and wake-ups.
- **The destroyed worker was made good in 340 s,** with no operator. Its stripes had moved within 76 s. Seeding two key-value copies of 4 GB took the rest, the last 90 s of it with no load.

## The second try, on f24af123

It asks the same, with `--pipelined`, and two things more. Do chains commit 88% of hot transactions within a second, where a hand-off crosses real links?
And with `cut.toml`, how long after the heal does west decide transactions again? The cluster is planned for that cut, so it has 33 workers in each region, as when the storm was seen.

### Returns and a repair

[One run](reports/returns-108-machines.json), with TLS and tokens, had **no breach in 141 million answers,** and every update was acked. A generator ran on each worker. The hosts took 21 cores, 1.8 of them from one worker in east.
Machines differ by up to two times, and the earlier run had others. Triples are east / central / west, in ms.

| | 953ad49e | f24af123 | the aim |
|---|---|---|---|
| cold p50 in the median second, before any fault | 84 / 82 / 125 | 71 / 66 / 105 | |
| cold p99, likewise | 139 / 134 / 219 | 157 / 103 / 136 | 100 / 100 / 140 |
| server cores | 121 | 114 | 75 |
| a hub's busiest thread | 70% | 32 to 47%; its certifier 17% | 35% |
| cold transactions that failed | 312,000, after one return | 60 of 18 million, over five faults | none |
| hot ones that committed within 1 s | about 75% | 86.6%; 42 a second on the busiest key | 88% |
| the index's worst lag, before any fault | | 314 ms | 1,000 |

| the longest wait of a cold transaction that was due in that second or the next | at the fault | at the return |
|---|---|---|
| the merger's leader is paused for 30 s | 362 | 1,139 |
| a worker in west is paused for 30 s | 664 | one failed |
| the merger's leader is killed for 10 s | 664 | several failed |
| a worker in west is killed for 10 s | 1,032 | 864 |

- **The storm is gone.** But east had waits of over a second in many seconds with no fault, and the 1,139 and 1,032 are east's. They come with a late generator, so we suspect its starved worker.
- **The 60 failures are not traced.** They fall in 23 seconds: five before any fault, three at the killed hub's return, and ten while the destroyed worker's stores were seeded.
- **The destroyed worker was made good in 157 s,** under the whole load. The first 60 are the wait before a repair.
- **Cores did not fall, because the layout is the old one.** Gateways' threads take 40, key-value threads 23, stripes 17 and the shared runtime 16. With 15 workers, the first try's threads took about 90, without their saves, while refusing two fifths of the writes.

### The cut: the rejoin is slower than before

West was cut off for 607 s, and built a backlog of 50 million entries. The load went on for 320 s after the heal. **West was still catching up 572 s after it,** against an aim of 150.
On 953ad49e it took 328 s, with 85 s of load. These figures are from `status`, while the run went on.

| seconds after the heal | 20 | 134 | 201 | 312 | 422 | 572 |
|---|---|---|---|---|---|---|
| west's backlog, in millions | 49.8 | 52.0 | 50.7 | 44.7 | 33.0 | 14.8 |
| its slowest key-value copy's lag, in millions | 117 | 115 | 113 | 108 | 87 | 60 |

- The backlog did not shrink for the first 160 s. West's hubs announced their first new position after about 140.
- Under load, west's stores only kept pace. One worker that we sampled was full: its generator took 0.8 of a core, three times the usual, and the tunnel one more.
- With no load, the backlog still fell by only 120,000 a second. So something besides cores binds it. Backlogs still go by their old credit, and not by the allocator; that is the next thing to look at.
- A hub's ordering thread in west was 84% busy at 200 s.
- **West decided transactions again about 715 s after the heal.** Its sequencer then kept changing leader for ten minutes, until we ended the clients' resends. West failed 20 million updates, and a subscriber fell out.
  The others' p99 in the median second was 177 / 132 before the cut, 122 / 102 during it, and 175 / 143 after. `verify` timed out, and no ack was checked.

## The third try, on 839fb7da

**The questions.** Backlogs now [go by measured capacity](a-backlog-by-capacity.md), and [resends go in portions](bugs/resends-depose-each-leader.md). Neither fault shows on one machine.
How fast does west rejoin at the whole peak, and does it then stay open? The run has the four faults of `returns.toml`, and then `cut.toml`'s cut at half its length, over a tenth of the data.

**Our script gave the load machines a flag that only the first takes,** so those four faults met no load. What was left of the machines' time allowed a cut of 200 s, over 21 million shipments, and 177 s of load after the heal.
It ran out while the answers were being checked. **So there is no report, and no answer was checked.** These figures are from `status` and a hub's counters.

| seconds after the heal | 1 | 46 | 82 | 124 | 173 | 185 | 223 |
|---|---|---|---|---|---|---|---|
| west's backlog, in millions | 16.6 | 13.7 | 11.5 | 7.6 | 3.3 | 0 | 0 |
| its slowest key-value copy's lag | 39.5 | 41.8 | 26.1 | 0.8 | 0.2 | 0 | 0 |
| its slowest index's | 40.1 | 49.4 | 56.8 | 64.3 | 58.1 | 52.2 | 0 |

- **West opened about 180 s after the heal, as the load ended.** Under load, the whole cut would take over 500, against an aim of 150. Whether west stays open under load is not answered.
- The key-value stores no longer bind. They gained up to 800,000 entries a second under load, where before they had only kept pace.
- **The merge binds.** The log took about 320,000 entries a second, of which 195,000 were the other regions'. That leaves about one and a half times west's own rate, near the floor of 1.25.
  We suspect `noise-slows-a-backlog`: among so many machines, some queue is always long. Next, ask of each voter's queue whether it stands, and only then take the longest.
