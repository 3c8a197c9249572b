# Cells: fewer stripes and fewer gateways

**The problem.** Cores follow the frames between machines, and frames grow with the product of gateways and the machines that they talk to.
The ring gave every worker a gateway and three stripe replicas, even where a worker was needed only for its disk. At the peak, 36 machines in a region
had 33 gateways, each of which talked to 11 stripes and 33 key-value machines. [Saving the feeds' bytes](planner-stride.md) had saved [no cores](where-the-time-goes.md).

**The design.** A cell is three workers with the same stripes. Two have the key-value copies, and the third has the other stores. At the peak those three need 129, 129 and 131 GB of disk for each region, so the split wastes none.
Gateways are counted by their load, and no longer by the machines. One rule places everything: a role takes the first machine that has room, from its own seat, then its cell, and then outside.
That rule replaces the ring's stride, and its separate search for rings that set stores apart.

These are the simulator's exact counts at the whole peak, on the cluster that `init --size` advises for each kind of machine. The rings ran before [gets waited for each other](queries-linger.md), and the cells after.
That change by itself saves 3% in the ring of 108, and 11% in a ring of 57.

| cores; GiB of disk | machines, ring → cells | stripes | gateways in a region | thousand frames a second | MB a second |
|---|---|---|---|---|---|
| 4; 22 | 108 → 99 | 11 → 10 | 33 → 10 | 605 → **325** | 675 → 655 |
| 4; 200 | 48 → 63 | 13 → 6 | 13 → 10 | 325 → **214** | 650 → 637 |
| 8; 100 | 33 → 39 | 8 → 6 | 8 → 10 | 197 → 197 | 634 → 635 |

The census charges 80 µs for each message, and the advice for machines of one or two cores cannot carry the peak at that price, in either layout. Its counts for those are of a cluster that is falling behind, so they are left out.
Only real machines can say whether that price or the planner's is right.

**What it costs.** Fewer gateways are busier. In the census, plain writes' p99 in east went from 126 to 150 ms on the machines with small disks, and transactions' from 64 to 67.
The advice for large disks grew, since the planner now charges a gateway 22 µs a call and 10 for each entity read, where it charged 16, and counts 25 µs of the machine's time for each packet.
That figure is from the run on 75 machines: 65 cores outside the nodes, for 430,000 frames and about 800,000 packets of clients, each of which has two ends.

## What was tried

- **Gateways at 16 µs a call, and 30% of a thread.** That gave 2 express and 7 ordinary gateways, and 323,000 frames on small disks. The runs on real machines say that a call costs far more.
- **30 µs a call, and 30% of a thread.** That gave 15 gateways and 410,000 frames, and machines of eight cores needed as many as machines of four. A gateway never has to catch up, so it may be busier than a store. It may now take 45%, which leaves room for twice the load.
- **An express gateway in every cell,** as the prototype had. Ten such gateways and ten stores share 40,000 reads a second, so hardly any would share a frame. This was settled by arithmetic, and not run.
- **At most two machines outside the cells, whatever they take.** On machines of two cores a gateway needs one to itself, so the planner added cells only to be allowed more, and advised 177 machines. With any number outside for gateways it advises 135.
- **Letting stores leave their cell whenever that saves a machine.** It advised 57 machines in place of 63, and sent 142 MB a second to stores in place of 10. A store now leaves only if there can be no more cells.

## Changing a cluster

A repair sends a dead worker's stores to machines that have their stripe. `node add` gives a new machine a stripe replica only together with the stores that it feeds.
In a cell that is a whole worker, which relieves nobody, so the new machine takes single stores instead, and their feeds cross the network. The count of stripes is fixed, so nothing better is possible without a restore.
`node gather` is for the rings that 0.3.0 planned with the wrong stride. It cannot give such a ring fewer gateways.
