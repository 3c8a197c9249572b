# The longer tail at 0.3 of the peak was the first second, and the extra cores were lent sessions

[Two runs of three](the-third-edition-timed.md) at 0.3 of the peak had a cold p99 of 141 to 168 ms in east, and took 1.7 more cores than the third. Those were two faults of the balancer: it gave a swamped thread help too late, and it seldom took lent sessions back.
**The second is fixed. The first is smaller, and not gone:** in the first second of a load the p99 is now 30 to 105 ms over the floor, where release 0.3.0's was 30 on a quiet host. **The aim of 0.6 of that release's cores is still missed,** at about 0.83.

## Method
The runs are of `peak.toml --scale 0.3 --data-scale 0.02 --duration 15 --check-share 0.02`, on VMs of 32 AMD EPYC cores, with release builds, no TLS and the folders in memory. The three series had the seeds 9157, 4421 and 6007, to which nothing had been tuned.
A scratch build had a switch for each variant, and logged the balancer's decisions. No run had a breach, and every update was acked. Triples are east / central / west in ms, and the floor is 40 / 40 / 80.
The hosts' speed moved like runs by up to 1.2 cores. So where a difference is small, the regions of one run had different builds or settings. **The final code has not been timed in alternation with 0.3.0 here.**

## The trace
| variant | cores | cold p99 | east's p99 in the first second | east's p50 | gets' p99 |
|---|---|---|---|---|---|
| 0.3.0 | 18.2 | 61 / 60 / 101 | 70 | 51 | 13 |
| 0.3.0, on a disturbed host | 19.1 | 778 / 484 / 268 | 1,204 | 64 | 271 |
| as it was, three runs | 16.7; 15.9; 16.7 | 116 / 121 / 194; 116 / 85 / 114; 109 / 105 / 205 | 174; 212; 146 | 62; 59; 62 | 44; 23; 39 |
| that with `codegen-units = 1`, twice | 16.0; 15.9 | 140 / 138 / 187; 160 / 167 / 195 | 242; 239 | 59; 59 | 49; 59 |
| sessions never lent, twice | 15.8; 14.5 | 177 / 111 / 144; 67 / 67 / 109 | 289; 82 | 58; 56 | 46; 13 |
| never lent, and the gateway always apart, twice; the second with one codegen unit | 15.7; 15.9 | 122 / 73 / 157; 73 / 72 / 124 | 171; 117 | 57; 57 | 30; 16 |
| never lent, and every role always apart | 14.5 | 67 / 67 / 106 | 76 | 56 | 12 |
| always lent, twice | 16.7; 17.4 | 73 / 72 / 113; 88 / 85 / 129 | 80; 112 | 61; 64 | 16; 21 |
| always lent, every role apart, and the helper's rounds short | 17.1 | 71 / 71 / 113 | 93 | 58 | 14 |
| windows of 25 ms and nothing else, on a disturbed host | 16.7 | 91 / 83 / 126 | 130 | 63 | 22 |

**The tail was the first second,** which is a fifteenth of a run. The balancer measured over 100 ms. So the thread that a worker's roles share was swamped for 100 to 300 ms, and then the gateway's own thread for 100 more.
A gateway costs a fifth to a third more in that second than later. We guess that its memory and its connections are cold.

**The cores were lent sessions,** at about 0.9 of a core in all and 4 ms at the median. A gateway that is 0.65 busy by itself measures 0.36 + 0.48 when it lends, partly because two threads wait for cores more often than one.
Sessions came back only if that sum stayed below 0.85 in each of 30 windows, and its average below 0.78. Many never did. The rest of the 1.7 cores was probably the hosts' speed.

## What each change gains by itself
| change | without | with |
|---|---|---|
| Sessions come back once the average sum has been below 0.95 for a second. Lending begins at 0.85, and not 0.75. | Helper threads took 1.9 to 3.6 cores, and the nodes 15.9 to 16.7. | They took 0.4 to 1.3, and the nodes 15.1, 15.3, 15.4, 15.4 and 16.3. |
| Windows last 25 ms, and not 100. | East's first second had a p99 of 146 to 242. | It had 101 to 178. The whole runs had 75 to 105 in east, and 17 to 29 for gets. |
| A gateway lends its sessions as it leaves the shared thread. | The first second was 43 to 253 ms over the floor, and its gets' p99 was 20 to 181. | It was 30 to 105 over, and its gets' p99 was 14 to 61. |
| A release has `codegen-units = 1`. | | East, central and west had it in turn, and took 1.8, 1.8 and 3.6% less than the other two. A build takes five or six minutes, and not two and a half. **It was not kept,** since that build is a newcomer's first command, and the `dist` profile for servers already has it. |
| **Not in the product yet:** `Searcher::propose` asks `is_current`, and not `current`. The whole sweep has not run with that line. | A search of 11 million shipments took 408 µs. | It took 365 µs. The two took turns, in one process, over 16,707 searches. |

The timed builds looked only at the average, and so could take work back in a full window. The check of single windows was put back afterwards, untimed, with a limit of 1.3 for sessions.

The first two changes were timed together, and are told apart by the figures that each can move. Two of their five runs were on disturbed hosts, and one was profiled.

The third comes from nine runs of 4 s at `--data-scale 0.01`, in which each region had one of four variants. Regions hold each other up, and the medians are close, so the evidence is mostly in the worst cases.

| variant | the first second's cold p99, over the floor | its gets' p99 |
|---|---|---|
| the first two changes | 43, 50, 54, 56, 99, 172, 253 | 20, 22, 22, 32, 76, 110, 181 |
| **and lending at once, which was kept** | 30, 32, 37, 50, 54, 91, 105 | 14, 14, 19, 24, 29, 56, 61 |
| and a full thread gives up all its roles at once | 31, 31, 32, 48, 74, 79, 177 | 15, 15, 16, 23, 34, 39, 116 |
| and windows of 10 ms | 32, 32, 41, 41, 55, 61 | 15, 15, 16, 20, 28, 30 |

Windows of 10 ms look best. They were not kept, since they changed the threads two or three times as often, and were not tried on a noisy fleet.

**What the first two changes cost elsewhere.** In each of these single runs, east had the old balancer.

| load | cores of east / central / west | |
|---|---|---|
| 0.2 on twelve nodes | 3.80 / 3.86 / 3.79 | The waits were the same. |
| 0.38, which fills the machine | 6.57 / 6.58 / 6.49 | Sessions stayed lent everywhere. The first second's p99 was 471 / 285 / 274. |
| 0.1, with nodes that lose 10 to 40% of their time | 1.64 / 1.73 / 1.63 | Four of six gateways moved to their own threads, and none of east's. The median second's p99 was 313 / 274 / 381. |

## Options that lost
- **Deleting lending** gives the fewest cores at 0.3. But at 0.38 a gateway and its helper take 0.83 of a core between them, and a sudden load fills a lone gateway at 0.3.
- **Deleting the shared thread** gives the best first second, and costs little at 0.3. But sharing is what saves frames and wake-ups on lightly loaded workers, which most of a large cluster's are.

## Wrong guesses
- **That `codegen-units = 1` had kept the slow runs away.** Both runs with it were slow.
- **That the build is slower at everything when the cores are full.** That came from one pair of runs. We ran the quiet part of that fleet three times more for each build, four clusters at once, on eight cores each.
  East's cold p50 was 121, 119 and 128 in 0.3.0, against 127, 122 and 124. Gets' p99 was 56, 50 and 55, against 53, 49 and 45. With rounds held at 1 ms, two runs had 123 and 115, and 52 and 46.

## Where the time goes
This is one profiled run with the first two changes, beside 0.3.0's quiet run on another VM. Each second has 135,000 calls.

| threads | 0.3.0 | now | in the kernel | the largest items, in percent of those threads |
|---|---|---|---|---|
| gateways and their helpers | 7.2 | 5.7 | 45% | waking other threads 4.4, copying 4.0, allocating 3.5, finding a session's row 1.5, checking text 1.4 |
| stripes and key-value stores | 4.9 | 4.2 | 21% | packing strings 6.8, zstd 5.7, switching and waking 5.8, copying 4.2, memtable lookups 2.8 |
| hubs | 3.2 | 2.5 | 35% | switching and waking 16, the filter of writes 4.0, copying 3.7 |
| archives, streams and saves | 1.4 | 1.4 | 6% | zstd 34, building row groups 7.7 |
| indexes and queries | 0.9 | 0.9 | 9% | the lexicon 9.4, hash maps 7.7, comparing 6.9 |
| log writers | 0.6 | 0.5 | 58% | switching and waking 27, copying 17 |
| all | 18.2 | **15.4** | | |

A call costs its gateway 42 µs. Our largest function has 2% of the whole, so no small change is left that would matter. The aim needs 4.5 cores fewer, and [the profile-guided build](where-the-cores-go.md) would give 2 of them.

A search of a shard of 22 million shipments, all in the page cache, took 710 µs. Of that, collecting candidates had 17%, the kernel 17%, asking whether postings are current 13%, and sorting 8%.
At that price the peak's searches would take 7 cores over all the shipments. [The indexes took 18](the-advised-cluster-at-the-peak.md), with their applies, with cold disks and before searches foresaw their budgets. That run has not been repeated here.

## What is left
- **A load that begins all at once** still queues for the 30 to 110 ms in which a worker's roles share a swamped thread.
- **Transactions wait about 5 ms longer than in 0.3.0** at the median, and 8 at p99, in every second. That is [the price of longer rounds](rounds-by-load.md), and of gateways that serve their own sockets.
- **A gateway that lends reports only its own thread's load,** so it looks less busy than its peers, which may [hand it their clients](crowded-gateways.md). That may have kept sessions lent too. We did not count the handovers.
