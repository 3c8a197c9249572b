# Holding real processes to promise 19

**The problem.** The simulator has no handshakes, no client library and no machine of its own to stall. And the demo's three nodes to a
region hide most sick machines, since a hub there cannot lose the stripes beside it. So [these tests](../crates/cli/tests/progress) run
three hubs and three workers in each region, with a client at every gateway that is owed progress. No call may wait longer than the bound,
and none may be refused after it.

| the longest wait, in a debug build | before | after, one run | bound |
|---|---|---|---|
| the merger's leader has one worker paused, and cannot reach another | no recovery | 1.6 s | 3.6 s |
| a sequencer's leader cannot reach two workers | no recovery, for transactions at those two | 0.6 s | 3.6 s |
| the same, and it leads the merger | no recovery | 1.6 s | 3.6 s |
| one region is away, and the others are 640 ms apart | no recovery | 2.9 s | 6.2 s |
| 334 ms each way on the merger's leader | mostly about 1.6 s; one run had no recovery | 0.6 s | 3.6 s |
| every round trip becomes 2 s | no recovery | 8.3 s | 13 s |
| one region dies, and the others are 2 s apart, with TLS | no recovery | 7.2 s | 13 s |

"No recovery" is within the bound and 2 s more. The cases at 2 s needed [the transport](transport-and-threads.md) changed too.

**What we guessed wrong.** We first took the leader's "neighbours" to be the other two hubs, and that passed. It was the workers that mattered.

We also first failed any call that the client had sent twice. But it does that by design when a gateway is silent for a third of a second, which
on a crowded machine says nothing of the cluster. The gateways' own count of refusals is exact.

**They go by the clock,** as the promise does. So they are a step of their own in `cargo xtask test`, one at a time, which takes about 80 s.
They passed on two cores. With a hundred other runnable threads on 32 cores, the last case failed 6 times in 15, with late refusals or a node that did not answer
for a second. With priority over those threads it passed 15 times in 15.
