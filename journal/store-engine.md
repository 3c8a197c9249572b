# The stores' engine: hashed layers over tiered runs

The tables and layers here were [later replaced](own-tables.md); the runs and their merging stayed.

**The problem.** At a quarter of peak, three regions apply 216,000 writes and look up 57,000 entities a
second. On `lsm-tree`'s own tree a write took 10 to 13 µs and a get about 50: over five cores, of
fifteen for everything. Tuning it had gained little ([the layout](kv-layout.md)), for three reasons.

- A version was part of its key, so filters knew nothing of entities. Every get sought in every run.
- Each write went into a skip list, though nothing needs the order until a save.
- Leveled compaction pays to keep runs few, which matters only because of the first reason.

**What we built** (4c08bf2). The library's tables stay, with their blocks, filters, checksums and cache.
Its tree goes: it has neither a filter on prefixes nor a way to supply another compaction strategy.

- Unsaved rows are chains of versions, found by hash, and sorted when a save or a scan asks.
- A table stores an entity's versions together under the entity alone. A get asks each run's filter,
  newest first, and stops at the first image.
- Runs of like size are merged, four at a time. The oldest is rewritten only when the rest outweigh it.
  A merge commits as it goes, so it needs 128 MiB of spare disk and not a second copy.
- One manifest holds the note and the runs. Removals no longer need a list of their own.

## Measured

`examples/kv_load.rs`, old and new side by side, one run each. The machine was shared and had two to
five busy threads for each core, so caches were cold. Writes are in CPU time. Gets are medians, without
their waits for a core. All files were in the page cache.

| | tree | **runs** | tree | **runs** |
|---|---|---|---|---|
| shipments; memory | 2.6 M; 768 MiB | | 0.5 M; 64 MiB | |
| writes a second; for; versions kept | 18,000; 100 s; all | | 50,000; 130 s; 15 s | |
| µs a write | 10.2 | **3.7** | 13.0 | **5.8** |
| of which apply + save + compact | 6.5 + 2.0 + 1.7 | 2.1 + 1.2 + 0.4 | 4.6 + 1.9 + 6.5 | 1.3 + 1.2 + 3.3 |
| µs a get, on the same Zipf | 52 | **27** | 104 | **29** |
| of a cold shipment | 45 | **20** | 98 | **20** |
| of a cold slot, mostly absent | 21 | **3** | 41 | **1** |
| MB of disk at most, from 856 and 164 imported | 1,206 | 1,261 | **478** | 719 |
| peak memory, MB | | | 174 | **106** |

The first load is one shard of the benchmark, and ends before its oldest run is rewritten. The second
rewrites it many times, so it is the better guide to a long run. In the second, indexes and filters
were in memory, as below.

Then five variants side by side, on the first load for 60 s. Writes took 3.3 to 3.5 µs in each.

| blocks | indexes and filters | Zipf, shipment, slot: µs | MB imported |
|---|---|---|---|
| 4 KiB, LZ4 | in blocks, through the cache | 23, 18, 3 | 856 |
| **4 KiB, LZ4** | **in memory, up to half the cache** | 22, 17, 1 | 856 |
| 2 KiB, LZ4 | in memory | 22, 16, 1 | 931 |
| 1 KiB, LZ4 | in memory | 21, 16, 1 | 1,017 |
| 2 KiB, plain | in memory | 20, 14, 1 | 1,185 |

We expected smaller blocks to halve a cold get. They gain a microsecond, and cost disk. The profile is
flat: indexes, filters, the cache and the kernel each miss the processor's caches a few times.

## The other stores

- **The stream** no longer compacts at all, where that was 0.64 µs of a write's 2.3, and writes each byte
  once. Reading one pack ahead made a page from disk take 6.9 ms; reading only when needed, 4.6.
- **The archive** spent a fifth of its time counting references to writes that lay all over memory.
  Copying each row group's writes together first took a save from 3.39 to 2.91 µs a write.
- **The index** has the new engine and no change of its own.
- All four decode the feed without copying changes, and check them for UTF-8 once and not string by
  string. Those checks were 4.4% of a profile of the nodes during an import. Neither change was timed
  by itself.

## What it costs, and what went wrong

- **Disk.** Dead rows wait until the newer runs outweigh the oldest, so a store swings up to twice its
  compacted size. The second load, run for longer, stayed between 405 and 700 MB from its 30th second to
  its 280th.
- **Then it grew to 1,467 MB.** The machine had ten threads for each core by then, and syncs took seconds.
  Merges of new runs go first, so the merge of the oldest can starve, and the runs stay too few to hold up
  a save. A save now also waits while the rest are twice the oldest run. A test covers that. Run
  again for 400 s, on a less crowded machine, it stayed between 373 and 605 MB from its 30th second on,
  at 6.3 µs a write.
- **A quiet stream** has a small table for each save: some 4,000 in a day.
- **The slowest gets** still took tens of milliseconds, or more, on that machine. A get no longer frees
  memory or deletes files for a merge, and holds no lock that IO is done under. Whether a cause is left
  in the store needs a quiet machine.
- **The import** is no quicker: 20 s for 2.8 million entities, against 19. Each of three stores makes the
  data for itself, on one thread.

The `kv_load` example has since been removed. Commit b5a9967 has it.
