# Subscribers that fall behind together catch up together

**The problem.** Subscribers fell out of the stream at 200,000 updates a second on the smallest cluster. We wrote 12 s of
that load, and then timed subscribers that read it from the start. One took 2 s, so our first guess, that a page for each
round trip was too little, was wrong. But a hundred, each with its own share, took 19 s. They read more slowly than the log
grew, so any stall of a second, which is what the tail in memory holds, would have been the end of them all.

**The causes.**

- Each subscriber unpacked every block whole, to take a hundredth of it.
- A page of 64 blocks did not fit a medium [budget](query-budgets.md). So it was made and thrown away twice, and then
  waited for the one heavy slot.
- A client guessed from a page's size whether it was behind, so one with a narrow share paused 50 ms while it was.
- A watch on eight shards asked each for a whole page, and kept an eighth.

**Options.**

- *Serve old positions from the archive.* It has neither origins nor ids, and its objects are sorted by entity. Not built.
- *Cache unpacked blocks.* It helps only while subscribers stay within a few MB of each other. Not built.
- *Chosen:* a page ends where its budget does, and says whether there is `more`; each shard is asked for its share; and a
  block is stored as a header and sixteen partitions by bucket, of which a subscriber unpacks only its own.

| to read 12 s of log; one run each, side by side on a quiet machine | before | **after** |
|---|---|---|
| 1 subscriber | 2.3 s | 2.5 s |
| 8 | 2.1 s | 1.8 s |
| 100; and the CPU of the stream's node | 19.0 s; 42 s | **3.3 s; 4.3 s** |

Without the partitions, a hundred took 10.9 s on a shared machine. With them a write takes 118 bytes of disk, not 106. They
also showed that a table made a new zstd context for each block, which runs `cpuid`, and a virtual machine traps that.

**What is weak.** A prefix does not narrow the buckets, so each such subscriber still unpacks everything: about 2% of a core
for each one that is behind at this rate. The Rust client has one page of 4,000 entries in flight, so it should watch from
its own region. And nothing holds the stream for a subscriber: one that is slower than the log does fall out.
