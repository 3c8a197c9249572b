# Rounds that lengthen with the load, and what the tail on one machine was

The aim was 0.6 of the cores of 392a65a0, with a cold p99 within 25 ms of the floor, and 0.45 of the peak on one machine.
**At 0.3 of the peak we take 0.77 of the cores, and miss the tail. On twelve nodes at 0.2 we take 0.69, and meet it. One machine still does not hold 0.45.**
Three points of that gain come from `codegen-units = 1`, which only the `dist` profile has, so a plain release build takes about 0.80 and 0.71.

Every run here is of `peak.toml` on a quiet machine of 32 hardware threads (AMD EPYC), with no TLS, and with folders in memory unless it says otherwise.
Every ack and verdict was checked, and the reads of one entity in 64, with no breach. Triples are east / central / west in ms, and the floor is 40 / 40 / 80.

## The tail had four causes, and none was a full thread of a node
At 0.3, east's p99 had been 116 and west's 200. We expected a full thread, or a late split. The busiest thread of any node was 52% busy, and at 0.45 it was 62%.

| cause | how we knew | what was done |
|---|---|---|
| **The data set was too small.** At `--data-scale 0.005`, 12,000 transactions a second fall on 100,000 containers. One of west's takes 0.1 s, so 1.2% conflict, and the p99 is that of two attempts. | West's p99 was 185 to 200 in every run at 0.3 in memory, whatever else changed. At 0.02 it is 100 to 117, in both builds. | The report says so in a note. |
| **Nine nodes share one disk.** | In memory the median was 56 to 58, and most seconds had a p99 of 65 to 75. On the disk those were 65 and about 80, or worse when the host took cores. | Nothing: it is the machine's. |
| **The first second** has a p99 of 90 to 210, which can set that of a short run. | The report's series. It is 65 to 93 at 392a65a0, whose threads are all apart from the start. | **Not solved:** see below. |
| **At 0.45 the load generator starved its dispatchers.** It has at most 16 threads, and rounded their share down to two, for 36,000 calls a second. | Operations began 640 ms late at p99. With four threads the median fell from 375 ms to 103. | Dispatchers count double. |

What is left at 0.45 is a full machine: 20.5 cores for the nodes and 9.3 for the generator. Threads then wait for a core for 30 to 45% of the time.

## What the prototype had saved
Its one thread was full, so it took its work in large batches, and handed nothing to another thread. Two changes take some of that without filling a thread.

**Rounds follow the load.** Each starts with cold caches, and sends a frame to each peer. They now grow from 1 ms to 2 as a thread goes from 8% busy to 20%.
A transaction waits for its gateway's round four times, so that one grows only between 33 and 45%, and an express gateway's never does. The thresholds are judgement: only fixed rounds were compared.

**Lent sessions come back.** Lending adds a fifth to a gateway's work: 0.70 of a core on two threads, against 0.58 on one. The rule for taking sessions back wanted a sum below 0.65.
So the first second of a load lent them for good, though they would have fitted. It now wants 0.78.

## What each change gains by itself
These are single runs of 11 s at 0.3, with a switch for each change. Where a row gives one region's cores, the others had another setting in the same run. Like regions differ by 2%, and central's hubs take 0.08 more.

| change | cores, without and with | cost | kept |
|---|---|---|---|
| rounds of 2 ms | 5.59; 5.28 for a region | about 3 ms at the median | yes |
| rounds of 3 ms | 5.59; 5.07 | about 9 ms, and 8 for a get's p99 | no |
| sessions not lent, by subtraction between runs | about 0.12 for each gateway, so 1.1 in all | | yes |
| `codegen-units = 1` | 16.5 to 16.7; 16.1 | a build of five minutes, and not two | only in `dist` |
| that, with `opt-level = 2` | 16.1; 16.4 | | no |
| hubs in rounds of 0.3 ms; of 0.7 | 0.85; 0.85; 0.75 for a region's hubs | 2 ms, with stripes' rounds of 3 | no |
| a stack of freed blocks on each thread, before the allocator | 5.50; 5.49 and 5.40 | our only `unsafe` code | no |
| Cubic for clients' connections, in place of BBR | 2.26; 2.27 for a region's gateways | | no |
| key-value stores never apart; always apart | 1.38; 1.46 for those and the stripes | | the rule stays |
| busy threads pinned to cores, on the disk | 16.2; 15.1 | a get's p99 went from 25 to 37 | no: nodes that share a machine cannot agree on cores |

Three more were not timed by themselves.

- **Delayed acks on sessions.** The kernel stops delaying acks after each slow answer, as every write's is. In a model of 100 clients with the peak's mix, a call took 3.43 packets.
  Asking again after each send, at both ends, made that 3.12; at the gateway alone, 3.31. It costs a system call, and matters where packets are dear. Only the Rust client does it.
- **Fewer pings.** The Rust client pings after 150 ms of silence, and west's writes take about that long. By arithmetic one call in eight then brings a ping.
  A gateway that has lately answered one now gets 300 ms. The price is that such a client's plain writes leave a frozen gateway after 500 ms, and not 350. Reads and transactions are hedged as before.
- **An attribute of short strings is read in one pass.** The functions that it bypasses had about 3% of a gateway's samples.

**A wrong guess about the first second.** We took it for the 100 to 200 ms before a swamped thread gives up its gateway, and [cut that to 40](swamped-thread.patch). The first second's p99 was then 92 to 169, against 87 to 213, so it was not kept.
The gateway's own thread fills next, and lends its sessions 200 ms later. That is the next thing to try.

## Together
Three alternating runs, with `--data-scale 0.02`, of 16 s at 0.3 and 12 s otherwise. The new build had `codegen-units = 1` and that patch. The host took cores from the old build's first runs.

| | build | cores | p50 in east | p99 in east | in central | in west | east's p99 in the median second | west's updates' p99 | gets' p99 |
|---|---|---|---|---|---|---|---|---|---|
| 0.3 | 392a65a0 | 19.3; 18.8; 18.3 | 52 to 56 | 73; 64; 61 | 74; 63; 60 | 117; 103; 100 | 69; 62; 59 | 204 to 222 | 14 to 22 |
| | new | **15.1; 14.1; 14.5** | 56 to 57 | 73; 82; 69 | 84; 71; 101 | 115; 111; 112 | 69; 66; 67 | 168 to 171 | 15 |
| 0.2, `--nodes 12 --pipelined` | 392a65a0 | 16.8; 16.6; 16.5 | 50 | 56; 56; 56 | 56; 56; 56 | 97; 96; 96 | 55 | 199 to 200 | 10 to 11 |
| | new | **11.5; 11.7; 11.0** | 54 to 55 | 64; 63; 63 | 63; 62; 62 | 105; 104; 103 | 63 | 163 to 164 | 11 |
| 0.3 on the disk, once | 392a65a0 | 17.8 | 72 | 104 | 105 | 152 | 95 | 264 | 38 |
| | new | 16.0 | 63 | 144 | 118 | 161 | 80 | 205 | 39 |
| 0.45, once | 392a65a0 | 21.5 | 570 | 1,596 | 1,619 | 2,132 | 1,005 | 893 | 520 |
| | new | 20.5 | 87 | 254 | 259 | 275 | 130 | 2,185 | 161 |

**Transactions pay for the saving:** about 7 ms at p99 against 392a65a0, of which longer rounds are 3 or 4. On the disk, gateways kept their sessions lent for most of the run, so less was saved.
At 0.45 the old build has the old generator, so that row does not compare the nodes. The new build acked 99.8% of the updates there, and their tail of two seconds has not been traced.

With `hot.toml --scale 0.05 --pipelined`, twice, the cores fell from 8.1 and 8.2 to 5.8 and 5.5. Of the hot transactions 98.8 and 99.4% committed within a second, against 99.8 and 99.3%.
`noisy.toml` ran twice on the new build, with no breach. Its nodes have one core and a hub, so their rounds are as they were.
`peak.toml` at 0.02 with the same noise, on nodes of several threads, ran twice on eight cores in a development build. It acked 95.5 and 98.3% of the updates, with no breach.
**No build with short rounds ran beside it, so what longer rounds cost on a noisy fleet is not measured.** A secured run that was offered nine times the updates that it acked had no breach either.

## Where the time goes, and the roofline
These are the middle runs at 0.3. Each second has 135,000 calls, 75,000 writes and 12,000 transactions, 49,000 frames and 3,700 syncs.
The floor multiplies those by the costs of single operations from [earlier](unpack-once.md) [pages](store-cpu.md). It is an estimate, and assumes a core for each thread, where this machine is 70% busy.

| threads | 392a65a0 | new | of that, in the kernel | the floor | what the floor is |
|---|---|---|---|---|---|
| gateways and their connections | 7.3 | 5.4 | 45% | 2.0 | 12 µs a call for its socket, and a guess of 3 for the rest |
| stripes and key-value stores | 5.0 | 4.1 | 19% | 2.5, with the next row | 17 µs a write in all regions; transactions' writes; 7 µs for each entity read |
| other stores, saves and queries | 2.4 | 2.2 | 5% | | |
| hubs | 3.3 | 2.3 | 31% | 0.4 | 3.3 µs a verdict, nine times |
| log writers | 0.6 | 0.5 | 56% | 0.1 | a guess of 25 µs a sync |
| frames, which the rows above include | | | | 0.6 | 12 µs each |
| all | 18.8 | **14.5** | 29% | **5.6** | |

So we are 2.6 times the floor, and the aim of 11.3 is twice it. A call costs its gateway 40 µs, or 36 while its sessions are not lent.
The profile is as flat as before. Copying and the allocator have 4% each, and our largest function, which packs the key-value store's strings, has 2%.
**Not built:** packing a write once, which is worth [about 0.7 of a core](cheaper-writes.md), and longer batches for the index, archive and stream, whose threads spend only 5% of their time in the kernel.
The largest gain that is known is still [the profile-guided build's](where-the-cores-go.md) 13%.
