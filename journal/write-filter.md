# A judge asks a screen only when it might find something

**The problem.** Each fold waited for an answer from every stripe that its transactions had read, and later folds waited behind it. With each node
stalling 2% of the time, that hop had a p99 of 25 to 40 ms in east and west. Yet by arithmetic nearly every answer is empty: at peak some 15,000 of
420 million shipments are written while a transaction is in flight.

## Options

- *Ask two screens at once.* It doubles the two commonest messages of a fold, and still waits a round trip within the region. We do this when we must ask.
- *A Bloom filter for each batch.* A judge would test each read against dozens of them, and their false alarms add up.
- **Four bytes of each write's key, in its block** (chosen). A judge keeps the last position of each hash in two generations of 200,000.
  One lookup says "no write since" or "ask". That is 1 MB/s more in the blocks at peak, and 9 MB in each hub.

Only the last was built. [Measured together with holding back](holding-back.md), the screen's p99 under stalls fell to 1 ms or less.

The hashes may be lost on the way from a stripe's leader to the sequencer, or left out of a block that takes over 16,384 writes of one stripe. The block then says so, and judges ask about
that stripe. A filter that has just started asks about everything. The simulator catches a planted filter that takes missing hashes for no writes.

A cut-off region's blocks carry them too, so by arithmetic a backlog of 50 million adds 200 MB to each hub's disk. We have not run that.

A workload whose transactions read entities that plain writes keep changing gains nothing, and sends twice the questions that it did.

## What we got wrong

We first left out each *probe* that the filter cleared. In 3 of 520 simulator runs, two judges then ruled differently. Findings name probes by their place in the
question, and a judge that had opened the same fold again, knowing something else, took a late answer to its earlier question. So a stripe is now asked
everything or nothing, and a question is again a function of its fold alone.
