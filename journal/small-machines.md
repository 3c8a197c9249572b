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
[the later figures](#beside-the-peers) have the peers beside them.

## Beside the peers

One 4-core VM in each region, with `--replicas 1`, ran `small.toml --scale 0.01 --data-scale 1` for two minutes, three times (1c885f1). Its p99 was 85 / 73 / 94, 61 / 62 / 92 and
61 / 58 / 93. The plot has the median. The peers had machines of the same kind, on another day, and their leader in central.

![p99 at light load, beside the peers](../docs/internals/plots/peers.svg)

What follows is older, from before [connections avoided BBR](congestion-control.md). The smallest production cluster, of nine VMs and 12 cores, running `small.toml` for 30 s (1dc3221). The peers had one 4-core VM in each
region with the leader in central, on the same day. Each p99 at light load rests on about 500 samples.

| light load | p50 | p99 |
|---|---|---|
| Meridian, [two](reports/small-light-again-1.json) [runs](reports/small-light-again-2.json) | **57** / 67 / **99**; **55** / 58 / **101** | **85** / 114 / **130**; **77** / 89 / **132** |
| etcd 3.4, two runs | 89 / 47 / 128; 91 / 46 / 127 | 116 / 67 / 178; 119 / 61 / 177 |
| PostgreSQL 15, a stored function | 83 / **45** / 123 | 95 / **59** / 135 |
| PostgreSQL 15, unlocking early | 84 / 46 / 124 | 107 / 65 / 141 |

We were ahead in east and west, and well behind at p99 in central.

[The whole load](reports/small-whole.json), of 200,000 attribute updates and 5,300 transactions a second, was held
with a p99 of 196 / 204 / 340, and 458 ms for updates. That was one run, with the machines full. The best peer had held 105,000 updates a
second, on another day.
