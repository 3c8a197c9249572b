# A whole read passes over removed attributes

**The problem.** An entity with one attribute took 148 ms of CPU to read after 200,000 others had come and gone, and 0.2 ms before. A large entity has
a row for each attribute, a whole read walks them, and a tombstone must stay for an hour: it is how an old read learns that it was overtaken.

| option | |
|---|---|
| Drop tombstones sooner, or move them to other keys | Snapshots keep the removed values for five minutes anyway, in the same range. |
| Keep each large entity's live names in memory | It needs a budget and an eviction rule, and the first read after a restart or an eviction is slow again. |
| Copy what exists to a new split, and chain the old ones for their tombstones | A read of an absent name would follow the whole chain. |
| **Keep the first split whole, and give whole reads a second** | Chosen, and the only one built. |

The second split is a [live view](../crates/stores/src/kv/live_view.rs). It has the same rows and the same garbage collection as any split, so it adds one kind of image, in `kv` 7.
It is copied in steps that removals pay for, and replaced when it has taken half as many removals as it began with attributes.

The same read now takes 2.2 ms. Both figures are from development builds. A test runs a store that makes a view every few removals beside one that makes none, through crashes
and seedings, and compares values, versions, scans, conflicts and digests.

**What it costs.** An entity that has lost two thousand attributes has each later write stored twice, or three times while a view is being copied. Each step opens a range
while the store applies, which may sort its memtable; we have not measured that pause under load. A whole read of such an entity lists only its latest tombstones. Before, it listed up to 1 MiB of them.

**Still slow:** a scan over many removed *entities*; the check of a whole read that is over 2 s old, which needs every tombstone; and copies in PostgreSQL, which have no views.
