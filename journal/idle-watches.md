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

Three things in [that design](../crates/roles/src/gateway/stores/tail.rs) are less obvious.

- **A filter outlives its call.** Otherwise each progress mark would be followed by a query, to cover the gap before the next call.
- **Only a filter that has just matched nothing is kept.** So a busy subscriber to a share of the log adds nothing to the tail.
- **Waits have jitter.** Watches that began together would be answered in one turn, every second.

## Measured

One node takes up to 100 commits a second, without and then with 9,000 watches over HTTP that match nothing. The machine's load average was over 200 for the first two rows, and about 120
for the third, so the rows' waits are not alike.

| | cores | a commit's p50, ms | its p99 |
|---|---|---|---|
| polling, in a release build | 0.19, 1.21 | 8, 85 | 27, 226 |
| the tail, in a development build | 0.19, 0.36 | 10, 23 | 44, 186 |
| and with jitter, three runs | 0.21, 0.48; 0.21, 0.47; 0.22, 0.50 | 9, 11; 10, 12; 10, 12 | 21, 29; 26, 29; 24, 28 |

Beyond the idle cost, a commit took 2.6 ms of CPU with no watches and 3.2 with 3,000.

**Both targets are missed so far:** 9,000 idle watches were to cost 0.1 core and 2 ms of p99, and cost 0.27 and 2 to 7. No release build has been measured.
What is left is the progress marks: nearly one a second for each watch, at about 33 µs each, with a flat profile. Jitter appears to trade 0.1 core for the shorter tail, since fewer marks share a wake-up.
A mark every three seconds would meet the first target, but the guide promises about one a second.

**We guessed wrong** that the simulator's ordinary seeds would cover this. Their watches seldom repeat a filter, and a planted watch that skips to the tail
went uncaught for as long as we let them run, about three minutes. [A story](../testing/sim/src/progress/watches.rs) now has 90 quiet watches.
