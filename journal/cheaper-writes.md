# Where a write's cores go, and why the log still has no symbol tables

**The problem.** At 0.3 of the peak on one machine the nodes take 17 to 18 cores, and the aim is 12.3. The plan was to pack a write once, at the gateway, with symbol tables in the log.
**That was not built, and the aim is not met.** What was built should save about half a core there, by arithmetic; no whole cluster has been timed with it.

## The profile

`tools/stages.py BINARY peak.toml 28 --scale 0.3 --data-scale 0.01`, in release builds on 32 cores, in three alternating pairs. 953ad49e took 17.1, 17.7 and 17.8 cores,
and ef90d812 with [the new flush](index-flush.md) took 17.4, 17.3 and 17.1. The host took cores from the first two pairs, and in all six runs the generator was late, so the waits say nothing.
This is the last run. It has one stripe, and misses threads that began after the load did.

| threads | cores | the largest parts |
|---|---|---|
| gateways and hubs | 8.4 | sockets and the rest of the kernel 2.6, roles 1.1, switches 0.8, codecs 0.6, the allocator 0.5 |
| stripes | 2.0 | the codec 0.23, decompressing 0.19, dedup tables and maps 0.24, compressing 0.10, screens 0.08 |
| archives, streams and all saves | 2.0 | compressing 0.58; Parquet, its reference counts and the archive's own code 0.41 |
| key-value stores, with their gets | 1.9 | packing and unpacking strings 0.32, the engine 0.34 |
| log writers | 0.8 | nearly all in the kernel |
| indexes | 0.5 | |

**Symbol tables would save about 0.7 of these cores,** by our estimate: the stripes' and streams' zstd, the key-value stores' packing and some copying, less packing at gateways and
unpacking for archives, indexes and watches. [The 4 cores that we had in mind](unpack-once.md) are for the whole peak with two key-value copies. Every log, stream and backup would have to keep the tables for ever.

## What each change gained

CPU time on a shared and overloaded machine, with the two versions side by side. Each is for one copy or one replica.

| µs a write | before | after | how it was timed |
|---|---|---|---|
| an archive's save | 4.0, 3.9, 3.7 | 2.4, 2.7, 2.5 | the `stores` benchmark, in a development build, which favours the library |
| inserting into a dedup table of 3,000 clients, with cold caches | 0.67, 0.69, 0.69 | 0.41, 0.43, 0.42 | an optimised loop that prefetched eight at a time; a stripe prefetches a whole batch |

[Prefetching those sessions once showed nothing](store-cpu.md). This uses the certifier's prefetch, which takes several lookups a step at a time.

### The archive's pages

The columns of byte arrays, and the levels of empty columns, are [our own](../crates/stores/src/archive/pages.rs) again, in about 230 lines. The library keeps keys, numbers, headers, the footer and all reading.
The schema and encodings are as they were, but that an empty column is `PLAIN`. The checksum is taken in the same pass, where it had decoded and encoded every write.
A test has the library read random row groups back, and DuckDB once read 5,400 rows of mixed types from a running node as they were written.

### Allocations

One in 200 was traced, at 2,000 and at 10,000 or 14,000 writes a second, with a watch delivering each write. The places whose count rises with the writes made about 13 for each before, and 11 after.
**The target of 10 is not met.** An answer's buffer is used again (0.8), a page of events shares one buffer (0.7), and a memtable's reader keeps its scratch space (0.25).
Of those that are left, the gateway has about 4 and the watch 3. Fewer rounds at the higher rate hide part of this in the totals, which rose by only 7 and 4 for each write.

## Tried, and not kept

| µs a write, in optimised loops | as it is | tried |
|---|---|---|
| zstd with longer matches or smaller tables, on batches | 0.72, for 130 bytes | 0.69 to 1.02, for 130 to 159 |
| the same, on the stream's blocks | 0.82, for 121 | 0.67 to 0.80, for 121 to 141 |
| packing strings in two to six lanes over one buffer | 0.47, 0.84 | 0.59 to 0.71; 0.68 to 0.75 |
| packing them with the FSST library's coder | the same | 0.98, 1.18 |

Parsing a batch takes 0.06 µs a write, and cutting three shards' feeds 0.18. Readers laid out by hand might halve those, for 0.1 core, and were not built.

**The log's slots through the page cache** saved one sleep of the six or seven in a commit, and no CPU time that we could tell from the noise.
