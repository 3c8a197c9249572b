# One flow control: credit that follows the queues

Calls now go by [reported capacity](reported-capacity.md). Only backlogs still go by credit.

**The problem.** Four mechanisms each guessed at overload from lateness. On 33 machines, one region had most of its updates
refused for 7 to 29 s while its machines were half idle.

**What started it.** We guessed that the far region's long ack was taken for a queue. The runs' seconds say otherwise. In each,
one region's *gets* took 200 to 600 ms in the first second, and that region was shed: east once, and west the other times.
[Admission](overload.md) cut updates when any kind of call was late. But two thirds of what a region's stores apply comes from
the other regions, which felt nothing, so the limit fell by a quarter each heartbeat to its floor of 16. It then needed seven
seconds without one late review to grow back. The simulator showed the opposite fault too. With stores that apply half of what is offered,
so few reads finished that none counted as late: no update was refused, and every transaction failed.

**What a stage knows.** Its **queue**: the age of the oldest record that it has been sent and has not finished. The sender times it
when the follower's heartbeat comes, so it includes sockets and a busy thread, and no wide-area link. A hub adds up the way from
a ruling, through a stripe replica, to a key-value store, and tells the other hubs the longest in its lane. Gateways are told the *median*
of the lanes, and add what their own timer waited for their thread. So no one store or region slows the others (promise 20), and all regions give way alike.

**Options.** We tried these in a fluid model, with 150 ms from a gateway to a store and 100 to 150 ms back.

| credit is | under twice the capacity |
|---|---|
| a fixed window of bytes, as in HTTP/2 | not tried: what is in flight is ten times the queue that we can afford, and machines differ twentyfold |
| what was finished within a horizon (dd4e371) | on news that comes once a heartbeat, sends bunch up, and the queue swings between 0.4 and 4 s |
| **a paced rate: what was used, more or less by the queue** | the queue stays at 45 ms |

So it is a rate, and each kind of work has a **window**, the queue that it may cause: a backlog the smallest, then
heavy changes, plain writes, reads and transactions. Calls without credit [wait at the gateway](../crates/roles/src/gateway/admission/mod.rs), where sessions take turns.
Heavy calls have a line there for each size class. A light one is refused after 1.6 s, or after 250 ms once the queue has stood for 7 s, so a pause refuses nothing and a burst leaves little behind.
Each refusal books the next free moment at the gateway's rate, and that is its hint.

**Should credit be limited while there is no queue?** In the simulator, where the stores can apply a fixed number a second:

| | a step from idle to 80% | a 1 s pause at 80% | cold p99 over a burst to 200% |
|---|---|---|---|
| at most 1.4 times what was used | 31 refused | 123 refused | 273 ms |
| **no limit** | none | none | 977 ms; 530 once reads had a wide window |

We chose never to hold back a load that can be held. The price is the first second of a burst, which gets in before its queue is heard of.
Over that burst's 20 s the stores were 96% busy, each region had a third, and cold p90 was 190 ms.

We tried once more (59fd3a7), with plain writes held to a multiple of the best rate that their gateway had ever sustained. The multiple grew by a tenth each
heartbeat in which it was used up with no queue, and an idle gateway had no limit. No step or pause was refused:

| the multiple starts at | none | 1.8 | 1.4 | 1.25 | 1.4, growing twice as fast |
|---|---|---|---|---|---|
| cold p99 over the burst | 585 ms | 651 | 258 | 244 | 448 |

But after a trickle of 33 writes a second, **an idle cluster refused 9,574 of a load of 10,000**, and that is what a small user does. So it went again. A gateway cannot tell that
load from a burst unless the stores say how fast they could go, which is the next thing to try. Cutting credit harder at the first queue gave 532 ms, and a slower recovery from
a pause. Letting reads lag further would not help a dispatcher, whose bookmark covers its last commit.

**What else failed.** An import is one long queue, and left credit at its floor when the load began: now a sender that uses next to nothing
is unlimited as soon as the queue has gone. With only a fixed addition for small senders, a region that came late to a flood had 20% where its share
was 45%; raising each gateway towards an equal share gave it 31% over the first 15 s. Lowering the others too gave 37%, but would drain a lone busy gateway
at every hiccup. A gateway whose thread stalled for a third of the time refused 87% of a light load, until only lateness that lasts two heartbeats counted.
On shared cores, a lower priority for the stripes' threads and a window of 8 ms both refused or delayed more, and spared transactions nothing.

**On processes.** [`tools/overload.py`](../tools/overload.py) on a quiet 32-core machine, with nine nodes sharing five cores. Each line is one run; the floor is 40 / 40 / 80 ms.
Capacity is soft there: batches grow as the cores fill, so the tail passes its limit at about half the rate of updates that can be taken.

| run | updates | cold transactions, p99 in ms |
|---|---|---|
| from idle to scale 0.04, and three pauses of 1 s | none refused | none refused, and normal within 2 s |
| from 0.035, updates alone to 0.10 for 12 s | all acked, a third in each region | 96 / 110 / 138 |
| from 0.042 to 0.12, with the old admission | 16,459 refused, and west's p99 3.6 s | 219 / 171 / 239 |
| the same, with an early form of credit | none refused | 305 / 305 / 233 |
| every rate tripled from 0.042, with that form | 0.10 of 0.126 acked | 490 / 385 / 520; commits rose from 1,600 a second to 4,500 |

On 33 machines the whole peak, at which the old admission collapsed, had 99.9% of its updates acked; other savings of CPU came between those runs.

**A flood of transactions alone still collapses.** With 150,000 a second offered to nine nodes on eight cores, commits fell from 16,000 a second to none for five seconds, while the nodes stood idle.
Bookings had run past ten seconds, so every caller was told the same ten. They now wrap round, and in one run commits then stayed mostly between 100 and 1,300, so that is not the whole cause.
The callers that wait may fill the generator, which runs only so many operations at once.

**Weak.** A transaction crosses a dozen threads, so on shared cores it is 100 ms late when the queue is only 3 ms. Credit then keeps the cluster from collapsing, but does not
hold the tail. The median hides one region whose hubs are full; their work is nearly all transactions, so slowing its writes would only starve it.

With heavy calls in the same lines as light ones, and timed out as any other call is, credit takes 725 lines and 25 constants, three of them pairs. The mechanisms before it took 737 and 26.

**The pacer stays.** It bounds how fast the certifier's window fills, which no queue shows.

## A backlog

It used to [cross at 3.5 times its own speed](metering-a-backlog.md), however idle the machines, and [slow down under strain](a-backlog-pays.md).
Now it has [credit](../crates/replication/src/catch_up.rs) in two places. It crosses by the queue at the far disk, and [is folded](../crates/log/src/backlog.rs) by the
longest queue in the other regions' lanes, as far as a quorum in each is ready. The rejoined region gets what the others did with no limit but the link's window.
The old clock is left only as a floor: a backlog goes a quarter faster than it was written, or on machines that always have a queue it would never end.

In [the simulator](../testing/sim/src/rejoin.rs), after a cut of 30 s, with one seed. The p99 before it is 55 ms. The old figures are from the earlier entry.

| meanwhile | merged in, old | new | the others' p99, old | new |
|---|---|---|---|---|
| nothing | 14 s | 5.6 | 54 ms | 58 |
| two of east's machines stop for 4 s | 20 | 12 | 55 | 58 |
| one hub never gets the backlog | 17 | 5.6 | 54 | 59 |
| the stores have room for twice west's writes, so 30 s is the least | 59 | 42 | 75 | 77 |
| so have the disks | 55 | 38 | 65 | 73 |

**What failed.**

- *Headroom that grows for as long as it is used* merged the first line in 3.8 s. But it multiplies the rate many times over before a queue can be heard of. It stops at 40% now.
- *The same window for a disk as for a store* gave 99 ms in the last line. A fold waits for such a disk at home and again abroad, so its queue counts twice.
- *A far disk's queue as the age of its oldest message, less the round trip* (6227565) took every slow sync for a queue. On a starved machine it held one backlog
  near its floor for 25 s, and that run never finished. It is now the time between the first and the last message that wait there.
- *Leaving the key hashes out of a cut-off region's blocks* was not built. They are 4 bytes a write, and without them every transaction
  would ask a screen all through the merge, when the stripes are busiest.

**On processes.** One run each, of the code of fdbad4c, on a 32-core machine whose host kept one or two cores waiting on average, so the waits are
worse than the system's own. The first two ran side by side, on 16 threads each, and had no breach.

| run | caught up | the others' cold p99 |
|---|---|---|
| `cut.toml --scale 0.02 --data-scale 0.002` | 1.01 million entries. West committed transactions begun 20 s after the heal, and all was current in **28 s**, where it took 250 | 86 ms before, 153 during |
| `lagging-archive.toml` at that scale, with a lag of 625 s, and the crash 3 s into the catch-up | 3.6 million positions in 22 s | 121 before, 101 during; but 54 just after |
| `cut-one-machine.toml`, unscaled, with the cut at 20 s | 51 million in **145 s** by west's own count, where it took 265 | not known; the hubs' p99 for a verdict was over 125 |

The last run met a time limit while its answers were being checked, so **it has no report, and was not checked.** An earlier one, cut for 62 s and with a window of
20 ms, merged 5.2 million in 25 s with no breach, and its p99 went from 100 ms to 190.

**So a backlog is merged much sooner, but the others' p99 is not within 1.5 times.** Credit watches the way from a ruling to a store, and settles where the longest queue is
about 20 ms. It does not see the hubs' disks, or nodes that share cores with the rejoined region.

Part of that p99 may be no queue at all. A backlog's writes overtake reads, and once one transaction in a hundred needs a second try, p99 is twice the floor. With a cut of 25 s and a tenth
or less of the data, one run had p99 at 100 ms before the cut, 55 during it and 114 in the merge. Its window was 5 ms, and it merged 2.1 million in 12 s; the run with 10 ms took 13, on a starved host.

**Noise is not a queue.** On 24 machines, half idle, a backlog hardly moved until the load stopped. We suspected the longer beat of five stripes, but the simulator
merged a cut of 30 s in 5.2 s with it. With a tenth of the key-value stores stopped at any moment, for 20 to 40 ms each, it took 111 s: the longest queue was nearly always over
the window, so credit sat at its floor. Folding now counts only what exceeds that queue's 90th percentile while nothing was being merged, up to 50 ms, and it still yields whenever
plain writes do. The same run then took 15 s (16 with another seed), and the others' p99 went from 90 ms to 97. This has not been run on those machines, and slow syncs can still hold the crossing at its floor.

**A store that is behind.** An archive took 600,000 positions a second, and each second's cold p99 went from 54 ms to 72 and 81. No queue that credit watches passed its window, so credit
would not have slowed it. At 320,000 to 400,000 a second it was no better. So a store that no transaction reads is [fed at its usual pace](../crates/replication/src/publisher.rs), or eight
times as fast as its feed grows if that is more, as it is in a region that rejoins. Twenty minutes then take three to make up, while reads go round it. Once the log is short of room, the pace is ten times as quick.
So it is while the feed is idle, when an archive used to crawl at 2.5 MB a second with no traffic to spare.

**The disk stalls.** A block trace of 25 s of the shorter merge had no request over 23 ms. A probe that syncs a block every millisecond, with a longest wait of 7 to 14 ms on a busy machine, had this beside each suspect, in three runs:

| beside | its longest wait, ms |
|---|---|
| 128 MB written in synced pieces, as a store writes; or cut short in steps | 7 to 11 |
| nine files of 16 MB deleted at once, as a log's are | 7 to 11 |
| a file of 128 MB deleted at once | 12 to 26 |
| **128 MB left to the kernel, and written back at once** | **45 to 55** |

No thread of a node wrote more than 516 KB at a time, and each synced what it wrote. The runs that had stalls of 65 to 550 ms shared their disk with other work,
so we take those for somebody else's write-back. That is not proven. With the disk to itself, the whole merge of 51 million held such a probe for over 25 ms 69 times, and
for 59 ms at most. The 18 worst came within four seconds, amid the usual mix of requests, and we do not know why.

What a merge does cause is a steady load: the nine nodes read and wrote about 400 MB a second on their one disk. A third of that was stripe replicas reading old batches back.

## The aims, measured

4b32053 on a quiet 32-core machine, one run each, with no breach. Capacity is the highest scale held for 60 s with no update refused and cold p99 within the floor + 100 ms. It was 0.064 for
three nodes a region on 8 cores, and 0.098 for eleven on 16. Both are probably low: the host was starved during the first search, and with so little data, retries reach the p99.

| aim | result | |
|---|---|---|
| a step to 80%, and pauses of 1 s, refuse nothing | no update or cold transaction was refused, on 3 nodes or 11; normal within 2 s | met |
| updates burst to 200% | all acked, a third in each region. Cold p99 61 / 61 / 103 on 3 nodes, and 118 / 114 / 188 on 11; from a base of 0.11, 210 / 180 / 219. One cold transaction went unanswered in each of the first two | 8 ms over on 11 nodes; nothing was refused, so fair shares were not tested |
| every rate triples | commits rose from 1,650 a second to 4,900, and from 2,500 to 7,200; updates were shed evenly | met |
| `cut.toml`: transactions within 30 s | 14 s | met |
| 50 million merge within 150 s | 142 s, with 57 million answers checked | met |
| and the others' p99 stays within 1.5 times | 54 ms before, 157 during | **missed** |
| an archive catches up within 1.2 times | 1.03 times, after a lag of 600 s and not 1,200. East and central had a fifth of their seconds at 63 to 96 ms, from about 58 | met, by west's tail |
| a subscriber never falls out | 170 times during that merge, at 400,000 entries a second; never in the other runs | **missed** |
| fewer lines and constants | 726 and 25, against 737 and 26, before a bound on running transactions and the discount of the usual queue were added | about the same |

## On separate machines, a rejoin is still slow

`cut.toml --scale 0.25` on 24 VMs, with three hubs and five 4-core workers in each region. West was cut off for ten minutes, and the load went on for about 145 s after the heal.
Both runs were stopped before their answers were checked, so **neither has a report.** The aim was that west takes transactions within 120 s.

| | |
|---|---|
| 4b32053 | By one worker's counters, next to none of the backlog was applied under load, and all of it in the 50 s after. |
| 10b0cbe, which discounts the usual queue | West was open again after about **195 s**, 50 of them with no load. Its backlog *grew* for the first 100 s, from 12.7 to 14.6 million, while its hubs copied the others' 29 million positions. |

In the second, west's stores gained nothing while the load lasted. Its key-value store was current 230 s after the heal, and the other three were still 17 to 27 million positions behind at 250 s.
So the discount is not shown to help here. Next: find why the backlog waits for its own region's catch-up, and stop pacing a rejoined region's stores, which serve no fresh reads anyway.
