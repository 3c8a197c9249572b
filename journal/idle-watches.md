# Idle watches wait on one read of the tail

**The problem.** A watch is a series of `Events` calls. Each call waited only for the log to move, and then queried the stream. On a busy log an idle watch
therefore made twenty calls and twenty queries a second. An independent review found that 3,000 of them took an unrelated commit's p99 from 48 to 256 ms.

**Options.** Only the last was built.

| | |
|---|---|
| The stream keeps subscriptions, and pushes | State in the store, which must survive its restarts and a gateway's failover among copies. |
| A gateway reads every entry, and serves watches from memory | At the peak, each of 24 gateways would decode 250,000 writes a second. It would also be a second source of pages, limits and errors. |
| The tail's query carries all the filters | Its size grows with the watches, twenty times a second. |
| **The tail gives only the changed keys, in the buckets that somebody watches** | A watch that one of them passes then reads for itself, as it always did. An event costs one more round trip within the region. |

Three things in [that design](../crates/roles/src/gateway/tail.rs) are less obvious.

- **A filter outlives its call.** Otherwise each progress mark would be followed by a query, to cover the gap before the next call.
- **Only a filter that has just matched nothing is kept.** So a busy subscriber to a share of the log adds nothing to the tail.
- **Waits have jitter.** Watches that began together would be answered in one turn, every second. We added it on seeing the p99 below, and did not measure it by itself.

## Measured

One node, a development build, and a machine with a load average of over 200. So only CPU time means much. Each figure is one run.

| | no watches | with them |
|---|---|---|
| CPU for each commit beyond the idle cost, with 3,000 watches over HTTP | 2.2 ms | 2.5 ms |
| cores at up to 100 commits a second, with 9,000 | 0.19 | 0.36 |
| a commit's p50 and p99 in that run, before the jitter | 10, 44 ms | 23, 186 ms |
| the same two rows for polling, in a release build | 0.19; 8, 27 ms | 1.21; 85, 226 ms |

**What is left is the progress marks:** one a second for each watch, at about 18 µs each in that build. The target of 0.1 core for 9,000 has not been shown, nor the one for latency;
both need a release build on a quiet machine. Fewer marks would meet the first, but the guide promises one about every second.

**We guessed wrong** that the simulator's ordinary seeds would cover this. Their watches seldom repeat a filter, and a planted watch that skips to the tail
went uncaught for as long as we let them run, about three minutes. [A story](../testing/sim/src/progress/watches.rs) now has 90 quiet watches.
