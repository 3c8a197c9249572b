# Rounds that lengthen with the load

**The problem.** At 0.3 of the peak on one machine the nodes took 17 cores. A prototype had taken 13 to 14, because its one thread was full and so worked in large batches.

**What was built.** A thread's rounds grow from 1 ms to 2 as it fills. A gateway's grow only once it is a third busy, and an express gateway's never.
