# The stores write fewer bytes, and more evenly

**The problem.** At a quarter of peak on one machine, the disk set the transactions' p99. It takes
420 MB/s, and near that the log's syncs go from 1 ms to 6. The stores of the three regions wrote
150 to 190 MB/s of it, in bursts of 100 MB/s each. We wanted 70 in all.

Every figure is from the load examples, old and new side by side, one run each, on a shared machine
with two or more busy threads to a core. Times are CPU time. **Files were in memory, so bytes are
counted here, and what they cost a disk is not.**

| for each write | bytes before | **after** | µs before | after |
|---|---|---|---|---|
| stream: 60 s | 239 | **106** | 0.5 | 1.4 |
| index: 3.3 M entities, 400 s | 204 | **76** | 2.8 | 2.8 |
| key-value store: 0.46 M entities, 200 s, versions kept for 37 | 282 | **224** | 4.1 | 4.1 |
| archive, which is unchanged | 99 | 99 | | |

For 62,500 writes a second in three regions that makes 155 MB/s before and 95 after, with the
transactions on top. So a long run misses the aim. Until its first merge the key-value store writes
only 82 bytes, which makes 68 MB/s at most.

## Rows that are written once (250cc2e)

The index's spool is read only at a restart, and yet was merged with the pages again and again. An
engine now has a range of *rising* keys, which lie in a run that no merge touches, and go a table at
a time. One manifest still covers both kinds, so a save is still one step. A second engine for the
spool would have lost that. The stream is the case in which all keys rise.

Such rows are large and seldom read, so a save compresses them with zstd at level 1. That reverses
[our choice for the stream](stream-blocks.md), made when only cores counted: it costs about 0.17 core
in all. A subscriber that has fallen behind the tail pays too: 1,000 events of one slice take 21 ms
from disk, and took 8.

## Merging only what can shrink (1a3f2d1)

The key-value store keeps five minutes of versions, and each rewrite of its oldest run copied them
all. Now that run takes in only the runs that a sweep can drop, and the large ones wait for it. In a
model of one shard of the benchmark a byte is written 2.8 times and not 4.0; in the run above, 2.7
and not 3.4, with 225 MB on disk at most and not 290.

The price is about twice as many runs. A get on the Zipf went from 20 to 25 µs, and of a cold shipment
from 14 to 16. That would be some 0.15 core, once a run has lasted minutes.

## Evenly (3cb535f, a3343d8)

Neither of these has been timed on a disk.

- A writer goes at 20 MB/s, and at 100 only when its next save is half due, its merges are behind, or
  somebody waits for it. The bytes are the same, but several writers at once no longer fill the disk.
- Freeing 100 MB at once was seen to stall syncs for 10 ms. A spent table now loses its name at once,
  and its space 2 MB at a time.

## Considered, and not built

- **Saving seldom.** A key-value save every minute would make the first merge needless, and save 82 of
  those 224 bytes. But on a disk of 8 GiB a stripe retains little more than a minute of log at this
  rate, and then leaves its slowest reader behind; and a crash would have three times as much to replay.
- **Not saving what has been overwritten.** The stream and the archive must have every write, and the
  other two answer at old positions after a restart. Keeping versions for less than a minute would let
  the first merge drop some, and would shorten every scan's life.
