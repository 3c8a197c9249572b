# What the fixes and the new gateway cost

Each comparison ran 392a65a0 and the new build alternately, three times each, on a machine of 32 cores that ran nothing else, with folders in memory. No run had a breach. Each cell lists the three runs in order, and waits are east's, in ms.

## A tenth of the peak, on 78ec953a
`peak.toml --scale 0.1 --data-scale 0.005 --duration 15 --pipelined`. The machine was 70% idle, and its host stole 0.5% in the new build's third run and nothing in the others.

| | 392a65a0 | 78ec953a |
|---|---|---|
| nodes' cores | 10.45; 10.51; 10.14 | 10.59; 10.67; 10.53 |
| cold transactions' p99 | 56; 55; 56 | 55; 56; 64 |
| updates' p99 | 118; 118; 117 | 131; 118; 130 |
| gets' p99 | 9; 9; 9 | 22; 9; 12 |

The new build took 1.3% more cores at the median, and more in every run. Two of its runs had a longer tail of updates and gets. Neither has been traced to a change.

## Three tenths of the peak, on 3ae64089
`peak.toml --scale 0.3 --data-scale 0.01 --duration 20 --pipelined`, on another host, which stole up to 2.9%. Both builds were overloaded there, so the waits say little.

| | 392a65a0 | 3ae64089 |
|---|---|---|
| nodes' cores | 16.96; 16.67; 16.95 | 16.87; 17.01; 17.49 |
| cold transactions' p50 | 228; 153; 262 | 186; 201; 82 |
| their p99 | over 1% failed; 608; 1,152 | 3,838; 1,943; 705 |
| updates acked | 93.9; 100; 100% | 99.8; 99.8; 100% |

## Chains got worse, on 78ec953a
`hot.toml --scale 0.05 --data-scale 0.005 --duration 15 --pipelined`.

| | 392a65a0 | 78ec953a |
|---|---|---|
| hot transactions committed within a second | 99.9; 99.8; 99.8% | **99.6; 98.7; 97.5%** |
| commits a second on the busiest entity | 180; 177; 178 | 179; 163; 140 |
| hot transactions' p99 | 380; 367; 398 | 593; over 1% failed; 571 |

The likely cause is that a chain's first values are now handed on only once they have committed, so that no reader sees the values of a failed transaction whose writer never asked for chains. That was not timed by itself.
The fix stays, since it closes a leak. The next thing to try is to hand the values on at once when their writer has consented to chains.
