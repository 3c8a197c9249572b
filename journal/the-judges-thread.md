# The judge's thread

**The problem.** Every hub judges every transaction, on the thread that also votes and seals. At the whole peak that thread
was 50 to 95% busy on VMs, and a checkpoint of a full table of ids stopped it for up to 255 ms.

**What it was doing: waiting for memory.** The allocator was a fifth of a real hub's profile, and not for the number of its calls.
Each commit left two tiny allocations alive for the length of the window, so every free list was scattered over the heap.
And a fold was decoded when it was proposed, into 1.3 KB in ten pieces for each transaction, and judged a round trip later, when
those had left the cache.

## The steps

`cargo run --release -p meridian-roles --example hub_load` runs real hubs and stripes at 120,000 transactions a second, without
sockets or disks. These are from a busy machine, with the versions of each row running at once; only the ratios mean much.

| step | µs for a verdict, before and after |
|---|---|
| shares are encoded from the ruling, and probes are built only for stripes that are asked | 11.3, 11.2: nothing |
| with that: small changes lie inline, four times as many chains, and lookups in a tight loop first | 10.4, 7.8 |
| a block's proposals stay packed, and are decoded twice while the cache is warm | 7.8, 6.7 |
| the sequencer lists what plain writes could overtake, so they are decoded once | 6.6, 5.6 |

The example prints a digest of every ruling's bytes, and each step left it the same. The first two also left the traces of 170
simulator seeds the same. No thread was added.

**Wrong guesses.** We began with copies and allocations that were in plain sight, which gave nothing. After the first two rows,
nine real hubs at 40,000 a second on a quiet machine had gone only from 5.2 cores to 5.0. Decoding *twice* was quicker than decoding once.
And `memcmp` on an empty string literal, the name of the account that has no token, was 5% of the thread.

## On real processes

**120,000 a second through a real hub has not been shown.** `meridian bench` cannot offer that on one 32-core machine: at 80,000 and
120,000 its generator fell behind and most calls were refused, with the hubs' threads half idle. With nine real hubs, stripes and gateways, but no
stores, reads, plain writes, TLS or latency, and only 72 client names, a hub's thread was 29 to 38% busy at 40,000 a second (one run, on a busy machine, before the last step).
Offered 120,000 on an overloaded machine, that cluster gave 25,000 and 30,000 verdicts a second with its hubs under half busy, and the build from before
these steps, and before admission by credit, gave 32,000 and 48,000. Something other than the hubs' threads limited both, and we did not find what.

## Checkpoints

- *Encode on another thread.* The table would have to be copied first, or made of shared pieces, and a role has no threads.
- *A checkpoint for each part of the table, at different folds.* A quota spans the parts, so they cannot be replayed apart.
- **Chosen: copy-on-write.** The judge encodes 128 KiB each millisecond. A session that is about to change before its turn is
  encoded first ([`snapshot.rs`](../crates/replication/src/sessions/snapshot.rs)). The bytes are those of encoding it all at the start.

With up to 290,000 clients, on a quiet machine, a hub's longest turn fell from 86 to 113 ms, to 23 to 25. We did not find out what
that last turn is; the table's index growing would explain it. The write still holds up that hub's disk, so lanes checkpoint at different
times. A stripe's table is still encoded at once, but no transaction waits for one stripe replica.

## A judge that is behind

On VMs, a region whose judges had fallen behind stayed so for 20 s. Being behind made work in three ways. The judge tried folds that
it then copied. A copied ruling left a gap in its filter, so the next folds asked every screen. And every open question was repeated to
all screens each 100 ms. It now tries no fold that it has a copy for, feeds its filter while it copies the last 128, and repeats
only its eight oldest trials. This came from reading, and **we have not measured it**: the simulator has no shortage of CPU.

**What is left.** A read that is older than the filter, 0.8 to 1.6 s at the peak, makes every hub decode its fold twice and ask that stripe.
