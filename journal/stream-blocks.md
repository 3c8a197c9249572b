# The stream stores blocks, and serves its tail by scanning

**The problem.** A region's stream takes every write, and 100 subscribers poll its tail up to 50
times a second, each for its own slice of the buckets. The aim was 0.1 core. The engine takes about
4 µs an insert, so a row for each write would be 0.25 core before anyone had read one.

**Chosen.** Writes are packed into blocks of 256 KiB, and a block is one row. The newest blocks stay
in memory, in the same form. A block keeps its writes' buckets in an array of their own, so a poll
scans two bytes for each write that is not its own, and decodes only its matches. We did not build a
queue for each bucket: a poll would have to merge dozens of them back into order, the disk would
need a second format, and the scan is not what a profile shows. Checking the UTF-8 of the matches is.

**Dropping old blocks.** Sweeps see only the rows that a compaction rewrites, and rising keys are
moved down the tree without being rewritten. Tombstones would make each new table overlap the oldest.
So the engine drops whole tables, once a save has recorded a horizon past them. The horizon is the
later of a day ago in log time and the newest GiB of the shard; at the rate below that is about three
minutes.

**Measured** with `examples/archive_load.rs --stream`: one shard, 6.3 million writes at 21,000 a second
of log time, and 33 subscribers polling 40 times a second. The two ran side by side on a shared
machine with far more busy threads than cores. The first is "Digest the archive's rows where they
lie, without packing each into a write" (0ec60b4).

| | tables in LZ4 | **tables as they are** |
|---|---|---|
| µs a write: packing it | 0.46 | 0.43 |
| saving it | 0.29 | 0.31 |
| compacting it | 1.47 | 0.64 |
| delivering it, with all the polls | 0.89 | 0.88 |
| on disk, for a budget of 1 GiB | 711 MB | 1,071 MB |
| 1,000 events of one slice from disk, mean | 2.4 ms | 3.0 ms |

The disk is bounded either way and cores are what we count, so the tables are not compressed. At
62,000 writes a second that is 0.14 core, of which 0.09 is storing; transactions were not in the load.

**What we guessed wrong.** We expected no compaction at all, since keys only rise. But every save
carries the engine's note under one fixed key, so new tables overlap each other there, and are
rewritten. [The second engine](store-engine.md) keeps its note in its manifest, and the stream's ledger
now follows its last block. Nothing is rewritten, and compacting costs nothing.

The `archive_load` example has since been removed. Commit b5a9967 has it.
