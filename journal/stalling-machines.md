# Going round a machine that stalls for milliseconds

**The problem.** On 21 VMs at a tenth of the peak, the median wait was 24 ms over the floor and the p99 up to 94. One VM
in seven was losing a quarter or more of its time to its host. That is far too little to look like a failure.

Lanes were meant to hide a slow machine, and for verdicts they did. But a slow hub in central made its whole lane late in
east and west, and the key-value stores fed by that lane kept reads waiting: 54 ms at p99, against 15 in central.
And everything waits for a slow leader, or for a slow stripe anywhere on the way of a block's batches.

## Three remedies

- **A race between sources** (`race.rs`). Every holder of a tape already says each
  heartbeat how far it goes. One that is twice seen ahead of what the present source has sent is followed for 30 s.
- **A leader that is often late hands over** ([`stall_detector.rs`](../crates/replication/src/group/stall_detector.rs)) to a
  neighbour that is four times better. It keeps its bad record for two minutes, in case leading was the cause.
- **The batches' head start adapts** (`head_start.rs`), from 5 to 30 ms, by how long the
  other regions say that blocks wait for them. Plain writes pay, and transactions do not.

On the VMs the hosts' noise drowned the difference: 133 / 133 / 177 ms without, and 164 / 115 / 171 with. So we made our own
noise, on a quiet machine at scale 0.1: one of central's nodes is stopped for 25 ms in every 317. Each figure is the
median second's p99 over the last 25 s of one 40 s run. Central's own clients feel the stalls directly, whatever we do.

| the node | remedies | cold, east / west | updates, east / west | gets, whole run |
|---|---|---|---|---|
| a follower | none | 55 / 95 | 88 / 127 | 24 |
| | the race | 55 / 95 | **73 / 113** | 7 |
| | all | 55 / 95 | 72 / 112 | 21 |
| the merger's leader | none | 77 / 117 | 92 / 132 | 16 |
| | all | **54 / 94** | 74 / 113 | 21 |

With no made noise, at scale 0.25, where the machine's one disk is the noise. These are whole runs of 25 s, in this order:

| remedies | cold p99 | update p99 | cores that the host took |
|---|---|---|---|
| none | 90 / 89 / 137 | 109 / 107 / 156 | 0.5 |
| all | 71 / 71 / 112 | 91 / 87 / 129 | 0.9 |
| none | 85 / 81 / 123 | 101 / 101 / 141 | 2.0 |
| all | 74 / 67 / 109 | 82 / 80 / 121 | 0.2 |
| all but the head start | 108 / 102 / 146 | 145 / 142 / 182 | 1.5 |

The hand-over and the race are shown. The head start is only suggested: on the VMs, the p99 of a block's wait for its
batches in central went from 20 ms to 1 or 2, and the median plain write took 10 to 25 ms longer.

## What failed

At first every follower raced (eaea4d4). On saturated machines, stores left the replica beside them for one across the
network, and one node took in 30 MB/s instead of 5. Now only what transactions wait for is raced, and never away from the
same machine.

**What is left.** Nothing goes round a slow gateway, or the only copy of a key-value shard. A client could choose its
gateway by its waits, and a second copy could be asked after 5 ms instead of 50.
