# What a cold transaction still waits for

On eleven nodes a region, one machine is nearly always slow. So we listed everything between a read and its verdict, and asked of each whether it can leave
the path or be gone round. [`tools/tail.py`](../tools/tail.py) prints a run's waits, and each hop's share of the slowest hundredth. Hops are timed apart and by
every hub, not only the one whose verdict came first, so the shares are estimates, and they overstate what a quorum goes round.

Shares are west's under stalls (each node frozen for 10 to 50 ms, 2% of the time), at `peak.toml --scale 0.1 --data-scale 0.01 --nodes 11`.
"Before" is the range of three runs of 20 s on 35ce606, and "now" of three runs of 15 s with different threads or paces.

| it waits for | before | now | what was done |
|---|---|---|---|
| its gateway, on the way in and out | not timed | not timed | The client [goes round it](hedged-calls.md), and a hub answers a resend from its table. |
| the key-value shards that it reads | 28-61% | 17-26% | [Two copies, and a hedge](hedged-gets.md). |
| a block (`seal`) | 0-3% | 0-16% | **Nothing.** Only the sequencer's leader can order it. The lead leaves a machine that keeps stalling. |
| that block's quorum (`replicate`) | 0-3% | 33-43% | Two disks of three, but through the leader. |
| the hub that passes the block abroad | not timed | | It is now the leader itself. |
| plain writes' batches (`batches`, `gate`) | 15-27% | 0-9% | [Held back](holding-back.md) until they have crossed. |
| a fold | 0% | 0% | **Nothing.** Only the merger's leader makes one; it is timed in central. |
| that fold's quorum (`vote`) | 0-27% | 22-45% | Two hubs of three in each of two regions. |
| the screens | 14-40% | 0-3% | [A filter](write-filter.md). |

## The first figures

One run of 15 s each, on a machine whose host took little. Each node had one thread for its roles. The floor is 40 / 40 / 80.

| | cold p99 | gets' p99 | |
|---|---|---|---|
| stalls | 98 / 89 / 138 | 15 | from 106 / 97 / 150 and 38, in the best of the three runs before |
| a worker in central frozen for 100 ms in every 300 | 63 / 64 / 102 | 9 | |
| a hub in east frozen likewise | **82** / 64 / 105 | 25 | |
| a worker's syncs take 100 ms | 66 / 65 / 106 | 9 | |
| the merger's leader's do | 66 / **155** / 106 | 7 | includes the time before the lead moved |

## What did not help

Single runs of 14 or 15 s, with no faults.

- *Shorter paces.* Folds and blocks every 2 ms or less, with no wait at the gateway, took 1 ms off the median and nothing off the p99. The 33 nodes already
  ask one disk for 30,000 writes a second and keep 17 to 21 of 32 hardware threads busy, and shorter paces add to both.
- *Shares every 8 ms, not with each fold.* It saved up to a core, and doubled the p99 of gets to 12 ms: a read that follows a write waits for its share.
- *Batches every 7 to 10 ms.* Updates gained about 4 ms at the median, for a fifth more writes to the disk.

## Three more ways round

- **The merger's leader was needed twice** by its own region: to send a fold, and to say that it had committed. Voters abroad now tell its neighbours too.
- **A leader stopped for its own disk,** after four unsynced records, though its followers could commit without it. It now goes on, up to 32 MiB.
- **A frozen hub** held up a third of the key-value copies, and the [hedge's delay](hedged-gets.md) climbed to meet it.

## Where that leaves us

ac3c8b1, in runs of 60 s on one 32-thread machine, each with every answer checked and no breach. Each took 18.3 to 18.9 cores.

| | cold p99 | the aim | |
|---|---|---|---|
| no faults | 101 / 96 / 141; 65 / 64 / 105; 66 / 64 / 106 | 58 / 58 / 98 | the host took cores from the first |
| stalls | 93 / 87 / 130; 89 / 86 / 132; 93 / 84 / 132 | 85 / 85 / 125 | gets' p99 was 23 in each |
| frozen for 100 ms in every 300: a hub in east; a worker in central; one in west | 64 / 62 / 104; 64 / 63 / 105; 67 / 65 / 108 | 65 / 65 / 105 | |
| syncs take 100 ms: at the merger's leader; a worker; west's sequencer's leader | 74 / 73 / 114; 64 / 62 / 104; 65 / 63 / 108 | 65 / 65 / 105 | with the first 2 s, in which a lead moves |
| every write wants a regional ack (one run) | 76 / 74 / 116 | | those acks took 36 ms at p99, and the nodes 20.5 cores |

With no faults, updates had a p99 of 167 / 162 / 246, 121 / 120 / 201 and 122 / 121 / 202, and searches of 24, 13 and 11. In `failures.toml`, the longest wait after one
machine's failure was 477 ms.

**A frozen node or a slow disk now costs next to nothing. What is missed is the quiet figure.** The median is already 13 or 14 ms over the floor: two paces of 3 ms, two quorums' syncs,
and about ten hops between threads that share their cores with 32 other nodes. Three VMs at a light load have a median of 5 to 12 over it. Under stalls, the two leaders are each
stopped for 2% of the time, and no second way round them exists.

## Shortening the quiet path

We tried each wait against its absence in the census, on eleven nodes, with rounds of 0.25 ms at hubs and 0.5 elsewhere. The first column is at a tenth of peak with 0.2 ms within a region,
and the second at the whole peak with 2.5 ms. Each is one seed, and the phases of blocks and folds alone move a figure by about half a millisecond.

| | cold p50, one machine | separate machines | packets there | |
|---|---|---|---|---|
| as it was | 48.7 / 48.2 / 88.6 | 63.6 / 60.2 / 104.2 | 351,000 | |
| hubs take their work as it comes, with no rounds | 48.9 / 47.9 / 89.4 | 61.7 / 61.7 / 102.4 | 352,000 | **kept** |
| the leader's neighbours tell other regions themselves that they hold a fold | 48.9 / 48.2 / 88.5 | 62.9 / 60.2 / 103.2 | 354,000 | **kept** |
| blocks 1.5 ms apart | 48.3 / 47.6 / 88.3 | 63.7 / 60.2 / 103.8 | 358,000 | a fifth more syncs |
| folds 2 ms apart | 48.6 / 48.0 / 88.5 | 63.3 / 60.0 / 103.7 | 360,000 | a tenth more syncs |
| gateways send proposals at once | 48.8 / 48.1 / 88.5 | 63.4 / 59.8 / 103.7 | 362,000 | |

The two that we kept each remove something: a constant, and the leader's count of what its region holds. The second saves one hop within a region, for twelve more messages a fold.

On real processes, in runs of 8 s at a tenth of peak with `--data-scale 0.003`. The hops are east's means. The last three ran on a quiet machine, and the host took cores from the first three, most from the first two.

| | cold p50 | cold p99 | `replicate` | `vote` | `verdict` | cores |
|---|---|---|---|---|---|---|
| before | 63.5 / 65.8 / 105.9 | 115 / 120 / 165 | 7.4 | 8.9 | 66.1 | 17.3 |
| both | 62.0 / 62.9 / 104.4 | 130 / 135 / 192 | 9.1 | 10.4 | 71.3 | 16.5 |
| the second alone | 56.5 / 57.8 / 97.9 | 76 / 74 / 154 | 3.3 | 3.8 | 54.1 | 17.3 |
| before | 52.8 / 53.4 / 93.4 | 68 / 66 / 118 | 2.1 | 2.7 | 51.2 | 17.3 |
| the second alone | 53.6 / 54.2 / 94.3 | 66 / 69 / 116 | 2.2 | 2.5 | 51.1 | 17.6 |
| both | 52.3 / 52.6 / 92.8 | 71 / 69 / 117 | 1.6 | 1.9 | 49.4 | 17.3 |

So a hub's naps cost a verdict about a millisecond, and saved no cores. **No gain in the p99 was shown.** We had guessed that the paces were the cheap thing to cut, and they are the dearest.

**Folding a block that its region is still syncing** was not built. A voter would still have to wait to hear that the block is committed, since a new sequencer's leader could replace it.
That saves 2 or 3 ms, but folds commit in order, so one region's slow disk would hold up the verdicts of all three.

## Next

- A transaction could be sent straight to the merger's region, which is no further, and would meet one leader and not two. It would have to be ordered
  behind its own region's regional acks by some other means.
