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

## Next

- Send a block abroad while its own region is still syncing it, and seal and fold in one step where one machine leads both.
- A transaction could be sent straight to the merger's region, which is no further, and would meet one leader and not two. It would have to be ordered
  behind its own region's regional acks by some other means.
