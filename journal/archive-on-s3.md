# A bucket is not a disk

The archive already wrote whole, immutable files through one small trait, so S3 looked like a change of address.
Three things differ.

**Failure is ordinary.** A failed disk write stops the node, and an unreadable file empties the store. With S3 the
first would let an outage stop the hubs beside the archive, and the second would discard good data. A server's error
is now a failure of its own kind: the copy drops what it has not saved, and opens again. Only the server's word that
a file is missing or short is damage.

**A request can outlive its sender.** A node is killed with a manifest on its way. Its next boot reads the old one,
and deletes the objects that this does not name. Then the new one lands, naming them. So each manifest is written
with `If-Match`, and a boot first rewrites the one that it found. That alone was not enough: an ETag is a hash of the
bytes, so the rewrite changed nothing. Each manifest now ends in random white space. A test holds a manifest back in
a proxy; without the white space it gets through. Numbered manifests would also do, but outside readers would have
to list them.

A boot that was paused, and has been replaced meanwhile, would take its successor's files for orphans. So after each
listing it asks whether the manifest is still its own, which costs one more request for each save.

A late *delete* cannot be fenced, so [no name is used twice](bugs/s3-late-delete.md).

**There is no rename.** A damaged copy cannot be moved aside, and may be the last, so it stays where it is and the
copy starts in the next numbered generation.

**The server for tests** is SeaweedFS, because pip can install it and it honours conditional writes.

**Build time.** S3 and PostgreSQL together added 79 crates, and 229 of a debug build's 1,377 CPU-seconds, on a busy
machine. Support for Unicode host names was over a quarter of that, and is pinned out; about 160 are left. Neither
crate is a dependency of the stores or the simulator.

## Round trips

An independent review added 25 ms to each request. A shard then fell behind at 20,000 writes a second, and a page of 100 changes took 352 requests in series, and 9.4 s. One refused object closed the whole copy.

| change | by itself, in reads that wait for each other |
|---|---|
| A merge reads ahead, four times as much each time. | 400 blocks take at most 24, and took 400. |
| A history fetches its postings, its directories and its row groups together. | 100 objects take 3. |
| Merges are jobs of their own. | A save reads no postings. |

With all three, the review's own load of 20,000 writes a second left the save at most 14 s behind, over 200 s. Ten changes in ten objects took 0.19 s.

A history fetches only about as much as its budget allows. A hot entity has its whole page in the first row group, and a fixed hundred would waste megabytes on it. But a page from large objects then starts again
under each of three budgets, for nine round trips. A cache of directories would save a third of those, and was not built.

`testing/interop/measure_archive.py BINARY s3 60` ran once, with the debug build, on a machine with over three runnable threads for each core. The writers reached only 29,400 writes a second of the 50,000 asked for.
The archive was never more than 1,182 entries behind, with at most 362,000 unsaved. Pages took 1.1 to 1.7 s, through a Python proxy that opens a connection for each request.
So neither 50,000 writes a second nor 500 ms was shown by that run.

## A cache of parts

Each larger budget fetched a page's directories and row groups again. An archive now caches the parts that histories fetch. The measurement changed too: a relay adds the delay and keeps connections open, and each page
is of another entity, so that none is cached whole. What the cache gains apart from the relay was not measured.

`measure_archive.py BINARY s3 30` ran once, with the release build, on 32 cores that it shared with a restore:

| | |
|---|---|
| writes a second, for 30 s | 50,037 |
| most entries unapplied, and unsaved | 5,373 and 231,005 |
| the first page of 100 changes in 100 objects, with the writers stopped | 365 ms |
| eight more, whose directories were cached | 143 to 213 ms |
