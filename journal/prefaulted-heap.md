# Faulting the heap in before the load comes

**The problem.** At [the whole peak](whole-peak.md), nearly all refusals fell in the first ten seconds, and those seconds alone set the run's p99.
In the first eight the nodes' resident memory went from 18 GB to 34: about 20,000 page faults a second on each worker. On a virtual machine the host
must often find the page as well. Profiles also showed the stores waiting on single loads, which points to misses of the TLB under nested paging.

**Options.**

| | |
|---|---|
| small pages, as they are needed | what we had |
| huge pages, as they are needed | [2 to 12% fewer cores](what-a-node-costs.md), but filling one can [stop a thread for 20 ms](the-tail.md) |
| **huge pages, faulted in as the node starts** | neither cost falls on a call |
| the same for every node, by its memory | not built: an idle demo would hold gigabytes of a laptop |

So the planner writes `prefault_mib` for each node, 1 GiB for each core of work that it expects, and [the node](../crates/cli/src/heap.rs) hands the allocator that
much resident memory before it listens. The heap may still grow past it, in small pages. The load generator does the same.

Alternating runs of 15 s on a quiet machine, `peak.toml --scale 0.2 --data-scale 0.01`:

| | cold p99 | server cores |
|---|---|---|
| before | 90 / 89 / 137; 77 / 74 / 117; 87 / 91 / 140 | 15.4; 14.6; 14.2 |
| prefaulted | 80 / 76 / 123; 66 / 66 / 109; 68 / 68 / 108 | 14.8; 14.3; 14.0 |

The host kept the machine waiting more in two of the three runs before, so the gain in the tail is less sure than it looks.

**Our mistake.** The first version left the allocator its own first arena, which it prefers. On 33 VMs resident memory still grew by 14 GB in five seconds. With that
arena filled by blocks that are never touched, nine VMs grew by 39 MB, where they had grown by 3.4 GB.

**The price.** That memory is not given back to the page cache, a node starts a little later, and its resident size no longer shows a small leak.
