# Import, export and long listings

## The problem

An independent review found no way to load a file or to take the data out. Its search, read at a page a second, died with `too_old` after 96 s, and a snapshot after 349 s.

## Choices

Only the chosen options were built, so the others have no numbers.

| question | options | chosen, and why |
|---|---|---|
| A CSV column's type | Each cell's; a sample's; the whole input's. | The whole input's, in a first pass. A postcode column may show its first leading zero in the last row. |
| The order of repeated keys | One call at a time; calls that wait for earlier ones with the same key; partitions by key. | Partitions: sixteen, and later 32. The second is as slow as the first on a log of events. |
| Going on after a kill | Byte offsets; a count for each partition. | Counts. They work for UTF-16 and Parquet, give each write a lasting id, and bad rows are reported again. The cost is reading the files again. |
| Parquet | Arrow; the library's rows. | Rows. They import as fast as CSV, since the cluster is the limit, and need six fewer crates. `INT96` loses what is below a millisecond. |
| An attribute of several types | A column for each; a struct; the widest type, and exact copies. | The last. With the first, `sum(weight)` silently leaves rows out. The second makes a struct of any price that was once written as `12`. |
| An export's columns | Scan twice; spool. | Spool. The cluster is read once, and the position is held for less time. |
| A listing's position | Move it; hold it; turn to the archive. | Moving it breaks promise 3. It is held by the lease that streams had for subscribers, and a scan turns to the archive after that. |

A hold is bounded, or one slow reader could make every copy of an index overflow, and so slow all writers. A hold in PostgreSQL was built and taken out, since
nothing knows that server's free space. A page from the archive reads a row group of every object. A watch waits out refusals, so on a long archive it would have
asked for ever; such a page is `too_old` at its timeout. The archive's scan has not been timed.

The slow search now gives all of its 30,000 hits, in 156 s.

## Measurements

[The guide](../docs/guide/import-and-export.md#speed) has the table. Its single runs, and half of the others, had the patch below.

- **Fetching a page while the last is spooled** ([patch](export-prefetch.patch)) took a million rows' export from 10.4, 12.7 and 13.8 s to 10.4, 10.6 and 10.8 s. On the demo it went from
  5.5, 5.7 and 6.4 s to 4.9, 5.8 and 6.4 s. That is within the noise, so it was left out.
- **Narrow rows** cost a write each: 180,000 a second on a bare node. With 12 attributes, the node's one front thread and one stripe thread were the busiest.
- **The demo** misses a million attributes a second. Whether the 16,000 writes in flight or the cluster is the limit was not found. There are now 32,000, on the guess that the round trip is.
  The demo has no figure with that. A bare node took 1.37 million attributes a second in one run, much as before, and the command 83 MB.
- **Wide rows are the worst gap, and it is open.** Rows of 300 attributes went in at 250 a second, while the command used 6 s of CPU in 119. The rate was about the same on a quiet
  and on an overloaded machine, which points to the gateway's admission of heavy writes. The cause is the leaders' pacer: 8 MiB of cost a second, at about 112 for each attribute, is 75,000 attributes, for any row of more than about 36. Cutting rows into lighter writes was not tried, since a row would no longer be atomic.
- A wrong reading: 501 MB for wide rows and for every command after them. A child's peak includes its parent's, and the script had made the rows. It now makes them in another process, and 4,000 such rows take 53 MB.

### Later runs

`time_transfer.py`, once each, with rows of 12 attributes. Each cell has millions of attributes a second, and the command's memory.

| | CSV import | export | Parquet import |
|---|---|---|---|
| the demo, 500,000 rows; 8bb12a05, release, 32 cores | 1.01, 80 MB | 1.20, 107 MB | 1.19, 102 MB |
| a bare node, 500,000 rows; debug, a busy machine | 1.38, 94 MB | 1.34, 110 MB | 1.62, 95 MB |
| the same, 5 million rows | 0.93, 110 MB | 0.77, 143 MB | 1.20, 114 MB |
