# Latency and cuts come from relays, outside the nodes

**The problem.** The demo, the tests and the benchmark need regions 40 to 120 ms apart, and cuts
between them, with no root and no help from the nodes' own code. We care about single milliseconds
above the floor, and a verdict crosses two links, so the relay's error has to be well below one.

A relay stands in front of each node, on one thread, and the cluster file's `via` sends other regions
to it. It reads the hello that opens a connection to learn who is dialling. Measured on a shared
machine with more runnable threads than cores, which is what the p99 shows:

| how the relay waits | lateness each way, median | p99 |
|---|---|---|
| in `epoll_wait`, which counts milliseconds, as tokio's timer does | 0.94 ms | 2.5 ms |
| **in `ppoll`, on the epoll descriptor** | 0.17 ms | 2.7 ms |

The first was tried with a delay of 10.25 ms, and the second with 10. Both figures include the
test's own sockets and wake-ups. Through one connection and back:

| both ways together | cores |
|---|---|
| 10,000 writes of 200 bytes a second | 0.22 to 0.34 |
| 100,000 | 0.54 to 0.60 |
| 200 MB a second | 0.17 |

A busy relay has since been made to work in [rounds](seats-and-rounds.md), which can add 0.6 ms each way.
The relays run in the parent, so none of this counts as the nodes' CPU.

**A cut is silence.** Closing the connections would tell the nodes at once what a real network never
does. Holding the bytes until the heal would resume faster than real TCP. So bytes sent during a cut
vanish, and that connection stays open and dead for ever. A node that does not notice by itself
never recovers, and the tests would show it.

**Inside a region** nodes talk directly, unless a fault may come between two of them. The demo relays
those links too, so that every fault works on every target.

**A connection takes a round trip to open.** The relay's own socket accepts at once, so it holds the hello back for that long,
and dials the node only when that is due.
Otherwise a handshake would look a round trip shorter than it is, and a timeout that is too short for a far region would pass.

**A slow disk** is the one fault that is not applied from outside. A cgroup or `dm-delay` needs root, FUSE a device that containers
lack, a preloaded library a second artifact, and a seccomp supervisor `unsafe` code and a detour for every sync. So the
parent writes a delay to the node's standard input, and the node sleeps for it just before each system call that syncs. Nothing
above that call knows, and no port takes the order.

**Ports and orphans.** A port is held, bound but not listening, for the cluster's whole life, so a
restarted node always finds it free. A node exits when its standard input closes. A paused one cannot
see that, so each has its own process group, and the kernel hangs up on it when its parent dies.
