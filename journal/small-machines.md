# On small machines, a light load is mostly messages

The smallest cluster: nine VMs with 12 cores, 40 / 80 / 120 ms apart, running `small.toml`. The load came from the three
machines with two cores, since no others could be had. The hosts took away 6 to 79% of a core from each VM, so **the
tails say little, and the peers were not run again beside them**. One run each, and no breach in any.

| | cold p50 | cold p99 | server cores |
|---|---|---|---|
| scale 0.01, twice | 74 / 68 / 105; 82 / 76 / 101 | 122 / 96 / 153; 137 / 115 / 136 | 2.1 |
| [the same, with the two changes below](reports/small-light.json) | 71 / 59 / 100 | 124 / 126 / 159 | 1.9 |
| [scale 0.3](reports/small-0.3.json): 60,000 updates a second | 112 / 146 / 135 | 204 / 269 / 222 | 3.0 |
| PostgreSQL at light load, on another day | 83 / 45 / 123 | 92 / 64 / 131 | |

For 330 writes and 54 transactions a second, a node sent 1,200 to 4,400 frames a second, and the network's own
process took as much CPU as the node. The merger was folding 200 times a second, mostly for plain writes.

- While only plain writes wait, folds are now 15 ms apart and blocks 12. That made it 87 folds a second, and halved the
  leader's frames. Updates wait a few milliseconds longer, and only when no transaction comes to hurry them.
- A one-way connection now delays its TCP acknowledgements. We did not measure that by itself.

We beat the peers' median in east and west, and not their p99. [Fewer packets](fewer-packets.md) is what came next, and
[the present figures](../docs/internals/performance.md#beside-the-peers) have the peers beside them.
