# Connections between nodes do not use BBR

**The problem.** On three VMs with a light load, the median transaction took 47 ms in central, and the slowest hundredth 62 to 83. West's
took 130 to 150. We had put that down to noisy machines. But in one run central's machine never woke a sleeper more than 5 ms late, and no
hop inside any region passed 6 ms at p99, and the tail was still there. It never appeared on one machine, where the distance is added by a relay
and TCP sees only loopback.

The VMs' default was BBR, and each long connection had a window of 17 or 18 packets. Every ten seconds BBR measures its path by allowing only four
packets in flight, for 200 ms and a round trip. Our messages are small and each is a packet, so for that 2 or 3% of the time they wait for
acknowledgements from the other region. A verdict crosses several such connections, each with its own phase.

**Measured.** Whole runs with the machines' default changed were lost in the noise. So we echoed 300 small messages a second over three
connections at once, between the same two VMs, for 42 s. Round trips in ms:

| | 40 ms apart: p50 | p99 | 80 ms apart: p50 | p99 | p99.9 |
|---|---|---|---|---|---|
| BBR | 40.0 | 51.1 | 79.5 | 119.3 | 143.7 |
| Reno | 40.0 | 45.6 | 79.5 | 83.0 | 94.1 |
| CUBIC | 40.0 | 45.5 | 79.5 | 83.1 | 97.1 |

**Chosen.** A connection that would use BBR asks for CUBIC, or for Reno if its user may not have that. Any other default is left alone.
Then `small.toml --scale 0.01 --data-scale 1` on three 4-core VMs, in alternating runs of 60 s, gave these cold p99s. The new build had other changes too.

| before | after |
|---|---|
| 72 / 62 / 137 | 56 / 53 / 92 |
| 70 / 63 / 130 | 52 / 52 / 92 |

**The price.** CUBIC takes loss for congestion, so a lossy path between regions carries less than it would with BBR. We have not measured that.
Keeping BBR for bulk alone would not do: a stalled batch holds up its third region's verdicts.
