# Threads by load, and sessions in the gateway's turn

## The problem

On real machines gateways and their connections took 45 of 97 cores, and a gateway's thread waited for a core for longer than it ran ([where the time goes](where-the-time-goes.md)).
A worker of three or more cores had four busy threads whatever its load: the gateway, a bulk thread, the stripes and the key-value stores. Each pair of threads on two nodes had its own connections, and each client's connection was a task.
A prototype with one thread for a worker saved 12% of the cores and half the sleeps at a light load. At 0.3 of the peak that thread filled, and the p99 went from 61 to 400 ms.

## Threads

A worker's roles share one thread until it is 60% busy. The gateway then moves to its own thread, and after it the key-value stores and further stripes ([`balancer.rs`](../crates/server/src/executors/balancer.rs)). Hubs keep their threads.

| question | chosen | not chosen, and why |
|---|---|---|
| What decides? | The thread's measured load, every 100 ms. | Planned work is in no existing cluster file, and says nothing of a burst or a failover. |
| What moves? | A role's task, between two of its turns. | One thread could drive several runtimes in turn, but every connection would stay, and so every frame. A work-stealing runtime wakes a second thread whenever two tasks are ready. |
| Where do a moved role's messages go? | A node answers a role on the thread that it last heard it from. That needs no new message or format, and a node of 0.3.0 simply looks like one whose roles have all moved. | Keeping all connections on the shared thread gives the fewest frames, but a transaction would cross threads four more times, at half a round each, and so would each link of a chain. |
| And a stripe's? | They stay on the shared thread. | Some lead to other regions, where a new connection takes three long round trips. |
| How long is a round? | 1 ms. It was 0.5 for a gateway, 1 for stores, 1.5 for stripes and 2 for bulk threads. | Rounds of 3 ms on nodes that no transaction crosses. With cells, transactions read most nodes' stores; and the gateway's role now holds gets back by itself, so they would wait twice. |

The options that were not chosen were not built. The reasons are arguments, and not measurements.

**The first rule split too readily.** One window over 60% moved a role, and it came back only after thirty calm windows in a row. On a crowded machine, six of nine workers had all their roles apart by the end of a run of 15 s, though they had needed only two threads for most of it.
Decisions now follow a moving average, unless a window is over 85%. The time in which a thread had no core counted for up to half of a window, and now counts for a third.

## The table

The gateway's turn polls its clients' sockets, decodes, runs the role and sends the answers ([`session/table`](../crates/server/src/front/wire/session/table/mod.rs)). The tests of limits, tokens, revocation and memory passed on it unchanged.

- **Fairness.** The table goes by the time that each tenant has used, and not by reads: one read of 16 KiB may hold 300 calls, and another only one. Sending is shared in the same way.
- **Large messages.** Those of 256 KiB or more are decoded on another thread, as they were already encoded. Before, a large request was decoded on the connection's thread.
- **The connection's task remains,** asleep, so the listener's count of places, evictions and reviews of tokens are as they were. To disconnect a client it shuts the socket down, which the table sees.
- **gRPC sessions** share the table's limits and its queue of answers, but keep their task.

**Deleting the bulk threads outright was wrong.** Sockets are over half of a gateway's work. With them all in its turn, its thread was 75 to 78% busy at 0.3 of the peak on three nodes, so 0.45 could not have fitted.
So a gateway has a table for each helper thread that its node has cores for, and lends them when it is 75% busy. That is the same table and the same rule, and no session is moved by what it calls.

## What it gained

On a quiet machine of 32 cores, release builds, 15 s and `--data-scale 0.01`. The new build had the first rule, no lending, and cells. These are the cores of each kind of thread.

| | 392a65a0 | threads and table |
|---|---|---|
| `--scale 0.3`: all | 17.7 | 16.9 |
| gateways and their connections | 6.8 | 6.0 |
| stripes and key-value stores | 4.5 | 4.5 |
| cold p50; p99, in ms | 62; 250 to 400 | 64; 190 to 340 |
| `--scale 0.2 --nodes 12`: all | 17.6 | 15.8 to 16.2 |
| gateways and their connections | 5.8 | 4.8 |
| cold p99; the read's p99, in ms | 70 to 99; 4 | 90; 10 |

At both loads the gateways had their own threads, so their gain of 12 to 17% is that of the table and of the longer round. **Shared threads save only at lighter loads.**
The next runs were on eight crowded cores, once each, with the layout of 0.3 of the peak and no cells in play. Only their counts can be trusted.

| | before | after |
|---|---|---|
| three regions at 0.03: thousand frames; sleeps, a second | 34; 33 | 34; 21 |
| one region at 0.03, with TLS and tokens | 8.4; 13.7 | 8.0; 10.0 |
| one region at 0.1 | 10.3; 10.6 | 6.4; 7.3 |

`noisy.toml` was run only at 0.01, where a node has one thread. It showed no breach and the same counts, and had too few transactions for a p99.

**The guess of 29 µs a call, from the prototype, was wrong.** A call costs 46 µs at 0.3 of the peak, and it cost 52. This is where a gateway's time goes, from stack samples of one region at 0.07, with its table lent.

| | share |
|---|---|
| one `send` for each answer, which on loopback includes the client's receiving it | 23% |
| one `recv` for each request, nearly half of which is TCP's ack | 7% |
| polling and sleeping | 7% |
| decoding requests, and encoding answers | 10% |
| the role: starting calls 15, and other nodes' answers 9 | 24% |
| frames to and from other nodes | 11% |
| the table, admission and the hand-over of a lent table | about 12% |

The benchmark's clients each send a few calls a second, so no system call serves two. No function of ours takes 3%. What is left is work for each call, and not turns: fewer cores need clients that share connections, or a cheaper role.

## Memory is charged once

[The gateway in parts](gateway-in-parts.md) left a request charged twice, to two pools of one size. The front end's rules are the documented ones, so the role no longer charges a request, and its pool holds only what calls fetch.
Both pools can now be full at once, which the node's plan for its memory already allowed for. The simulator's gateways have no front end, so nothing there bounds requests but the scheduler's queues.
The front end's rules were five semaphores for each tenant, and are now one pure ledger ([`flow/tenant`](../crates/flow/src/tenant/mod.rs)). Neither change was measured: they were made for the sake of the tests and the reader.

## Under faults

One secured region ran for 32 s with two bursts of three times its load, a node killed in the first and one paused in the second. Roles moved and tables were lent. 620,791 answers were checked, with no breach and no call left unanswered.
That build had the first rule for splitting, and the semaphores. No run has mixed nodes of several threads with nodes of 0.3.0.
