# The planner has one layout, and costs that are fitted to runs

**The problem.** On three 4-core and eight 8-core machines a region, the whole peak was laid out by hand, since the planner split it
too finely. It expected 9.6 busy cores on a worker that had about 3. It had a formula for every message of every role, a search over
shapes, a greedy dealer, and a second layout for the benchmark: 1,568 lines, which had to change whenever a pace did.

## Options

- *Refit the formulas* (they are last in the parent of 4ec634d). They did count messages within a factor of 1.5 of the
  [census](a-thousand-nodes.md). But they charged each at 80 µs, and costed every replica as a leader. The dealer would still have
  spread a load over every machine, and [that made the waits worse](at-scale.md#more-machines-made-it-worse).
- **Keep only the ring, and fit the costs** (chosen). A role costs its share of the work, and a constant for its rounds. Work does not
  depend on the layout and rounds grow with the roles, so the smallest ring that fits is also the cheapest, and there is nothing to search.

On those eleven machines it gives the layout that was made by hand, and a second copy of each key-value shard if the disks hold one.
On five to seven machines of eight cores, the hubs share three workers.

## The fit

The costs of work were measured on each role by itself, but for a call and a verdict, which were lowered to match whole runs.
The five for rounds came from a coarse grid over runs of `peak.toml`, which [a test](../crates/planner/tests/reports.rs) holds within 30%.
**So only the last two rows are predictions:** those runs were of later builds, with TLS, and had no part in the fit.

| of the peak | nodes | planned cores | measured |
|---|---|---|---|
| 0.02, twice | 9 | 3.7 | 3.1; 4.0 |
| 0.03 | 9 | 4.7 | 5.6 |
| 0.1 | 21 | 9.8 | 9.9 |
| 0.25 | 33 | 25.8 | 30.3 |
| 0.5 | 33 | 37.2 | 39.5 |
| 1, with almost no plain writes | 33 | 31.1 | 33.0 |
| 1 | 33 | 61.2 | 59.9 |
| 0.6, later | 33 | 47.8 | 52.6 |
| 1, later | 33 | 68.4 | 66.8 |

Imported data takes 0.58 bytes of the key-value store for each byte of values. The planner had kept 1.15, from an older layout of that store.

## What is weak

- **It is twice too gloomy about `small.toml` on full one-core machines** (4.5 cores measured), where rounds lengthen and a dozen clients
  send many calls in a packet. It expects about a third of what an almost idle cluster takes. No constants fitted those and the rest.
- Workers are taken to be alike. Among mixed ones the smallest sets the limit, where the dealer gave each what it could take.
- Every worker has a shard of every store, which suits a few dozen machines and not hundreds: the peak takes 729 of one core, where
  the dealer asked for 660 cores. No ring of more than eight workers has been run.
- Keys are taken to spread evenly, and gets to find their rows in the page cache. The network's work outside our processes is not counted,
  and has to fit in the idle half of each machine.

## Roles follow the load

**The problem.** A spread plan gave every machine a gateway and a shard of every store. On 108 machines the peak took 121 cores, against 62 on 33, and most of the difference was packets between gateways and key-value stores.

- *Leave the further machines out,* as a plan that is not spread does. But small disks force many machines, and repair needs spares.
- *Give the further machines only a gateway.* Each widens the interval between folds.
- **Keep the smallest ring that fits, and set indexes and archives apart** (chosen). They take much of the disk, and no transaction waits for them. What is left over is spare.

These are the planner's own figures, not measurements:

| | before | after |
|---|---|---|
| the peak on 108 machines of 4 cores and 24 GiB | 33 workers a region; 98 cores | 12; 80 |
| a tenth of it on 33 | 8 workers and 8 stripes; 19 cores | 3 and 1; 10 |
| the peak on machines of one core | 729 machines; 285 cores | 393; 129 |

So `bench --nodes 11` at a tenth of the peak is another cluster than it was, and its figures from before and after are not of like layouts.

**What we got wrong.** A demo planned itself afresh when it resumed, so an old folder of six nodes a region no longer opened. An independent review found that. **What is weak:** a light load gets one stripe, which can never be split; and threads still follow a node's cores, not its load.

## What that gained, together with flat transactions and lazy screens

953ad49e against ef90d812, on 32 cores: `peak.toml` for 20 s, three alternating runs, with no breach.

| scale; nodes in a region | cores before | after | east's cold p99 before, ms | after |
|---|---|---|---|---|
| 0.1; 3 | 12.3, 11.5, 10.6 | 10.9, 11.5, 10.6 | 65, 86, 56 | 56, 58, 55 |
| 0.1; 11 | 18.3, 18.3, 17.8 | 12.1, 12.2, 12.1 | 115, 102, 67 | 57, 63, 57 |
| 0.3; 3 | 18.4, 18.4, 18.0 | 18.2, 17.7, 17.8 | 127, 226, 241 | 274, 312, 315 |

With eleven nodes, the largest grew from 451 to 737 MiB. [The last row's tail](the-tail-on-one-machine.md) depends on the machine's shared disk.
