# One task for each role, one for each link, and threads only for what blocks

**The problem.** A verdict crosses about a dozen hops, and a hop's cost is mostly not ours: it is
system calls, and waking a thread. Every figure here is from a machine that was shared, with two to
four runnable threads for each of its 32 cores. Trust the comparisons more than the numbers.

## The shape

This is still the shape of a node of one core. For more, see [seats-and-rounds.md](seats-and-rounds.md).

A role takes its whole inbox, steps, ticks, and encodes its messages straight into the open frame
of each link. The link's task writes that frame. Sockets, roles and links share one runtime, so on
one core a message goes from `recv` through its role to `send` with no thread woken. A log write
costs two hand-offs, to the disk's thread and back. A store's job costs two as well, but its answers
are sent from the job's thread and do not go back through the role.

## Who writes to the socket

The other way is for a role to write to an idle socket itself at the end of its turn: "Try writing
to an idle socket from the role's own task" (14dae42). Three nodes on loopback; each role on the
first sends 200 bytes to the other two and waits for both. CPU for each message, in three runs:

| threads | roles | a task for each link | the role writes |
|---|---|---|---|
| 1 | 1 | 24.5, 6.2, 9.0 µs | 20.0, 22.2, 5.8 µs |
| 1 | 4 | **4.8, 2.0, 2.2 µs** | 5.9, 10.3, 4.0 µs |
| 3 | 1 | 26.2, 14.5, 9.5 µs | 10.5, 13.5, 8.2 µs |
| 3 | 4 | 20.6, 21.1, 15.3 µs | 15.3, 17.6, 7.4 µs |

We expected writing directly to win everywhere. It wins with several threads, where waking a link's
task wakes a thread. It loses on one, where the link's task runs after all the roles and sends their
messages together. Run side by side on the benchmark at scale 0.02, it used about a tenth less CPU,
and in every pair had the longer median wait; the machine was too busy to say more. We kept the
task: small machines have one core, it is simpler, and it writes to any stream, which TLS will need.

The larger effect is the other one in the table: four roles cost several times as much on three
threads as on one. That led to keeping each role on one thread.

## Noticing a dead connection

TCP's retransmissions back off to minutes, so a connection that has lived through a long cut stays
useless long after it. The kernel's own timeouts do not see through a proxy. So a receiver returns
one byte every 400 ms while it is being sent anything, and a sender that is owed one for a second
hangs up. It then starts a new attempt every 150 ms, without waiting for the last, and keeps only
the last half second of its queue.

After an 8 s cut of the far region, a node there had made six new connections in 0.17, 0.26 and
0.29 s, and gave its first global ack in 0.76, 0.54 and 0.77 s.

**That took a slow network for a dead one.** Past a round trip of 600 ms a receipt could come after the second was up, and past 1 s
(667 ms with TLS) no handshake fitted its 2 s. At 2 s every region was cut off for good.

| option | |
|---|---|
| longer timeouts | Every short cut would cost 3 s or more, which is all that promise 19 allows. |
| timeouts from the measured round trip | A link that slows down suddenly is still hung up on, and the new connection costs two or three of its new round trips. The first connection has nothing to go by. |
| **dial beside the silent connection** | An answer takes one round trip and a new connection two, so whichever comes first says whether the network is slow or the connection dead. It needs no estimate. A link that is both slow and seldom used makes some needless attempts. |

Attempts get 1, 2, 4 or 8 s, each half as often as the one before, so that about as many are open during a cut as before.

## Being idle

An idle demo is nine nodes exchanging 5,900 heartbeats a second. Three were measured side by side:

| | frames a second | cores, with the relays |
|---|---|---|
| at first | 2,010 | 0.27 |
| stores and followers on the node's beat | 1,650 | 0.23 |
| **and every node's beat on the machine's clock** | 1,500 | 0.19 |

Of the 0.19, a third is the relays and under a quarter is the roles. What is left can only be had
by sending fewer heartbeats. Held to two cores, the demo was ready in 2.3 s, and the median write
took 50, 56 and 100 ms in its three regions, against a floor of 40, 40 and 80.

Later, two cheaper ways were tried, in four demos side by side on a very busy machine, for two spells of 10 s. Neither was kept.

| | cores | context switches a second |
|---|---|---|
| as it is | 0.165, 0.168 | 3,000 |
| no relay inside a region, so that one node cannot be cut off | 0.152, 0.155 | 2,600 |
| the relays deliver on a grid of 2 ms | 0.168, 0.171 | 3,000 |
| both | 0.153, 0.155 | 2,600 |

Half of the time is the kernel's, and no function of ours has over 2%. **Beating more slowly when idle was not built.** A
leader that died, or a region that was cut off, late in a lull would not have been noticed yet, and the first transaction
afterwards would wait out the election. That is the number that matters most, and the saving is a fiftieth of a core for each node.

## Stopping

On SIGTERM a node first resigned and left as soon as it led nothing. That gained nothing: the longest
write elsewhere was 0.46 to 0.50 s, against 0.50 to 0.55 s after SIGKILL. Others were still following
its tapes, and had to notice its silence. It now stays for three more heartbeats, and the longest
write is 0.11 to 0.12 s.
