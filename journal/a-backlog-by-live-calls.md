# A backlog is paced by what live calls feel

**The problem.** On 108 machines, a backlog of 50 million entries was merged at its floor of 1.25 times its write rate, and four times as fast once the load had ended.
The merger's leader followed the longest queue of any stripe replica at any voter: the worst of 66. It passed over one straggler, and excused at most 50 ms of the rest. Among many machines, more than one is always slow.

[A simulated story](../testing/sim/tests/rejoin.rs) shows it. One stripe replica in each other region sends its packets 70 ms late. Calls go round those replicas, and the merge did not.
All figures here are simulated, for seeds 1 and 2, after a cut of 30 s. The other regions' p99 is usually 57 and 55 ms, and the tests allow 1.5 times that.

## The leader

It now follows the longest of four queues that flow control already measures: at the gateways' cores, the hubs, the stripes and the key-value stores. Each of those is a median or a best copy.
It yields at 40 ms, before plain writes do at 50. It still folds only what a quorum in each region has, and still leaves the stores some idle time.

| | two slow machines: merged in | slow stores: p99; merged in |
|---|---|---|
| the longest queue | 76 and 77 s | 77 and 76 ms; 44 and 48 s |
| live calls' queue, with a target of 25 ms | | 84 and 78; 41 and 42 |
| and stores filled to 91%, not 93% | 7 s | 75 and 75; 46 and 48 |
| **and a target of 40 ms** | **7 s** | 77 and 77; 42 and 43 |

In the first and third rows the machines were slow from the start of the run, and not of the cut. The last two rows were chosen on these same seeds. We took 40 ms because a queue that stands above the target, whatever its cause, holds a merge at its floor, and noisy machines have queues with no backlog at all.

**The ceiling** is ten times the backlog's write rate. It costs under half a second here. It is there for real cores, which slow live calls before any queue stands: a prototype without one made the others' p99 3.5 times usual on a busy machine.
That prototype's ceiling of seven would make up a cut of ten minutes in 100 s, and ten allows 67 s. The price is that no cut is made up in less than a ninth of its length, unless 1 MB a second does that.

**What went:** 112 lines net of the log and the roles, and 95 in all. They were the longest and the usual queue (`USUAL_STEP`, `MAX_MEDIAN`), the leader's use of the unavoidable queue, the straggler rule, the rule that a silent voter counts as a full queue, and each hub's two sets of queues to its lane's stores.
`Readiness::queue`, `Readiness::borrowed_queue` and `StripeReport::store_queue` stay on the wire while edition 2 is written. A slow replica is now left behind, and catches up from the log as one that was down does.

## The senders keep their controllers

*They have since been [replaced](a-backlog-in-portions.md).*

We meant to delete those too, since the prototype did well without them on disks in memory. They are what protects a slow disk.
In the noisy column, every machine is paused for half of the time, and its packets are held for half of the time, in slices of 5 to 80 ms. That story was not kept.

| a sender's signal | slow disks: p99 | noisy: merged in |
|---|---|---|
| **one sample of the follower's disk queue in each round, standing for three, as before** | 76 and 75 ms | 15 and 21 s |
| none: only the window of 4 MiB | 2 s; **7 and 256 transactions failed** | 8 and 8 |
| an ack after every sync, and each round's shortest queue, standing for three | 237 and 231 | 10 and 9 |
| the same, for one round | 113 and 104 | 12 and 10 |
| each round's median, for one round | 84 and 77 | 12 and 12 |
| the median, counting the records just synced, for one round | 62 and 62 | 19 and 42 |
| the same, standing for three | 108 and 67 | 9 and 11 |

No signal won both columns with a margin, so nothing changed. **On a noisy fleet the senders, and not the leader, now set the pace:** the leader's change alone gained nothing in that column, which read 16 and 19 s before.

Shipping only a little ahead of the fold was not built. A rejoining region learns how far it is folded only once it has replayed what it missed, which took 160 s on 108 machines.
The next thing to try is at the receiver, which sees its own disk with no round trip between: hold a backlog's messages in memory, and write one small piece for each sync.

## The logs' extra writes

During the merge on 108 machines, east's logs wrote 575 MB a second, against 97 before. We infer that [compaction](../crates/storage/src/log/compaction.rs) did it: with under a quarter of a disk free it copied up to eight bytes to free one, although 20 GB were left.
It now does that only if the log also has no room to double, beyond the disk's reserve. In [its test](../crates/storage/src/log/tests/compaction.rs), 69 MB of records cost 160 MB of writes before, and under 101 now. That has not run on many machines.

## Forwarding, which lost

[This prototype](forward-while-behind.patch) lets a gateway whose region is catching up forward transactions to another region. On nine real nodes, the region then had verdicts at once, and not 38 s after the heal.
But a forwarded transaction comes before its own region's earlier `regional` acks, which weakens promise 11, and the checker caught that. It also adds a second path for every call, with its own duplicates and refusals.
All that would save two minutes of a twelve-minute outage, and the client libraries can already go to another region.
