# What the index, the archive and the stream spent their time on

**The problem.** Every region applies every write to all of its stores, so at a quarter of peak each
microsecond in a store is about a quarter of a core. A profile of one process under the benchmark
showed cache misses in the index's table of terms, reference counts and Parquet's column writers in
the archive, allocations in spelling a watch's entries, and the zeroing of fresh pages everywhere.
Waking threads was not among them, so the feed still comes every 20 ms.

Every figure is CPU time from `index_load` and `archive_load`, with bcdef16 and the result running
side by side on a shared machine with two or three busy threads to a core. Files were in memory, so
syncs cost nothing here. The engine was replaced meanwhile, and "after" includes that. Decoding the
feed, about 0.3 µs a write in each store, is not counted.

## The index

| | 3.3 M entities, 400 s | | 16 M entities, 300 s | |
|---|---|---|---|---|
| | before | after | before | after |
| µs a write, with saves and merges | 3.2 | 1.9 | 5.7 | 1.6 |
| µs a search, mean | 256 | 200 | 782 | 441 |
| the slowest batch, ms | 172 | 31 | 97 | 26 |
| bytes written for each write, the import's merges included | 276 | 215 | 555 | 289 |
| bytes an entity after the import | 27 | 29 | 26 | 29 |
| MB on disk, and of memory, at the end | 342, 713 | 523, 650 | 578, 725 | 605, 650 |
| entities imported in a second | 320,000 | 430,000 | 280,000 | 330,000 |

The last column is flattered: it ended before its first settlement. Over 600 s, and before the other
changes to settling, a write went from 7.5 to 3.6 µs.

- A batch's terms are found a step at a time, so that their three cache misses overlap.
- A bucket of the directory is sorted and searched by interpolation, where a large shard scanned
  kilobytes. The caches are filled in one pass at opening.
- A settlement waits for as many changes as there are entities, not half as many, and for up to 8
  million, not 2. That costs disk for the spool. It gathers its amendment in steps, because searches
  wait for the batch that it is part of.
- A search reads pages where they lie, and the pages of common terms stay in memory. On 8 million
  entities that cache alone took a search from 390 to 230 µs.

**What failed.** We dropped the test of whether a recent posting still stands, to save its cache
misses, and searches gained nothing: a busy entity has had every term, so many more reach the exact
check. It is back.

At 28 µs for each million entities, 500 searches a second over 440 million take about 6 cores in the
whole cluster (extrapolated). So a search still asks every shard at once. Asking in waves would help
only the searches that fill their page, a third by our estimate, and would slow the rest.

## The archive

| | before | after |
|---|---|---|
| µs a write | 3.1 | 1.9 |
| bytes a write, the index included | 100 | 99 |
| ms a history, after 150 s of log | 2.9 | 2.5 |
| bytes an imported entity | 198 | 186 |
| entities imported in a second | 130,000 | 200,000 |

- Unsaved writes lie packed in memory that is used again after each save.
- We write the pages, and the library writes their headers and the footer, and reads them. DuckDB and
  pyarrow read the new objects. Compression is now the largest part of a write.
- An object goes to the disk a row group at a time, through the gentle writer. So its name has a hash
  of its writes in place of its checksum, and the folder no longer goes through `object_store`.
- An import is sorted, so it needs no postings, and no merges of them.
- A long merge of postings is spread over saves. Before, one would in the end have stopped the archive.

The benchmark's data took most of each import to make, and is now made faster. Each shard also goes
through all the keys to find its own: 1.7 s for 42 million shipments, from 3.1.

## The stream, and watches

Storing a write went from 0.62 to 0.57 µs, and the process from 106 to 54 MB, with smaller saves and
blocks that are used again. It still takes 245 bytes, the most of the three. Reading 1,000 events of
one slice from disk went from 5.5 to 7.7 ms, probably because the engine no longer caches blocks.

Delivery cost more than storing. An entry is now spelled as protobuf straight from its packed changes,
and a subscriber that keeps up asks every 50 ms, not every 20. In one process at 20,000 writes a
second, spelling all replies, of which events are most, fell from 3.3 to 1.6 s in 40.

**Not built.** Handing stores the feed's bytes, in place of decoded entries, would save part of the
0.3 µs in each. It changes the store trait and every test of it.

The `archive_load` and `index_load` examples have since been removed. Commit b5a9967 has them.
