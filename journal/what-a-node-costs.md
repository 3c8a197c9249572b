# What a node's threads, syncs and allocator cost

**The problem.** At a tenth of peak, three nodes a region took 8.5 cores and eleven took 19.4 to 20. On a quiet machine of 32 threads, at cb9ded7:

| cores, and thousands of context switches a second | gateways | stripes | hubs | key-value, index | log writers | the rest |
|---|---|---|---|---|---|---|
| 3 nodes | 2.3, 16 | 1.3, 8 | 2.3, 22 | 1.1, 7 | 0.9, 21 | 0.6 |
| 11 nodes | 5.0, 42 | 4.6, 20 | 3.4, 20 | 3.4, 26 | 1.9, 41 | 1.3 |

The 33 nodes sent 133,000 frames a second, with only 163,000 messages in them. By the profile a frame costs the kernel about 20 µs, and a
switch about 17. Sockets and switches are about a third of the whole; no function of ours has over 3%.

The 30,000 writes to the disk were about 10,000 syncs. On this ext4, which has no journal, each takes three requests: the data, the inode and a flush.
Overwriting, allocating ahead and `O_DSYNC` all took three; only an append takes more (3.6), and files are used again already.

## Fewer threads, and regions that take turns

Single runs of 10 s on the quiet machine, after plain writes were put on one beat. Waits are east's. The experiments are in 2e5f3f1.

| 11 nodes, scale 0.1 | cores | stripes' syncs a second | cold p50 | cold p99 |
|---|---|---|---|---|
| as it was, twice | 19.9, 19.5 | 7,200 | 56, 56 | 79, 65 |
| **stripes and stores on one thread** | 18.2 | 7,200 | 55 | 64 |
| one log for all of a node's stripes | 19.2 | 4,900 | 54 | 62 |
| the same, waiting 1 ms for company | 19.3 | 3,900 | 53 | 61 |
| no rounds | 19.6 | 7,200 | 56 | 70 |
| short scheduler slices on a verdict's path | 19.6 | 7,200 | 56 | 64 |

| 6 nodes, scale 0.25, planning on 8 cores each | cores of stripes and key-value stores | cold p50 | cold p99 |
|---|---|---|---|
| three threads for stripes, and two for key-value stores | 6.6 | 71 | 251 |
| one for each | 5.5 | 60 | 140 |

So [each kind of role gets an equal part of a node's cores](../crates/server/src/executors/mod.rs), where each had half. A worker of eight cores has two threads
for stripes and two for key-value stores, since one would be four fifths busy at peak. On two cores they share one. Archives and streams have lost their own.

**Rounds stay.** Without them no core was saved, and threads waited for a core almost twice as long.

**One log for a node was not kept.** It saved under 3% of the cores. We had expected a third as many syncs, but a leader syncs before its followers have
the batch. And it would cost much: one stripe that cannot trim would keep every other's dead records, unless live ones were copied forward, and
one's damage would be all's. Its gain in the wait came from elsewhere. On one beat, all 72 logs synced at once, and the hubs' syncs queued behind them on the
one disk. So **the regions take turns within a beat**, which is one line, and means nothing where each has its own disks.

In two alternating pairs at scale 0.05 on a busy machine, a stripe's mean sync went from 1.2 and 1.8 ms to 0.9 and 0.7, a hub's from 0.8 to 0.7 and 0.6,
and the cold median from 58 and 55 to 56 and 53. In a pair at 0.1, with the machine saturated, the median went the other way, from 58 to 61.

## The allocator stays

`malloc` is 5 to 18% of a busy thread, mostly one miss on a cold free list. We gave the nodes of one run different allocators, and rotated them
between runs, so that a busy machine weighs on all alike. Three nodes a region, scale 0.2, 15 to 20 s:

| CPU time against mimalloc's, in each run | | |
|---|---|---|
| jemalloc | +7%, +7% | |
| snmalloc | +10%, -1% | |
| mimalloc behind a stack of freed blocks for each thread | -2%, -6%, -6% | It would be our only `unsafe` code. On eleven nodes it gave nothing. |
| huge pages (`MIMALLOC_ALLOW_THP=1`) | -2%, -7%, -12% | A sixth more memory, and [stalls](the-tail.md) while that grows. |

The kernel's zeroing of pages is all growth: faults matched the resident size within 1%, and most came in the first 15 s of load. Purging less changed nothing.

**What we got wrong.** Our first trial of huge pages showed no gain, because there were none: a process that has refused them passes that on to its children.

## Not built

- *A second thread for a hub's sockets.* The kernel, TLS and framing are under a fifth of that thread at peak, and a verdict would cross four more threads.
- *Fewer timers when idle.* Of the idle demo's 0.26 cores (on a busy machine), the node's own timers take under 0.01. The rest is heartbeats, and their relays.
