# Gets wait two milliseconds for others to the same machine

**The problem.** At the peak, queries and their answers were over half of the frames between nodes, and a frame costs about 75 µs at its two ends together.
Every gateway asks many machines, so each pair of them exchanges only 70 to 1,000 gets a second, and nearly every get took two frames of its own.
Gets may become 3 ms slower to save those. Transactions may not become slower at all.

## The options

The figures are from the simulator's census at the whole peak, with one attribute to a write, on machines of four cores. It charged 40 µs for each end of a frame, and 20 µs for a client's message.
Two layouts are the rings that 0.3.0 advises: of 108 machines with express gateways, and of 57 with none. Two are cells of three workers, in which every worker has a gateway and one in each cell is express.
Each figure is thousands of frames a second: in all, and for queries.

| | ring of 108 | ring of 57 | four cells | three cells | gets' p99, ms |
|---|---|---|---|---|---|
| before | 608; 431 | 476; 321 | 243; 144 | 168; 89 | 4.4 |
| express gateways keep to copies on express machines, and the others keep off them | 607; 429 | the same | 245; 143 | 166; 87 | 4.4 |
| ordinary gateways send in rounds of 2 ms, on a shared beat | 598; 420 | not run | 217; 117 | 146; 66 | 5.3 |
| the same, 2.5 ms | 596; 419 | the same as before | 211; 110 | 140; 61 | 6.3 |
| the same, 3.125 ms | 588; 411 | not run | 205; 104 | 138; 58 | 7.0 |
| at ordinary gateways, the first query for a machine waits 2 ms | 584; 408 | the same as before | 199; 99 | 135; 57 | 6.3 |
| the same, 2.5 ms | 581; 402 | not run | 192; 91 | 130; 51 | 7.3 |
| **2 ms, by connection, as built** | 590; 412 | **422; 267** | **200; 99** | **136; 56** | 6.3 |

Transactions' p99 moved by up to 2.5 ms either way between any two rows. That is the census's noise over its 200 ms, so it could not show a smaller effect.
The options that lost are in [query-rounds.patch](query-rounds.patch), which applies to 3f7af937.

With [the planner's cells](cells.md) and all the later changes, the cluster that is advised for the peak on four cores and 200 GB sends 195,000 frames a second, and a test holds it to 250,000.
**With disks of 22 GB it sent 330,000, which misses that goal.** It needs ten cells for their disks, and 120,000 of its frames are transactions' reads, which may not wait. Searches and watches were 17,000, so they were left alone.

## Why this one

- **A timer for each machine beats a shared beat.** Its wait begins with a query, so no part of it is spent with nothing to send. For the same p99 it saves a third more.
- **2 ms, and not 2.5,** since a host's timer may add a millisecond.
- **By connection, and not by gateway.** A ring of up to 16 workers has no express gateways, so every gateway takes transactions, and a rule by gateway gained nothing there.
  A connection that has sent a transaction in the last half minute never waits, and its reads take the waiting gets along. That needs nothing of clients, so released ones are covered.
  The cost is that a connection's very first transaction may read 2 ms later, unless its gateway is express.
- **Small regions and quiet gateways do not wait.** With three gateways there is little to save, and a caller that makes one get at a time would lose most of its speed.

## Wrong guesses

- **That rounds would halve the gets' frames in the large ring.** An ordinary gateway there sends each machine 70 gets a second, so only one in seven meets another within 2 ms. No wait that users would accept helps that layout.
  Its remedy is fewer shards and fewer gateways: cells save 365,000 frames a second, and lingering then saves 43,000 more.
- **That a gateway could ask fewer machines.** On paper it already asks the fewest that hold a copy of every shard, in both rings.

## Not built

A machine that collects a region's gets, and passes them on, would turn 22 × 22 pairs into 22 + 22. By estimate that saves a sixth of the large ring's frames.
It adds two hops to every get, which is more than 3 ms, and all the region's gets would wait for one thread.
