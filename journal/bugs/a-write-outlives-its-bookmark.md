# A write outlives the one that its bookmark covered

**How it showed.** Seed 240940075 was the one failure in 20,000 fresh seeds on 839fb7da. A region is cut off, and gives two `regional` acks 12 ms apart. The second write's bookmark covers the first.
The region's disks are then put back to an earlier state, and it is not told. Once it has rejoined, the second write is in the log, and the first is not before it. That breaks promise 11.

## Not fixed yet

It is not traced. Promise 1 allows both writes to be lost. Our guess is that their blocks were lost, with the first write's batch, while the second's batch was on another stripe and was sealed again.
If so, a restored region should drop batches that no surviving block covers, or each batch should name the block that it follows.
