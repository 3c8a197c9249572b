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

It is now a [`Capacity`](../crates/flow/src/capacity.rs), like every other rate, and the old controller is deleted. Only a queue that has stood for three rounds lowers it. A store's queue is that of each shard's best copy.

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

## Left as it is

- **A queue on every other heartbeat still holds a backlog back.** The leader takes the longest of the voters' last reports, which span two heartbeats, so we think that such a queue seems to stand. Each voter's own standing queue should be taken first.
- A backlog is no class of the allocator. It has an estimate of its own, for each sender and for the leader, which starts again with a new one.
- A stripe's dedup table was 37 MB at the peak, and is encoded in one turn. West's replicas were at times silent for a second, at intervals of a minute, which is how often that is done.
