# The whole peak on small machines

## The question
The brief allows up to 1,000 small machines, and the most that have run is 108. Does the peak hold on the fewest machines of one or two cores that the planner allows?
That is 135 machines of two cores, or 249 of one. The simulator's census of 1,000 nodes passes, but its machines are all alike, and it can only guess what a packet costs.

The run has a twentieth of the shipments, on the layout for all of them. Machines of two cores go first, since if they cannot hold it, those of one core cannot either.

## The answer is no
[One run](reports/peak-135-small-machines.json) of dbaa31c3 took 120 s on 135 machines of two cores, with TLS, tokens and no fault. The hosts took 43 of their 270 cores. None of 28 million answers was wrong, and every outcome was learned.
Triples are east / central / west, in ms, in the median second.

| seconds | updates acked | cold p50 | cold p99 | cores |
|---|---|---|---|---|
| 0 to 20 | 36% | 421 / 230 / 255 | 901 / 557 / 547 | 55 |
| 20 to 120 | 83% | 321 / 190 / 201 | 682 / 371 / 635 | 74 |

Transactions kept their rate: 6,736 of 4.6 million cold ones failed. Of the hot ones, 63% committed within a second. The nodes sent 181,000 frames and 744 MB a second.

**The gateways' machines were full, and the workers were not.** A region has eight ordinary gateways, each alone on a machine. One served about 13,000 calls a second, where 15,000 were due.
It took 0.57 of a core, its packets took 0.83, and its host took 0.43. Workers were 0.85 of a core busy. The gateways shed writes, as they should, and nothing collapsed.

The planner charges a call 22 µs, which is what the gateway's own thread spends. Its connections' threads spend about as much again.

Machines of one core were not run. A hub's machine was 1.3 cores busy here, so one core cannot carry a hub at the peak, although the planner allowed it.

## What the planner does now
A region of two-core machines needs nine ordinary gateways at 13,000 calls a second each, and more when some hosts are slow. These are the plans for the peak under each remedy.

| remedy | machines of two cores, and a region's ordinary gateways | machines of four cores and 200 GiB |
|---|---|---|
| none | 135 and 8 | 63 |
| a call costs the gateway's own thread 40 µs | 147 and 12 | more, as on eight cores, where nothing had been short |
| a call costs other threads 18 µs more | 138 and 9, which is still too few | 72 |
| **a gateway and its packets take at most half of a machine** | 144 and 12 | 63 |

The last is kept, because it changes only the plans that were wrong. **The 144 machines have not been run.**
A hub is also charged one packet's cost for each transaction, which is the one core that its machine spent outside the node. So `init` now warns of a hub on one core at the peak, and expects 1.5 busy cores there.
