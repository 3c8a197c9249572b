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

## Where that leaves us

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

## Next

- The merger's leader is crossed twice by central's transactions, since its neighbours hear of a commit only from it. Other regions' voters could tell them.
- A stripe replica takes its shares from one hub, so a stalling hub holds back a third of the key-value copies. It could follow two.
- The quiet tail is now syncs and the wait for a core: see [what a node costs](what-a-node-costs.md).
