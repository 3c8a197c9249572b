# The archive writes each change once, and merges only its index

**The problem.** The archive must be plain Parquet, find one entity among any number of objects, and
take about 0.3 core for 62,000 writes and 10,000 transactions a second. That is some 3 µs a write,
merges included. Every figure here is from a shared machine with far more busy threads than cores,
so read the times as rough.

## The schema

150,000 of the benchmark's writes (220 bytes each in the log), sorted by entity, in row groups of
1,000, with zstd at level 1. The program is in "Compare four Parquet schemas and their codecs on
freight writes" (1237a30). It has only string values.

| a row is | bytes a write | µs to encode | µs to decode |
|---|---|---|---|
| a write, with its changes as JSON | 92 | 2.8 | 0.5 |
| **a write, with its changes as a map** | 89 | 1.9 | 0.7 |
| one attribute of a write | 92 | 2.4 | 1.1 |
| a write, with a column for each attribute | 74 | 2.0 | 0.6 |

A column for each attribute is the smallest. But names are free, an attribute may change its type,
and null would mean both "left alone" and "removed": every object would have its own schema, of
any width. The map has one schema for ever, and keeps types exact. We expected JSON, with one value
a row, to be the cheapest to write. It was the dearest.

| the map, with | bytes a write | µs to encode |
|---|---|---|
| no codec | 151 | 1.3 |
| LZ4 | 126 | 1.6 |
| zstd -1 | 114 | 1.8 |
| **zstd 1** | 89 | 1.9 |
| zstd 3 | 82 | 2.4 |
| zstd 1, groups of 250 | 98 | 2.1 |
| zstd 1, groups of 10,000 | 87 | 1.8 |

A lookup decodes a whole row group, so ours hold about 600 writes. That is small for an analyst's
scan, though DuckDB counted 9.6 million rows, or found one entity among them, in 0.6 s on four
threads. DuckDB 2.0 and pyarrow 27 both read every type of value, and both kinds of removal.

```sql
SELECT position, removed, changes['status'].as_string
FROM 'objects/*.parquet' WHERE entity = 'shipment/1234' ORDER BY position;
```

## Finding an entity

**Option 1: merge objects in tiers,** so that an entity lies in few of them. By the first table each
tier costs 2.6 µs a write, which is nearly the whole budget, so we did not build it. It also needs
spare disk for the largest merge, and deletes objects that an analyst may be reading.

**Option 2, chosen: leave the objects alone, and merge an index.** A posting says that a row group
has writes to a key, and which attributes they touch. Runs of postings are merged four at a time.
A history reads a block or so of each run, and then only the groups that are in its page. A `Get`
goes backwards, and passes over groups whose attributes it already knows, so a million changes cost
it a few groups. An import needs no merge of its rows either.

The price is that a quiet entity's page of 100 changes may lie in 100 objects. So histories slow as
the archive ages, until pages are full, and no further. On S3 those reads will have to overlap.

`examples/archive_load.rs`, for one shard of 3.3 million shipments at 21,000 writes a second, with
its files in the page cache:

| | after 5 minutes of log | after 20 minutes |
|---|---|---|
| objects, and runs of the index | 90 and 6 | 237 and 9 |
| CPU a write: sorting, encoding and the index | 3.1 µs | 3.2 µs |
| bytes a write, the index included | 103 | 103 |
| history of 100, Zipf 0.9: mean and p99 | 2.5 and 13 ms | 4.7 and 23 ms |
| `Get` of the hottest entity, mean | 0.2 ms | 0.7 ms |

That is 0.2 core for a region's plain writes and 0.06 for its histories; transactions were not in
the load. With its syncs a write took 4.2 µs, so one thread catches up at 11 times this shard's
ingest. The import took 32 s and 198 bytes a shipment. A digest reads everything: 67 s after 20
minutes, with the whole process under 130 MB.

The figures above are from before [the archive wrote its own pages](three-lean-stores.md).

## The library writes the pages again

Our own page writer was 375 lines, in the one format that must be readable for ever. It is gone: each column of a row
group goes to the `parquet` crate in one `write_batch`, with the same schema and encodings, and with statistics only on
the sort key. `archive_load` (as at b5a9967), with 300,000 shipments and 945,000 writes, in three side-by-side pairs on
a shared and overloaded machine, with files in memory:

| | our pages | **the library's** |
|---|---|---|
| µs of CPU to save a write | 1.7, 1.5, 1.5 | 2.8, 2.5, 2.6 |
| bytes a write, the index included | 100 | 101 |
| MB imported | 55 | 57 |
| ms a history | 1.0 | 1.0 |

So it costs about 1 µs a write, which is 0.06 core for a region at a quarter of peak. We had hoped for less. About half
is reference counting, since the library takes each string as a counted slice; much of the rest is that it encodes the
same levels for each column. The new reader gives the same digest for the old objects and the new, and DuckDB 2.0 and
pyarrow 27 read the same 1.2 million rows from both. That was checked by hand: no test runs either tool.

The columns of byte arrays have [since been taken back](cheaper-writes.md#the-archives-pages).

## What is deleted, and when

Nothing supersedes an object, so a reader of `objects/*.parquet` sees each change once. An object
goes only if its save crashed before the manifest named it (at the next start, before those
positions are written again), or if the whole copy is seeded from a sibling. Merged runs of the
index go at the first save after their last reader has finished.

A file is drafted under another name, synced, renamed, and then its folder is synced. The archive
removes the drafts that a crash left.

## What is weak

- Only a shard's first 126 attribute names have a bit in the postings. A `Get` that wants any other
  reads every group in which the entity wrote such a name.
- Seeding copies every object, even those that the copy had.

The `archive_load` example has since been removed. Commit b5a9967 has it.
