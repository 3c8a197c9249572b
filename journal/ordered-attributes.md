# Ranges, sorting and counts

## The problem

An independent review loaded 337,000 shipments and asked what a dispatcher would. "The ten most overdue held ones" fetched 26,581 rows, and a count by status fetched every key.
The index finds a term's page by its hash, so it had no order of values, and it stops at a page's last hit, so it had no count.

## Where ordered values live

Only the last was built. The others were rejected on estimates.

| option | outcome |
|---|---|
| Rows in order of value | The best for a range in the middle. But it takes a row for each distinct value, which every flush must pass over, and the engine cannot iterate backwards. |
| A term for each digit of the value (a bit-sliced index) | No change to the write path, but a dozen postings for each time, all of which a query must check while they are recent; and no bound on a string's. |
| Values by entity, 256 to a page, like Lucene's doc values | Chosen. A value is a term whose page follows from its entity, so the history, the overflow, the flush, imports and digests needed a few lines each. |

Each block's least and greatest value are kept in memory, and a sort reads the most promising blocks first. A range that cuts through every block must read them all. That is the price.
So are the first two sorts after a start, which learn those spans and each block's least key.

A search with filters, a sort or a count narrows a bitmap of the shard, condition by condition: at most four bits for each entity, whatever the hits. A search by values and words alone keeps the
older path, which stops early. Hits' attributes come from the key-value store at the same position, so they need no index and have their versions.

## What each change gained

One node, the freight data with `eta` ordered, no writes, the dev build on a busy machine. Each is the fastest of at least 15 calls over HTTP, in milliseconds.

| | shipments | ten most overdue of a status | ten last due | count of a status |
|---|---|---|---|---|
| Spans of 16 bytes | 1 million | 81 | 73 | 3.2 |
| Spans of 31 bytes (the second column); least keys, to skip ties (the first) | 1 million | 5.8 | 6.8 | 1.6 |
| The same | 4 million | 13.9 | 14.3 | 7.1 |
| Postings a word at a time (the count's gain); spans in an array, not a hash table | 4 million | 3.8 | 5.8 | 1.1 |

Sixteen bytes had seemed plenty. But times as strings share their first fifteen by the ten thousand, and 3% of these tie at the least value, so no block was ever skipped.

Counting a range that holds half of the values, or sorting from its middle, still takes about 80 ms for each million entities in a shard.

## Hits that lack the sort's attribute

They come last in both directions, as in DuckDB. Leaving them out would have been cheaper, but then adding a sort would change a count.

## Sketches

Among 10 million shipments under load, the p99 was a copy's first two sorts, and a range that cut through every block took over a second. Three changes replaced the prices above:

- Each flushed value has a two-byte code in memory, its rank in a sample of its zone: about three bytes an entity in all. Only pages whose codes are in doubt are read.
  One byte was rejected on an estimate: it leaves about 5,000 pages in doubt at each end of a range.
- A background pass learns the codes, spans and least keys after a start, and a flush renews the codes.
- The list of recently changed entities is kept between searches. Only this touches the count of a status.

`testing/interop/time_searches.py`, with the peak at `--scale 0.05 --data-scale 0.024`: release builds, 32 quiet cores, one index shard, one run each. Times are p50 / p99 in ms.

| | before (8bb12a05) | after |
|---|---|---|
| ten most overdue | 46 / 643 | 32 / 50 |
| ten last due | 49 / 122 | 25 / 36 |
| count of a status, 1.26 million | 26 / 56 | 14 / 28 |
| ten least overdue | 1,060 (two calls) | 31 / 46 |
| count of a range, 668,000 | 1,218 (two calls) | 32 / 55 |
| any ten, unsorted | | 6 / 10 |

That missed the aim of 25 ms at p99. The estimate had been about 15.

## Sorted runs, and ties before codes

A profile put two thirds of the ten most overdue in two passes: over every unflushed value, and over every candidate's code. Both were waiting for memory.

One index by itself, with 10 million entities and 700,000 unflushed writes. Each is the fastest of 40 calls on a busy machine, in ms.

| | ten most overdue | ten last due | ten least overdue | count of a range |
|---|---|---|---|---|
| before | 37 | 24 | 36 | 41 |
| A block that can only tie is dropped before its codes are read; values and changes are prefetched | 25 | 28 | 35 | 36 |
| The first of those; each run of 4,096 unflushed values is sorted as it fills | 13 | 11 | 22 | 38 |

Only the first column has ties. Prefetching gained nothing in the others, so it was dropped: the misses are in the bitmap of candidates, at one for each value. Sorting reads fewer values instead, for two bytes each.

About half of what is left is the bitmap of the status, which a count takes too.

The same benchmark as above, at 869e454b, in one run on 32 quiet cores. Times are p50 / p99 in ms, of 478 calls each.

| ten most overdue | ten last due | count of a status | ten least overdue | count of a range | any ten |
|---|---|---|---|---|---|
| 20 / 43 | 18 / 29 | 14 / 20 | 25 / 34 | 36 / 53 | 7 / 10 |

So the median fell by a third, but the aim of 25 ms at p99 is still missed. The first call took 49 ms, and the tail has not been traced. The next step would be to keep each common term's bitmap between searches, as the changed entities are.

The nodes took 8.11 cores with `eta` ordered, and 8.27 without, in one run each: no difference that this can show.

## Fewer cache misses, and no cache

**The floor.** Among 10 million entities the ten most overdue must pass over three bitmaps, the blocks' spans and least keys, and some 50,000 recent postings. That is 8.5 MB, or about 0.9 ms at an assumed 10 GB/s.
A call also waits for the index to reach its position, and for its hops: an unsorted search takes 6 or 7 ms. The search itself took about 10 ms of processor time, nearly all in scattered reads.

One index by itself, with 30 to 60 s of the benchmark's writes unflushed, and the CPU's caches emptied before each call. These are ms of processor time, estimated from one profile of each step on a busy machine.

| change | before | after |
|---|---|---|
| Testing postings and values with no branch, so that their misses overlap. This was the first guess. The tests still took 4.2 ms, so it was dropped. | | |
| Whether a change has a successor is also a bit, so a posting's change is not read. Each word names its newest successor; only a snapshot older than that reads changes. A sorted run has its entities beside it. | 4.2 | 0.5 |
| A run has every eighth prefix as a fence, so a search of it reads no value. | 0.8 | 0.1 |
| A recent value that can only tie is judged by its block's least key, unread. | 0.4 | under 0.1 |
| Least keys are read with no lock, and the cutoff's prefix is made once. | 1.2 | 0.5 |

Bitmaps are also joined in place, and spans are shared and not copied. Those two were not timed apart. Caching terms' bitmaps was not built: making one now takes about 1 ms.

The same index, at p50 / p99 of 300 calls, in alternating runs. All 1,500 answers were the same in every run.

| processor time, ms | 40aabf2c | after |
|---|---|---|
| ten most overdue | 5.8 / 12.8, 10.1 / 14.6, 9.4 / 12.7 | 3.0 / 5.0, 3.9 / 6.7, 3.1 / 5.5 |
| ten last due | 5.0 / 11.3, 9.3 / 13.8, 9.1 / 11.7 | 2.9 / 4.5, 4.2 / 6.5, 3.5 / 5.0 |
| count of a status | 2.4 / 6.6, 5.6 / 9.5, 6.0 / 7.7 | 1.0 / 1.5, 1.5 / 3.2, 1.2 / 1.9 |
| ten least overdue | 8.0 / 18.4, 13.6 / 18.8, 12.3 / 16.5 | 5.8 / 7.6, 7.7 / 11.0, 6.6 / 9.3 |
| count of a range | 12.0 / 24.5, 19.5 / 28.0, 17.6 / 23.0 | 10.6 / 12.3, 13.0 / 18.6, 11.0 / 15.7 |
| applying a write, µs | 1.44, 1.48, 1.48 | 1.22, 1.54, 1.54 |

The benchmark then ran with one region, the same data and the same rate of writes, on six cores that builds and simulations shared. These are all the runs, in order, as p50 / p99 in ms.

| | cores that other work took | ten most overdue | any ten |
|---|---|---|---|
| after; checked, with no breach | not counted | 16 / 137 | 8 / 58 |
| before | 0 | 21 / 32 | 7 / 11 |
| after | 1.2 | 10 / 245 | 6 / 178 |
| before | 3.4 | 168 / 978 | 68 / 291 |
| after | 2.6 | 46 / 144 | 31 / 120 |
| before | 1.8 | 41 / 86 | 12 / 39 |
| after | 1.6 | 14 / 37 | 7 / 19 |

Their tails follow the unsorted search's, which has not changed, so they say little of the aim.

Last, the whole benchmark ran once at 6e1b48ee, on 18 reserved cores, with no breach. Times are p50 / p99 in ms, of 337 calls each.

| ten most overdue | ten last due | count of a status | ten least overdue | count of a range | any ten |
|---|---|---|---|---|---|
| 12.5 / 17.1 | 13.2 / 18.0 | 8.9 / 14.3 | 18.1 / 24.4 | 23.5 / 31.1 | 6.1 / 8.9 |

That meets the aim of 25 ms. The nodes took 8.80 cores, against 8.11 at 869e454b on 32. The difference has not been traced, and no run without `eta` ordered was made beside it.
