# The planner counts messages and disks, not only work

**The problem.** `init` split a load by the roles' own CPU, and dealt the pieces to the least busy machine. But on small
machines that work is the lesser part. The peak's data fills some 45 disks of 8 GiB in each region, a ten-minute cut needs
ten stripes' worth of log, and messages take more cores than everything else together.

**Chosen.** One [table of costs](../crates/planner/src/costs.rs), and a formula for each role's messages, bytes, syncs,
disk and memory. A few dozen shapes are dealt greedily, and the one least past its limits wins. `--size` searches over that
same planner, so the machines that it names are ones that `init` then accepts. It finds a good answer, not the best.

The [census](a-thousand-nodes.md) is the formulas' twin, and a test holds them within a factor of 1.5. At the peak:

| messages a second | hub | express gateway | stripe | key-value store | gateway |
|---|---|---|---|---|---|
| planned | 22,800 | 14,600 | 5,100 | 4,000 | 8,400 |
| counted | 21,600 | 15,100 | 5,200 | 4,200 | 9,000 |

**What we guessed wrong.**
- We left out bytes. A stripe's leader moved 43 MB/s, which is a third of such a core or more.
- Asked only for the fewest cores, it chose 18 stripes and 25 express gateways of one core each. Folds were then 12 ms
  apart, and the census's p99 was 13 ms worse than with fewer and larger ones. The spacing of folds is now a limit too.

**The benchmark and the demo use it too.** They had a planner of their own, with its own costs. What they need beyond `init` is to
use every node whatever the load, and the greedy dealer cannot promise that: it leaves a machine idle if the load is light, and has
no reason to give each a key-value shard. So `--spread` deals the same roles round a ring, and splits them by the same costs. On three
nodes at a tenth of the peak that is the layout that the benchmark had before.

**What is weak.** On separate machines it [splits a load too finely](at-scale.md). Every hub and stripe replica is costed as a leader, which is too
gloomy for three machines to a region: it says that 12 cores cannot hold `small.toml`, which they do. Keys are taken to
spread evenly, and gets to find their rows in the page cache.
