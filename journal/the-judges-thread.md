# The judge's thread

**The problem.** Every hub judges every transaction, on the thread that also votes and seals. At the whole peak that thread
was 50 to 95% busy on VMs, and a checkpoint of a full table of ids stopped it for up to 255 ms.

**What it was doing: waiting for memory.** The allocator was a fifth of a real hub's profile, and not for the number of its calls.
Each commit left two tiny allocations alive for the length of the window, so every free list was scattered over the heap.
And a fold was decoded when it was proposed, into 1.3 KB in ten pieces for each transaction, and judged a round trip later, when
those had left the cache.

## The steps

`cargo run --release -p meridian-lab --example hub_load` runs real hubs and stripes at 120,000 transactions a second, without
sockets or disks. These are from a busy machine, with the versions of each row running at once; only the ratios mean much.

| step | µs for a verdict, before and after |
|---|---|
| shares are encoded from the ruling, and probes are built only for stripes that are asked | 11.3, 11.2: nothing |
| with that: small changes lie inline, four times as many chains, and lookups in a tight loop first | 10.4, 7.8 |
| a block's proposals stay packed, and are decoded twice while the cache is warm | 7.8, 6.7 |
| the sequencer lists what plain writes could overtake, so they are decoded once | 6.6, 5.6 |
| on a quiet machine: one-byte fields are encoded without a `memcpy`, and the chains of written entities are prefetched too | 5.7, 5.0 |

The example prints a digest of every ruling's bytes, and each step left it the same. The first two also left the traces of 170
simulator seeds the same. No thread was added.

**Wrong guesses.** We began with copies and allocations that were in plain sight, which gave nothing. After the first two rows,
nine real hubs at 40,000 a second on a quiet machine had gone only from 5.2 cores to 5.0. Decoding *twice* was quicker than decoding once.
And `memcmp` on an empty string literal, the name of the account that has no token, was 5% of the thread.

## On real processes

**120,000 a second has been shown for the hub alone, and not through real processes.** In the example, on a quiet machine, three hubs took 4.96 to 5.07 µs a verdict,
or 60% of a thread, beside the peak's plain writes. Their longest turn was 2.7 ms, and their digests were those of the step before. That has no sockets, TLS or disks.

A real hub's profile is the same, and flat: decoding is about a third, the allocator and `memcpy` a sixth, and the kernel a tenth. No second hog was hiding there.

For a flood we took `peak.toml` with no hot transactions, a hundredth of its plain writes and next to no other reads, 200 to 600 transacting clients, and a million containers. A region had three hubs and six workers, all on one quiet
32-thread machine. Each line is one run, from a standing start, over about its fifth to eighth seconds. The answers were not checked. Positions count resends too, and plain writes, of which 5,000 to 11,000 a second were offered.

| regions | offered a second | positions ruled on | commits answered in time | busiest main thread | hubs' threads | mean read; mean verdict |
|---|---|---|---|---|---|---|
| 1 | 80,000 | 37,000 | 26,000 | 0.90 | 0.33, 0.42, 0.55 | 0.4 s; 2.4 s |
| 1 | 120,000 | 59,000 | 16,000 | 0.93 | 0.36, 0.37, 0.63 | 1.4; 3.1 |
| 1, before the last step | 120,000 | 52,000 | 29,000 | 0.93 | 0.35, 0.44, 0.55 | 0.5; 2.1 |
| 1 | 180,000 | **74,000** | 18,000 | 0.91 | 0.43, 0.44, 0.75 | 1.9; 2.4 |
| 3 | 80,000 | 39,000 | 4,500 in east | 0.55 | 0.34 to 0.61 | 0.3; 3.1 |

So those hubs ruled on at most 63,000 to 74,000 transactions a second. The followers took 6 or 7 µs for each, and the leader, which also decoded and packed every proposal, 10 to 12. With three regions a
leader does that for a third of them, which makes 90 to 100% of a thread at 120,000. That is arithmetic, and not a run.

**Why a flood gave so few answers.** Nothing bounded the transactions on their way to the sequencer. Credit goes by the queue from a ruling to a store, which stayed under the
transactions' window, so gateways sent all that came. Those then waited for seconds in links and at the leader, were sent again after 800 ms, and were ruled on when their callers had been told `unknown`.
We first blamed the wait for credit, which was wrong. We did not run again an earlier pair, in which a flood gave 25,000 and 30,000 verdicts a second with credit, and 32,000 and 48,000 before it.

A gateway now [runs only so many transactions at once](../crates/roles/src/gateway/admission/mod.rs), and the rest wait where they can be refused. The same flood, with next to no plain writes, in single
runs on a machine whose host took one to five cores. The later build has some other work in it too.

| regions | offered a second | commits a second, without and with | `unknown` a second | mean verdict, s |
|---|---|---|---|---|
| 1 | 80,000 | 23,000; 62,000 | 18,000; 21 | 2.3; 0.4 |
| 1 | 120,000 | 12,000; 62,000 | 112,000; 455 | 2.5; 0.4 |
| 1 | 180,000 | not run; **14,000** | 4,200 | 1.2 |
| 3 | 80,000 | 7,100; 14,000, in east alone | 13,000; 58 | 2.4; 0.8 |

At 120,000 the hubs ruled on 75,000 a second, with their threads 51 to 78% busy. **At 180,000 commits still collapse.** Reads then wait 1.5 s, and the gateways' threads are full, we suppose with reads and refusals.
At first a transaction kept its slot while it waited for a store, so a shard with no live copy could hold up transactions that did not need it. It now takes the slot when it is ready
to send, and waits for one with its pre-read in hand. So in a flood a transaction with conditions may queue twice, and be refused after its pre-read. The flood was not run again.

## Checkpoints

- *Encode on another thread.* The table would have to be copied first, or made of shared pieces, and a role has no threads.
- *A checkpoint for each part of the table, at different folds.* A quota spans the parts, so they cannot be replayed apart.
- **Chosen: copy-on-write.** The judge encodes 128 KiB each millisecond. A session that is about to change before its turn is
  encoded first ([`snapshot.rs`](../crates/replication/src/dedup/snapshot.rs)). The bytes are those of encoding it all at the start.

With up to 290,000 clients, on a quiet machine, a hub's longest turn fell from 86 to 113 ms, to 23 to 25. We did not find out what
that last turn is; the table's index growing would explain it. The write still holds up that hub's disk, so lanes checkpoint at different
times. A stripe's table is still encoded at once, but no transaction waits for one stripe replica.

## A judge that is behind

On VMs, a region whose judges had fallen behind stayed so for 20 s. Being behind made work in three ways. The judge tried folds that
it then copied. A copied ruling left a gap in its filter, so the next folds asked every screen. And every open question was repeated to
all screens each 100 ms. It now tries no fold that it has a copy for, feeds its filter while it copies the last 128, and repeats
only its eight oldest trials. This came from reading, and **we have not measured it**: the simulator has no shortage of CPU.

**What is left.** A read that is older than the filter, 0.8 to 1.6 s at the peak, makes every hub decode its fold twice and ask that stripe.

The `hub_load` example has since been removed. Commit b5a9967 has it.
