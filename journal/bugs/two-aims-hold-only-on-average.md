# Two aims hold only on average

## How it showed
Two tests of the simulator began to fail among the fixes after release 0.4.0. The far region had 26% of the commits on the busiest containers, where each must have 28%. The queries of the whole peak took 142,162 packets a second, where 140,000 are allowed.

## Cause
Both had passed by the luck of their seeds, and some change moved the runs' timing. It was not traced which; putting the old admission back changed neither figure. Release 0.4.0 misses both limits on other seeds.

| | c12d1be9 | a490330d, with the old admission |
|---|---|---|
| queries' packets, seeds 1 to 5 | 139,082; 139,687; 138,667; 138,485; **140,212** | **142,162**; 137,415; 137,760; 139,215; **141,620** |
| the far region's commits, in all of seeds 1 to 15 | 6,044 | 5,892 |
| of those seeds, how many gave it under 28% | 2 | 4 |
| its lowest share | 25.3% | 24.9% |

Five and fifteen seeds cannot rule out a real loss of a few percent.

## Not fixed yet
The limits and the seeds are unchanged, and both tests are expected to fail. Each also has a wider limit that must hold, so that a real loss is still caught.
A fix must raise the far region's share on stalling machines by a few points, and take about 2% from the queries' packets. Any other change of timing can make either test pass by chance, which is no fix: try the other seeds.

## Test
[`noisy_chains.rs`](../../testing/sim/src/progress/noisy_chains.rs): `chains_on_stalling_machines_commit_most_of_a_storm_and_share_it_among_the_regions`. [`census.rs`](../../testing/sim/tests/census.rs): `the_queries_of_the_whole_peak_share_packets`.
