# A backlog goes by measured capacity

**The problem.** [On 108 machines](many-machines-again.md), west decided transactions 715 s after a cut had healed. The aim is 150.

## What the run showed

- **The merge ran at its floor, from the heal to the end.** That is 1.25 times the 83,000 entries a second that west wrote. Its backlog fell by 103,000 to 121,000 a second once the load had ended, and 715 s at the floor is all that it wrote.
- **Our first guess was wrong.** We took the first 160 s for a merge that had not begun. But `status` counts a backlog by the folds that west's own hubs have replayed, and they were waiting for their stripes.
- Credit was its own recent *use*, plus a headroom that halved at each sample over 8 ms. So a sender that was late lost its rate, and a few noisy samples kept it from coming back. The merge goes at the pace of the slowest of 28 senders and one leader.
  The logs do not say which of them was at the floor.
- **West's slowest key-value copy took about 300,000 entries a second, with or without load.** One stripe's threads were busy for 520 to 590 s, and it changed leader 190 times in five minutes.
  We infer the cause from the code: all 15 stores of a stripe went to its foremost replica, which spliced every fold once for each, and served all of them in each turn.

## The rate

It is now a [`Capacity`](../crates/flow/src/capacity/mod.rs), like every other rate, and the old controller is deleted. Only a queue that has stood for three rounds lowers it. A store's queue is that of each shard's best copy.

[Simulated](../testing/sim/tests/rejoin.rs), on two seeds. The tests allow a p99 of 82 ms and 50 s. The last row was chosen on these same seeds.

| | slow stores: p99; merged in | slow disks: p99 |
|---|---|---|
| growth of 5% a round; the gateways' bucket; each round's shortest queue | 93 and 118 ms; 37 s | 121 and 169 |
| and a cut, for one round, at any queue | 78 and 88; 40 to 46 | 91 and 113 |
| and bursts of 25 ms, not 100 | 78 and 86; 40 to 46 | 90 and 95 |
| and one sample a round, not the shortest | 73 and 77; 46 to 69 | 72 |
| without the cut | 80 and 92; 38 to 44 | 72 |
| and stores filled to 90% | 72; 59 | |
| **to 95%** | 78; 44 | |

On nine real processes, on a machine with 88 runnable threads for 32 cores, `cut-one-machine.toml` ran at scale 0.3 with a cut of 75 s, and stores filled to 90%. The leader's queue was over 8 ms in 66 to 93% of rounds, and it still folded at 5.5 times the write rate.
West was current in 24 s, with no breach. That is one run, and there was none without the change.

## The feed

- A store that is far behind keeps its usual source, so a stripe's replicas share the work.
- A turn serves one such store, and the key-value stores first, since transactions wait only for them.
- A fold is spliced once for all the readers that are near it. The one that is furthest behind goes first, so they stay together.

**None of these three has been measured,** alone or together: with one shard to a stripe, a small cluster does not have the problem.

## Why it still ran at its floor

On 108 machines the merge [stayed near its floor](many-machines-again.md#the-third-try-on-839fb7da). We suspected noise, and found two causes. **Neither fix has run on many machines,** so we do not know which of them bound there.

- **The longest of many queues always stands.** A hub took the longest of its stripes' queues, and the leader the longest of the voters', and only then was it asked whether that stood.
  Now each stripe's, each index shard's and each voter's queue counts only as far as it was there a heartbeat before. The leader's `Capacity` then waits no further rounds, so the delay is the same.
- **A slow sync looked like a queue.** A sender takes the records that await a sync for one, and with syncs of over 5 ms there are always some. One such disk holds a whole merge at its floor.
  Now a queue that stays for 1.5 s at the floor is excused, up to 50 ms: going slower cannot remove it. The leader does the same, since what it learned in the cut was under a lighter load.

| simulated: a cut of 30 s, and syncs of 12 ms in the other regions | merged in, on two seeds | the others' p99 |
|---|---|---|
| before | 115 s and 115 | 94 ms |
| excusing the 90th percentile, learned by 0.9 ms a round | 14 and 44. It left the floor half taught, and learned no more. | 95 |
| **excusing the longest queue of a second** | 8 and 8 | 94 to 96 |

The first fix is seen only in `crates/log/tests/backlog.rs`, where noise held the merge at 1.25 times its write rate and now lets it pass 8. It has a price: a queue that does stand is no longer found early, in another voter's last report.
With slow stores the p99 rose from 78 ms to 87 and 79, so stores are now filled to 93%. That gives 81 and 75 ms, and 44 and 48 s; on two seeds that had no part in the choice, 76 and 75 ms, and 47 and 46 s.

## A stripe's dedup table

West's replicas were at times silent for a second, once a minute, which is how often a table of 37 MB was saved. A replica also keeps each other region's table, and decoded and encoded that whole.
All of it now goes [in steps](../crates/replication/src/dedup/in_steps.rs) of 128 KiB. These are a thread's processor times, in ms, for 30,000 clients and 33 MB, from one run.

| | in one turn | in steps: all of them; the longest |
|---|---|---|
| record its own table's positions, and encode it | 165 | 159; 0.5 |
| decode another region's | 106 | 108; 1.9 |
| encode that, and free it | 100 | 90; 3.9 |

So with three regions a replica stood still for about 580 ms a minute. A trim point is now taken where the checkpoint begins, since that has no later fold's positions.

## On one machine

`cut-one-machine.toml` ran once at its full rates, with the whole cut, on 32 quiet cores with its disks in memory. The load ended 120 s after the heal, and not 320.
**West opened about 115 s after the heal, under load, where the aim is 100.** An earlier build took 145 on another machine; there was no run without these changes. Its archive and stream were current about 10 s later.
The run was stopped while its answers were being checked, so **there is no report,** and we do not know whether a subscriber fell out. These figures are from `status`, every 7 s.

| seconds after the heal | 7 | 22 | 39 | 60 | 81 | 102 | 109 | 116 |
|---|---|---|---|---|---|---|---|---|
| west's backlog, in millions | 51.3 | 48.8 | 40.7 | 28.5 | 16.0 | 4.3 | 0.2 | open |

- After the first 22 s it fell by 560,000 a second, so the merge ran at 7.7 times west's own rate. In one sample two stripe threads were 95 and 97% busy, and we take those for the limit. The cluster has two stripes.
- In those 22 s west was mostly taking in the others' 5.7 million entries. At full speed throughout, it would have opened after about 92 s.

A second cluster ran during that cut, on ten of the cores, and [refused most writes while it rejoined](bugs/rejoin-refuses-regional-writes.md).

`lagging-archive.toml` ran with its full 20 minutes at scale 0.005, on b06c94e2, which is before these changes, on a machine with a load of 80 to 340. The archive was 1.74 million positions behind, and current 121 s after it was let go, through the crash.
No call failed, and 4,043,411 answers were checked with no breach.

## Left as it is

- A backlog is no class of the allocator. It has an estimate of its own, for each sender and for the leader, which starts again with a new one.
- A checkpoint is still one write to the log's disk, and the syncs behind it wait. One that another replica asks for, to fill its gaps or to rebuild a region, is still made in one turn.
