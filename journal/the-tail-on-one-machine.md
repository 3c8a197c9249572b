# At 0.3 of the peak on one machine, the tail is the wait for a core

**The problem.** With `peak.toml --scale 0.3 --data-scale 0.03` on a quiet virtual machine of 32 cores, east's cold p99 was 274 to 315 ms, against 127 to 241 at 953ad49e.
The nodes took only 18 cores. **We guessed wrong** that some role's thread was full, or that gets waited behind applies.

Each row is one run of 24 s, at ef90d812 unless it says otherwise. A thread's wait is its time in the kernel's run queue, in the worst second of the worst thread of each kind.

| | cold p50, p99 | get p99 | generator late, p99 | cores: nodes, generator | threads' waits |
|---|---|---|---|---|---|
| 953ad49e | 67, 191 | 156 | 60 | 18.4, 6.9 | 48 to 68% |
| as it is | 69, 422 | 236 | 101 | 18.1, 7.2 | 49 to 71% |
| six cores planned for each node, and so more threads | 75, 169 | 93 | 55 | 18.8, 6.9 | 50 to 63% |
| 3 GiB of prefaulted heap; the host also took two cores | 124, 554 | 609 | 453 | 17.6, 7.5 | 58 to 77% |
| 953ad49e, **files in memory** | 53, 62 | 17 | 4 | 19.0, 6.8 | 22 to 33% |
| **files in memory** | 52, 61 | 15 | 4 | 18.6, 7.0 | 22 to 34% |
| files in memory, more threads and more heap | 52, 64 | 16 | 4 | 19.2, 6.9 | 33 to 41% |

- **No thread is full.** Over a run, east's busiest was a gateway's, at 46%. No key-value thread passed 37% in any second.
- **No role's thread waits for the disk.** We sampled their states about 15 times a second.
- **The tail needs the disk, but is not mostly its syncs.** Gets and the generator's own starts touch no disk, and are as late as transactions.
- **Threads wait for a core while seven cores idle.** We infer that the kernel stacks them. The one disk takes 370 MB a second from nine nodes, and on a like machine it has one queue,
  whose interrupts all go to one core; that kernel is also set to pack threads onto few cores. We did not test either cause.
- **The two commits do not clearly differ.** The median second had a p99 of 118 ms at 953ad49e and 165 here, and 111 with more threads. The 422 comes from the first two seconds.
  Nor did a run take longer: 106 to 113 s, against 110 and 120.

So runs with files in memory are the ones that compare two commits' latencies at this scale, though they flatter both. The report now gives `thread_waits`.
**Not tried:** giving each node and the generator cores of their own. [That once did nothing](seats-and-rounds.md), on a machine that was full.

## The descriptor table

The samples did catch gateways' threads in an uninterruptible wait for an RCU grace period, five times in the run of 422 ms. Linux waits so when it doubles the descriptor table of a process
that has threads. In a small program on a busy machine, the calls that made descriptors 256 to 4,096 took 23, 32, 39, 39 and 35 ms. With the table grown before the first thread started, which took
0.03 ms, none took a measurable time. Every `meridian` process now does that. Its effect on the benchmark has not been measured.
