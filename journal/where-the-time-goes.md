# Where the time goes at the whole peak

## The question
The whole peak needs over a hundred cores, so one machine of 32 cannot run it. Two things are left that only separate machines can show.

1. On 81 noisy machines, 392a65a0 refused a tenth of the updates with cores to spare. The simulator says that deleting the sum of queues ends that, and the census says that
   [placing stores beside their stripes](planner-stride.md) saves 60% of the bytes. Do real machines agree?
2. With those two gone, where does a transaction's time go, and how far is it from the least that the hardware allows? That decides what to make faster next.

The smallest cluster that answers both is the one that `init --size` advises for the peak over 21 million shipments: 75 machines of four cores.
It has more than 16 workers in a region, so the stride applies. Hosts differ from day to day, so both builds run on the same machines, one after the other.
