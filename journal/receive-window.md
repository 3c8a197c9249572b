# A long link is ready before its load comes

**The problem.** With [the heap prefaulted](prefaulted-heap.md), the whole peak still had a cold *median* of 600 ms in its first second, and 500 in the next, on machines
that had cores to spare. The hops showed where: `vote`, `batches` and `gate`, which all wait for another region, took 250 to 640 ms, and no hop inside a region took 50.
We had also seen a wait of 200 to 320 ms for batches after each change of a stripe's leader. One machine never shows this, since TCP sees only loopback there.

We guessed at the congestion window. It was the **receive** window: Linux starts it at 64 KiB, and widens it slowly when the packets are small.

**Measured** with nothing of ours in it: two VMs 120 ms apart, a connection that has carried only heartbeats, and then a message every 3 ms. The worst
round trip in each 120 ms, one run each:

| | at 2 MB/s | at 6.7 MB/s |
|---|---|---|
| as the kernel has it | 496, 758, 1,117, 1,479, 1,573 … | 1,001, 1,172, 1,197, 1,215, 1,242 … |
| `SO_RCVLOWAT` raised for a moment, which grows the buffer | 213, 192, 135, 123, 121 | 319, 315, 252, 183, 132 |
| **`SO_RCVBUF` of 4 MiB** | 207, 163, 129, 123, 123 | 208, 177, 126, 121, 121 |
| 4 MiB of padding sent after the handshake | 168, 159, 123, 122, 121 | 168, 159, 123, 121, 121 |

**Chosen.** [The buffer](../crates/server/src/transport/mod.rs). Padding is a little better, but would send hundreds of megabytes between regions at every restart.
Setting the buffer turns the kernel's tuning off, so where `net.core.rmem_max` is too small for it, as on older kernels, nothing is set.

**Connections between regions are also dialled ahead.** They were opened by their first message, and a new leader's first batch waited for TCP, TLS and a greeting:
four long round trips. A node now keeps one to every other region's replicas of its logs.

Both together, on nine 8-core VMs at `peak.toml --scale 0.3`, in alternating runs of 12 s from a standing start. The new build also used its prefaulted heap sooner.

| | cold p99 in the first second | over the run |
|---|---|---|
| before | 362 / 276 / 950; 492 / 651 / 1,139 | 269 / 262 / 671; 429 / 443 / 863 |
| after | 110 / 330 / 158; 98 / 110 / 905 | 115 / 177 / 142; 83 / 95 / 550 |

In the last of those, west was slow throughout, and a generator started 24 ms late at p99; we take that for a starved machine.

**Left.** With packets of 1,500 bytes the congestion window starts at 14 KiB, and needs five round trips to reach these rates. These VMs' packets are 60,000 bytes, so we did not see that.
