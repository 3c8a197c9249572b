# The ten-minute cut at the whole peak

## The question
West is cut off for ten minutes under the whole peak, with depots that give the times of their scans. Does it open within 120 s of the heal?
Does every region ack 99% of its `regional` writes throughout, does the others' p99 stay within 1.5 times its usual, and is every request settled?

One machine carries a third of that load, and has neither the packets' cost nor the slow machines that [defeated the last release](a-backlog-by-live-calls.md).
The merge does not depend on the number of shipments, so the run has a twentieth of them. The planner advises 63 machines of four cores for that, but those cannot do it.
West must apply 150 million entries in 120 s, which is five times its usual rate. That usually takes 17 of its cores, so it would need about 85, and its workers would have 72.
The smallest cluster that can answer the question is therefore the one that is advised for all the shipments: 99 machines.

## The run
[One run](reports/cut-99-machines.json) of f261cbb1. West was cut off from 60 to 660 s. The hosts stole 50 cores, and the cluster cost 216 core-hours. There was no breach in 240 million answers, but **every aim was missed.**

| | the aim | the run |
|---|---|---|
| west opened, and stayed open | within 120 s | after about 125 s; its dispatchers were served after 200 s |
| `regional` writes acked in the merge | 99% | 47% in the worst 20 s |
| the others' cold transactions | a p99 within 1.5 times its usual | over half failed from 740 to 780 s, and commits fell from 25,000 a second to 6,700 |
| requests whose outcome was never learned | none | 13,906 |

Gateways were very uneven in that build. East was refusing 7% of its writes before the heal.

## Why the merge did not yield
These are means, in ms, for east / central. Central led the merger.

| from | thousand entries a second | east's gate | central's vote | a verdict | a read | MB a second to east's logs |
|---|---|---|---|---|---|---|
| 640 s | 189 | 14 | 59 | 103 / 90 | 91 / 41 | 157 |
| 680 s | 593 | 44 | 93 | 282 / 299 | 223 / 98 | 534 |
| 740 s | 751 | 183 | 235 | 765 / 736 | 517 / 378 | 159 |
| 800 s | 259 | 22 | 67 | 156 / 137 | 279 / 304 | |

- **For the first minute, shipping set the pace,** at five times the write rate. No credit limits it, or what the others send west, and some workers sent over 100 MB a second. Verdicts already took three times as long.
- **Then the backlog had arrived, and was folded at seven times.** Verdicts took seven times as long, and the median key-value copy was 100,000 entries behind.
- **The pacer saw almost none of it.** A verdict's wait counts only while the hubs' threads are saturated, and they were half idle: the time went at the gate and the vote, which wait for stripes. Stores and stripes count by their best or median copy, and only by what has been sent to it.

So a merge should yield to the time that verdicts take, wherever that is spent. On this fleet that would cost the 120 s.
[This patch](yield-to-verdicts.patch) does so beyond one and a half times their usual time. The simulator's rejoins pass with it, but it has not run on real processes, and it leaves shipping unpaced.

**The logs' extra writes are the backlog itself.** East's logs wrote 377 MB a second more while 400,000 entries a second arrived, on three replicas. Its usual entries cost nearly as much each. The rate was normal again once shipping had ended, in the middle of the merge.

## Why outcomes were lost
Gateways answered `too_old` to 12,800 plain writes, all at the heal and, as far as they were counted by region, all in east. They did so to 1,400 transactions, 1,000 of those a minute after west opened.
A dedup table was at its limit of borrowed room each time: 45 MB at one of east's stripes, where central's had 5, and 47 MB at the hubs.

We infer the rest. The benchmark resends nothing until a fault is over, even in a region that the fault has not touched. While one id is unsettled, a table keeps all of that client's later outcomes.
When it runs short it drops the oldest, which is the one that the client still needs. A client should be able to say which ids it awaits, so that the others can go first.
[A later entry](spare-names.md) confirms this, and has the fix.

## The second run
**The question.** Shipping and folding now keep [one pace](one-pace-for-a-rejoin.md), the libraries use [spare names](spare-names.md), and gateways spread their clients. Do live calls now survive the merge, is every request settled, and how long does west then take to open?
On one machine the cores are what is short, and here it was stripes and links, so only the same 99 machines can say.

[The run](reports/cut-99-machines-paced.json) was of 3c2e747f, for 990 s, with west cut off from 60 to 660 s as before. The hosts stole 58 cores, and the cluster cost 220 core-hours.
**None of 272 million answers was wrong, and every outcome was learned. The other regions kept committing. But west opened far later than before, and refused many of its own writes meanwhile.**

| | the aim | the first run | this run |
|---|---|---|---|
| west opened | within 120 s | after about 125 s | **after 392 s,** a minute after the load had ended |
| 99% of west's dispatchers got verdicts, at home or abroad | within 5 s | after 200 s | after 163 s, though most did after about 9 s |
| `regional` writes acked, in the worst 20 s | 99% | 47% in any region | east 91%, central 99%, **west 46%, and 2% in the stall** |
| commits a second in the worst 20 s, where the two open regions had 25,000 | | 6,700 | 21,700, and at least 29,800 in every other |
| the others' cold p99 in the median second, from 720 to 850 s | 1.5 times its usual | over half failed | 2.4 times in both: 895 and 686 ms |
| requests whose outcome was never learned | none | 13,906 | **none** |

- **The pace sat at its floor of three** for almost the whole merge. East's and central's calls were 1.2 to 1.9 times slower than usual even at that pace, where 1.3 is allowed. So this fleet has no pace at which both aims hold.
- **West's gateways shed writes for want of cores.** Their machines also hold the key-value copies that were replaying the cut, and had about 3 of 4 cores busy and half a core stolen. The advised cluster has no room for a merge at the whole peak.
- **The backlog was nearly gone after 260 s, and then the merge stalled for 130 s.** The merger changed its leader twice, and each new leader folded almost nothing. West then refused nearly all writes. [The page on the pace](one-pace-for-a-rejoin.md) has the cause.
- **Two of west's index shards fell 50 million entries behind** once they had replayed the cut itself, since they were then fed at three times the merge's own rate.
- In central over 1% of the cold transactions failed in about half of the merge's seconds, and in east in a ninth of them. Some generators began operations up to 5 s late, which counts in those failures and waits.
- `verify` had run for nearly four minutes when the budget made us stop the nodes, and the report's one error was reworded to say so. The 1.9 million entities that were read back were all right.

| the nodes' cores | before the cut | in the merge, from 720 to 850 s |
|---|---|---|
| stripes and key-value stores | 34 | 42 |
| gateways and their connections | 26 | 26 |
| other stores, queries, saves and compaction | 15 | 35 |
| hubs | 7 | 6 |
| log writers | 5 | 5 |
| besides: the machines' own work, mostly on packets | 78 | 82 |
| MB a second between nodes | 849 | 1,518 |

What to try next is a plan that leaves room for a merge: gateways on machines without key-value copies, or more cores for each.
