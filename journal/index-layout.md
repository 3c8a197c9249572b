# How the index lays out its postings

## The problem
At the one-machine target a region takes 62,000 writes and 125 searches a second over 10 million shipments. A write makes
about three postings and outdates as many. The engine's inserts cost microseconds each, so a row for each posting looked like
a core a region or more, out of five for everything. Searches rarely fill their page (they average 7 hits in a third of
the data), so each has to walk its whole intersection.

All figures are from `testing/lab/examples/index_load.rs`, on a machine that was shared and heavily loaded. It applies
freight traffic to one shard on a real disk, and divides the time spent by the log time covered. The data fitted in the page
cache, and decoding the feed is not counted.

## Options
**Posting rows** ("Try an index with one row for each posting, checked when it is found", 22dbb57). A write blindly adds
a row for each term and one for the entity's history. A search walks the rarest term, probes the others, and checks what is left
against the history. It was flattered: it never dropped stale rows, was told which term is rarest, and sorted its import in memory.

**Pages and recent changes** (kept). Entities get dense numbers. The last 90 seconds or so of changes are in memory with their
history, and spooled to disk in 64 KiB rows. Older postings are sorted lists or bitmaps, one for each term and million entities,
and a pass rewrites them every minute or so.

The two side by side, before any tuning and timed by the wall clock: 3.3 million shipments (a third of a region), 20,700 writes
and only 5 searches a second, for 120 s. Both found 1,148 hits.

| | posting rows | pages |
|---|---|---|
| applying | 0.195 cores | 0.069 |
| saving and compacting | 0.294 cores | 0.005 |
| a search, p50 / p99 | 9.2 / 203 ms | 0.25 / 5.8 ms |
| searching, at 5 a second | 0.102 cores | 0.003 |
| import | 34 s, 626 MB | 13 s, 84 MB |
| restart | 2 ms | 4.3 s |

Posting rows miss the 100 ms target, and at 125 searches a second would need about three cores for this one shard. Pages pay
with memory and a slower restart.

## As it stands
In CPU time. An import includes making the data.

| | a third of a region, one machine | a sixteenth of a region, full scale |
|---|---|---|
| shipments; writes and searches a second | 3.3 M; 20,700; 125 | 26 M; 15,600; 500 |
| log time; memory tuned for | 900 s; 1 GiB | 300 s; 2 GiB |
| cores: apply + search + save and compact | 0.052 + 0.025 + 0.016 = **0.09** | 0.099 + 0.409 + 0.031 = **0.54** |
| a search, p50 / p99 / worst | 0.16 / 1.0 / 9 ms | 0.68 / 2.5 / 13 ms |
| the slowest batch | 170 ms | 137 ms |
| import | 12 s, 84 MB | 95 s, 656 MB |
| disk and peak memory at the end | 305 MB, 0.9 GB | 1.0 GB, 1.7 GB |
| restart; digest | 1.9 s; 2.2 s | 2.1 s; 12.5 s |

The second column was measured before the spool's keys were reused (below). [Later work](three-lean-stores.md) lowered both.

## What went wrong
- **The disk leaked.** Spool rows were keyed by position and deleted when settled, but the shard had grown to 776 MB after 900 s.
  A leveled tree has no reason to compact keys that are never written again. With keys reused it was 305 MB after 900 s, and
  306 MB after an hour. The test of steady disk use could not see this, as it runs on the engine in memory.
- We guessed 1 µs for a write, and measured 4, largely cache misses that waited for each other. Doing each step for a whole
  batch at a time, and not allocating terms, took applying from 0.083 to 0.067 cores and halved the restart. Prefetching the
  directory took about a fifth more off the median batch.
- Of seven planted bugs, one survived at first: a digest that a settlement overtakes. It now has a test of its own.

## What it costs
The first two limits have since gone: see [history](bugs/text-cuts-search-history.md) and [keys](bugs/index-runs-out-of-keys.md).

- History is memory, so the index keeps 90 s of positions where the key-value store keeps five minutes, and less if its
  recent changes near their limit (512 MiB, or less on a small node).
- A key keeps its number, and about a dozen bytes, even after its entity is removed. A shard holds 2^32 keys in its life.
- A settlement reads every page of each zone that changed. An indexed attribute with a different value for every entity makes that
  a page for each entity. That is correct, but its speed was not measured.

The `index_load` example has since been removed. Commit b5a9967 has it.
