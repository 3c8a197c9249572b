# What is left of a call is cache misses, one at a time

**The problem.** At a quarter of peak the nodes take 16 cores and the generator 6, and they contend.
We looked for what the generator, the gateway and the key-value store could do without.

**We found little.** Every figure is from a shared machine at idle priority, with a load average of 60 to 140 on
32 threads and no hardware counters. Two builds ran `peak.toml` side by side for 15 s at scale 0.05, with files in
memory, and we read each thread's CPU time. Runs in which updates were refused, which were many, are left out
unless it says otherwise. A figure moves by a third with the machine's load, so compare only within a pair.

About 35% of a load thread, and of a gateway's, is one `send` and one `recv`. Most of the rest lies on single
instructions that wait for memory, each about 0.7% of the thread. No function of ours has more than 4%.

## What was changed

- **The client** keeps a call's place in its link, and not in a tree and a channel. Its routes and its claimed ids
  lie inline. The generator hands operations over without a channel, and tallies 32 at a time.
- **What a read found travels packed** (`model/cells.rs`). The store, the gateway and the client each used to build
  every cell, and encode it again.
  That container has since been given back too, for a `Vec<Cell>`: by the table below it saved the stores nothing and the gateways
  at most 2%. The hand-written encoding of short strings in a write went with it. Neither exchange was timed by itself.
- **The gateway's calls stay where they lie** (`gateway/rack.rs`), and are swept only when one may be due.
  That hand-made map has since been given back: the gateway gained 2% from all these changes together, and a `BTreeMap`
  of boxed calls moves as little, for one allocation a call. The exchange was not timed by itself.

| cores, before and after, in three pairs | | | |
|---|---|---|---|
| load threads | 0.69, 0.67 | 0.69, 0.65 | 0.72, 0.68 |
| gateways' threads | 0.98, 0.97 | 0.96, 0.94 | 1.03, 1.00 |
| key-value stores | 0.40, 0.41 | 0.38, 0.38 | 0.39, 0.38 |
| hubs, which did not change | 1.04, 1.07 | 1.02, 1.00 | 0.99, 1.01 |
| the checker, in CPU seconds | 18.9, 16.5 | 19.2, 15.4 | 18.5, 14.6 |

That is 5%, 2% and nothing, where the profile had promised 10, 15 and 9. We take it that a line which is no longer
fetched in one function is often fetched in the next. The store also spent 2.8% on weighing what it had just packed;
it now does both at once, which was not timed.

The client's three changes were later given back, for an ordered map, a channel and plain vectors: at most that 5% of the load threads, for 190 fewer lines.

## Two costs that grew with the square of a run

Neither matters at a tenth of peak. The figures for full size are extrapolated, and not measured.

- **Every load thread drew the whole schedule,** and kept its part: up to 2.8% of each thread at a tenth of peak, and so
  about a fifth at peak. Each client now has its own Poisson process. A seed gives other arrivals than it did, with
  the same distribution, and still the same on any number of threads and machines.
- **Every share of the checker walked every imported key,** at about 39 ns each. For 460 million keys and a thousand
  shares that is five core-hours. Each machine now walks them once, and keeps two bytes for each that is its own.
  A search is also filed with a signature of its terms, so most entities pass it without a look.

## Tried

| | nodes' cores, without and with | |
|---|---|---|
| **one codegen unit, and LTO of the whole program** | 5.43, 5.09; 3.40, 3.17; 4.12, 3.93 | 5 to 7%, and 4 to 6% of the load threads |
| one codegen unit alone, at scale 0.03 | 2.87, 2.75 | one good pair |
| jemalloc | 4.97, 4.93; 3.08, 3.00 | and 4 to 9% more for the checker |
| huge pages, in an overloaded pair | 2.33, 2.30 | 5% of the load and gateway threads; they [stall](the-tail.md) |

The first is worth more than all the changes above. Its build took ten minutes on that machine, and its last
step is not parallel. To have it, set `CARGO_PROFILE_RELEASE_LTO=fat` and `CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1`.

## Considered, and not built

- **A generator with its own sockets and no client.** By the profile it might save 45%. It would need its own
  resends, failover and TLS, and the benchmark would no longer run what applications link.
- **Longer rounds.** The same load took 0.82 cores of load threads and 1.23 of gateways when they ran promptly, and
  0.54 and 0.74 when the machine made them wait. So a third is the price of being prompt, and we pay it.
- **Store chores** are up to a quarter zstd, which [buys disk](fewer-bytes.md), and are otherwise flat.
- **Searches.** Their p99 of 35 ms is the same for a load half as large. By our reading it is not work: a search is
  asked at the gateway's position, and the index is fed every 20 ms on a thread with rounds of 5. Reading at what the
  index has would not move the p99, since far more than one caller in a hundred has a later bookmark.
