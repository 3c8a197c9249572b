# Sessions that run no transactions have threads of their own

*Superseded by [threads-by-load](threads-by-load.md), which deleted these threads.*

**The problem.** At the whole peak a gateway takes 18,000 calls a second on 1,600 connections, and four in five are plain
writes and gets. [Half of a call's cost](cost-of-a-call.md) is its socket. On one thread, a transaction waits behind all of those.

**Options.**
- *A gateway role on each core.* Each would be one more peer for every hub, stripe and store, and messages
  between roles are already [what limits a large cluster](a-thousand-nodes.md). Not built.
- *One thread for everything.* It is the cheapest, partly because it is full.
- *A balancer* (removed in 99c36a1) kept sessions on the role's thread while that was under half busy, and moved an eighth of them every
  100 ms, those that run transactions last. At the peak the role alone is about that busy, so transactions could be moved too.
  And each answer woke the other thread with a system call of its own.
- **A plain rule** (`front/src/bulk.rs`). A session stays on the thread that accepted it if one of its last 64 calls was a
  transaction. Otherwise it goes to a **bulk thread**, which works in rounds of 2 ms and takes its answers in batches.

## Measured
One gateway with a twenty-fourth of `peak.toml`, among eleven nodes laid out as for the whole peak, with TLS and tokens, no distance between regions, and files
in memory. Runs of 10 s, two at a time on 16 cores each; all are listed, in the same order in each column. Above the last two rows, the host was
very short of cores in each first run, less so in each second, and hardly in the third.

| | gateway, in thousandths of a core | cold p99, ms |
|---|---|---|
| the balancer | 1,042, 1,140, 1,179 | 310, 113, 31 |
| one thread | 772, 831 | 141, 106 |
| **two bulk threads, rounds of 2 ms** | **1,021, 1,056, 1,032** | **122, 40, 16** |
| rounds of 0.5 ms | 1,064, 1,174 | 135, 24 |
| rounds of 4 ms | 1,000, 1,033 | 77, 25 |
| one bulk thread, which leaves less slack | 985, 1,006 | 46, 25 |
| rounds of 1 ms on the role's thread | 1,041, 1,046 | 65, 26 |
| at twice the load: the balancer, and the rule | 1,419; 1,545 | 522; 24 |
| at a quarter of the load: the same | 411, 418; 452, 456 | 15, 14; 14, 14 |

So the rule has the shorter tail, and saves a twelfth of the cores at the peak. It costs a tenth more at light load, where a get's p99 rose from 5 ms to 9.
A caller who waits for each answer would keep a thread napping, so a nap is now at most 16 times the work before it (`node/src/pace.rs`).

**We guessed wrong** that long rounds would halve the cost. What a call touches has [left the cache](cold-misses.md), however many calls share its round.
The kernel is 57% of a bulk thread, at one receive and one send a call, and no read comes back empty. Only fewer connections, or more writes in a call,
would change that much. Sending a lone TLS record with `send` and not `writev` is worth 3% by the profile; it came after these runs, and was not timed.
A link's pings add 3% to depots' packets in a healthy cluster, which is not worth a slower failover.

## The generator
In the same runs it went from 1,204, 1,185 and 1,161 thousandths of a core to 983, 942 and 900. Threads that have only depots now work in
rounds of 2 ms, which count in the waits of updates and gets. And its monitor used to dial every node ten times a second, with a
look-up of its name and a TLS handshake; it now keeps a connection. Dispatchers' rounds stay at 0.15 ms: 0.5 would save 45, but a transaction waits for three.

**Its bursts of lateness are waits for a core.** In the run of ac3c8b1 on [33 machines](whole-peak.md), the worst lateness in each ten seconds followed the worst machine's time
in the run queue (correlation 0.87, of 11 points), and a machine's time in that queue followed what its host took from it (0.80, of 264).

## What is left
A turn of the role starts every other call, but only so many plain writes (`node/src/host/backlog.rs`), so that a burst of them does not
lengthen the turn that a transaction shares with it. Express gateways stay: they exist so that a hub tells few gateways of each fold.

The role has one thread, and it is over half busy at the peak. A third of its time, and two of its packets in three, go to its links with other nodes.
Most of those carry a get or two to one thread of one machine, so fewer key-value threads would mean fewer packets. [Handshakes have another thread](a-flood-of-connections.md).
An HTTP or gRPC connection cannot move: a gateway with more than two cores to spare accepts connections on as many other threads, and
otherwise the role's thread does. The planner still counts a gateway as one thread.
