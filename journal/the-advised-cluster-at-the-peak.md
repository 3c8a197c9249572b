# The advised cluster at the whole peak

## The question
One machine of 32 cores holds a third of the peak and a thirtieth of the data, so it cannot answer these.

1. Does the cluster that `init --size` advises, of four-core machines, hold the peak over all 420 million shipments, while a hub and a worker are paused, killed and destroyed?
   The aims are 99.9% of updates acked, 97% of hot transactions committed within a second, and a cold p99 in the median second within 60 ms of the floor.
   It should take at most 55 cores, 250,000 frames and 700 MB a second.
2. Does it then hold twice the peak for a minute?

The smallest cluster that answers them is the advised one: 99 machines with 22 GiB of disk. The load generators get machines of their own, since [beside the workers they spoiled the tail](where-the-time-goes.md).
