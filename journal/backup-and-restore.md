# Backing up, and restoring

## The problem

An independent review copied each node's folder a second apart, as disk snapshots would, and the restored cluster served nothing, three times of three. There was no other way to back up,
and no way to change a cluster's stripes or attributes.

## What was chosen

Only the chosen design was built, so the other options were weighed by reading and have no numbers.

| question | options | chosen, and why |
|---|---|---|
| What is a backup? | Every store's files; the state at one position; or a copy of the archive. | The archive. It has every position, and seeding already copies it incrementally, from changing donors, with a checksum of the common past. |
| How is it pulled? | As a peer; by chunk numbers over HTTP; or as one streamed response. | One response. The command needs only a token, and the node keeps no lease. TCP is the window. |
| Who reads it at a restore? | Every store, from a shared place; or the command. | The command. Otherwise a store that lost its disk would need the backup again, for as long as the entry was in the log. |
| What comes first? | The log's entry, or the data. | The data, staged where no manifest lists it. A flipped bit is then found while the cluster is still empty. |
| How do other stores fill? | From the command; or from the archive. | A store that meets the entry acts as if the log had been trimmed there, so seeding and replay do the rest. |
| How does the log begin after it? | A setting in the cluster file; a new command; or an import's recipe. | A recipe. No record gains a field, and a cluster that is already running can be restored into. |
| Other shards | Hold one object of each old shard; or read a range of positions from all. | A range, which halves when it outgrows its memory. An object may be decoded several times, but memory does not grow with the number of shards. |

## Wrong guesses

- *The new log can go on at P + 1.* The old cluster used P + 1 too. A transaction that read there carries no bookmark over HTTP, and would have committed stale. So the entry takes its position from the log's date.
- *A new cluster's positions are past the old one's anyway.* Not if it was founded before the old one's last election. A test does that.
- *A read from before P can be checked again by the store.* It may be from a branch that the old cluster had itself lost, and the backup does not know those. All such transactions expire.
- *Hits keep their order.* Only if the index has as many shards, since they come shard by shard.

## Speed

`testing/interop/measure_archive.py BINARY restore` measures it, on a lone node. **These runs say little:** they are of the debug build, on a machine with two to three runnable threads for each core.

| entities | backup's size | backup | restore |
|---|---|---|---|
| 2 million, generated, 12 attributes | 366 MiB | 9.6 s, 106 MiB | 68 s, 373 MiB with the node in the same process; 46 s of CPU |
| 1 million, the same | 183 MiB | 2.4 s, 80 MiB | 47 s, 114 MiB |
| 1 million, written, 4 attributes | 78 MiB | 3.5 s, 80 MiB | 20 s, 80 MiB |

Between the first row and the others, a recipient stopped decoding imported objects, which have no postings, and a donor began to read for several recipients at once.

In the first run the three stages came one after another: 24 s to stage the objects, 27 s for the stores to spool the import, and 15 s to load it.

A profile of the CPU was flat. Reading the code showed two writers held to 20 MB a second, the rate for a store that keeps up:

- **Staging.** Each empty fold of the new log told the archive that it was keeping up. An empty log now sets no limit.
- **A replay's saves.** They ran inside the replay, so nothing was applied meanwhile, and the engine never saw itself fall behind. They now run beside it.

Neither was timed by itself. With both, the release build ran once on 32 cores, which it shared, disk and all, with the [S3 measurement](archive-on-s3.md):

| entities | backup's size | backup | restore |
|---|---|---|---|
| 10 million, generated, 12 attributes | 1,829 MiB | 18.9 s, 68 MiB | **91.9 s**, 68 MiB |

**So a restore into one shard misses the minute.** The index took 69 s of that, and the key-value store longer. Generated entities are an import, which a replay spools whole, with two syncs for each chunk,
before it loads any. Next to try: let a replay feed `Store::import` with no spool.

Entities that were written take no spool, and are the ones that gain from the second change. Their run was cut off before it gave a figure. Cold p99 during a backup has no figure either: the script failed
for want of a folder, which it now makes.

### Later runs

`measure_archive.py BINARY latency 10`, on 8bb12a05 and 32 cores: three backups took the cold p99 from 64 / 64 / 105 to 76 / 72 / 113 ms, and then from 58 / 58 / 103 to 105 / 106 / 148.

These are for memory at two sizes. They are of the debug build on a busy machine, so the times say little.

| entities | backup's size | backup | restore |
|---|---|---|---|
| generated | 74 MiB | 0.7 s, 67 MiB | 3.0 s, 68 MiB |
| | 731 MiB | 7.3 s, 67 MiB | 35.2 s, 69 MiB |
| written | 32 MiB | 1.5 s, 67 MiB | 4.5 s, 67 MiB |
| | 307 MiB | 9.1 s, 90 MiB | 31.1 s, 134 MiB |
