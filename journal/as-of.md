# A plain write that yields to a newer one

**The problem.** The later position wins, and a position says when a write was merged, not when its event happened. A scanner that
uploads late, or a region that rejoins after a cut, turned "delivered" back into "in transit". A transaction with a condition prevents
that, but a region that is cut off cannot commit one.

**The rule** ([`as_of.rs`](../crates/model/src/as_of.rs)). Each attribute has a *mark*, or none. A write with an `as_of` changes the attribute only if
its `as_of` is at least the mark. Any other write wins, and leaves its `set_as_of` or no mark.

## Where it is decided

- *Once, in the log.* Stores and followers would see only winners. But stripes hold no state, so every plain write would wait for a read of a store.
- *Chosen: wherever state is kept.* The log carries the write as it was asked for, and each store applies the rule. The mark is
  inside the bytes of the write's changes, so batches, feeds and the stream carry it unchanged, and a write without one keeps its bytes.

Three things follow from that choice.

- **A loser still sets the version.** A screen knows that an attribute was written, but not whether the write won. So a loser conflicts with a reader as any write does,
  and the rejection leaves its values out. Conditions, `add` and `copy` stay exact, since the pre-read has marks and the certifier applies every later write to it.
- **A removal with a mark is never forgotten.** Copies compact at different moments, so they would disagree about a write that came after one of them had forgotten it.
- **A follower that copies `set` would go wrong in silence.** So a watch ends with an error at the first `as_of`, unless it asked for marks or for values.
  Values cost one get for each page. The entities are read at the page's first entry, and their later states follow from the rule.

## The index

The key-value store merges an attribute's rows when it is read, so its writes stay blind. The index must know the winner when it is written, and so keeps a row for each mark.
To spare it the read, it has a table of *ceilings*: for each hash, the greatest mark. A write that is at least its ceiling wins unread. A map of all marks in
memory was not built, since a full shard has about 210 million.

These figures are from `cargo bench -p meridian-lab --bench stores -- index 1000000 14 4 75 MARKS`. That is a 52nd of a full shard, with its memory scaled alike, so 4 million
marks share 307,000 ceilings. The machine was busy, and the same run varied by 60%, so trust the counts more than the times.

| | µs to apply a write | µs to save and compact it |
|---|---|---|
| no marks | 2.3 | 0.6 |
| marks in order | 2.8 | 1.1 |
| the same, when every shipment already has marks | 3.5 | 4.1 |
| the backlog of a region that was cut off | 7.5 | |

A write of the backlog made 1.41 reads of a file, and 1.05 with 1,024 MiB. So marks that outgrow memory cost a late write at most 0.36 more reads.
By arithmetic, a cut of twelve minutes at the peak then adds 2.7 million reads to each shard: about five minutes on a local SSD, and half an hour on a network disk, if none is cached.
The tables' filters and indexes also take about 3 bytes of memory for each mark. The planner counts those, but nothing limits them: they are part of [a store's growth](bugs/one-writer-fills-the-cluster.md).

The ceilings were first rebuilt from all the marks at each start, which takes as long as the shard is large. Now 1,024 coarse ones are saved, and stand for the marks from before the start.
At this size the gain was lost in the noise: opening took 3.1 s before, and 3.4 s afterwards, in a run whose other times were 60% higher.

## The archive

A get reads an entity's objects from the newest to the oldest. It stops at an object whose greatest mark could not beat what it has found. With times as marks that is soon.
With a counter for each entity it reads the entity's whole history, since other entities' marks are greater.

## What the tests found

The simulator catches seven planted bugs, in the index, split entities, the screens, the certifier and watches. It did not catch an eighth in a few minutes: a compaction
that drops a write which cleared a mark. That needs three writes to one attribute in particular tables. So [a test](../crates/stores/src/kv/gc.rs) tries every
four rows with every choice of those that a compaction sees, and catches it.

**Not measured:** a whole cluster at the peak with marks, and an index shard of full size.
