# Gets wait behind a beat's acks

**The problem.** In the simulator's census of the cluster that is advised for the peak, gets had a p99 of 17 to 22 ms, where a tenth of the load gives 6.

## The cause

A gateway acks a whole beat's writes at once. At the peak that is about 240 answers every 20 ms, and its gets wait until they have been sent. These runs are of the machines with small disks.

| | gets' p50; p99, in east | writes' p99, in east | thousand frames a second |
|---|---|---|---|
| the whole peak | 8.0; 19.3 | 151 | 313 |
| with a hundredth of the writes | 4.9; 6.6 | 127 | 322 |
| with a client's message at 20 µs, and not 80 | 4.8; 6.9 | 120 | 346 |
| **acks in portions of 32, one to a turn** | 6.7; 11.9 | 132 | 320 |
| in portions of 16 | 6.2; 9.8 | 131 | 329 |

So the wait follows the price of a client's message. The census's price is that of a small virtual machine with a tunnel, and it leaves a gateway's machine about 85% busy.

Of the 313,000 frames, 194,000 are gets and transactions' reads, with their answers. Searches and histories are 10,000, and watches 8,000. No other kind has more than 16,000.

## Why portions are not in the product

[The patch](acks-in-portions.patch) has them in the gateway's role. It has not been shown to beat its absence on real processes: only one of six alternating runs had the cores to itself and room to spare.
In the census it adds 2 to 7% to the frames, since shorter turns batch fewer gets. And with it `one_shared_core_serves_four_fifths_of_its_capacity_to_callers_that_ignore_the_level` failed, which passes narrowly in any case.
It is worth a comparison on separate machines, where a client's message costs most.

## The read hop on twelve nodes

Its p99 went from 4 to 10 ms while clients' gets went from 16 or more to 11. That has not been traced. The hop now includes the 2 to 3 ms for which [a get lingers](queries-linger.md), and a store may now share its thread with a stripe.
