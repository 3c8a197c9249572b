# A wide transaction exhausted the worker's heap

## How it showed
An independent test that followed public reports of other systems' bugs found it. One small transaction on 640 entities of 0.9 MB ran a worker with 2 GB out of memory, and did so again after each restart.

## Cause
A connector of states read all of an entry's entities, and made the JSON of all, before the queue's bound applied. Two more cases were found by reading. Every share could take a large entry from its watch at once. And a snapshot joined an entity's parts with no limit, and sent nothing while each page ended inside an entity.

## Fix
- An entry is handed over in batches of about 1 MiB, and the offset says how many of its writes have been sent.
- A watch with `values` gives up on an entry of over 4 MiB, or less if there are over 16 shares, before it has read the rest. The task then reads that entry's entities one by one.
- A snapshot joins nothing. An entity that spans pages is read whole, which the gateway limits to 16 MiB, and the offset names it so that its other parts are passed over.
- Only one share of a task at a time holds an entity that it has read.

## Test
`TaskTest.aWideEntryIsHeldInPartsAndGoesOnFromAnyOfThem` and `anEntityThatSpansPagesIsSentWholeAndOnceThroughRestarts`.
Once, on real processes, the 640 entities passed through 16 shares in a worker with 1 GB.

## Cost
The ordinary path was counted, and not timed: it builds two maps of an offset for each batch, where it built one for each record, and reads the clock three more times for each entry.
An entry of over 1 MiB may span Kafka transactions. One that passes the watch's limit costs two new watches and a read for each entity. A large entity in a snapshot is fetched twice. An earlier plugin [refuses an offset](old-worker-cuts-a-state-short.md) that has the new fields.
