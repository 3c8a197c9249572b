# Forgetting old history

## The problem

The archive grew for ever: 300,000 overwrites of 10,000 rows added 7 MiB, and the default plan filled its disks in 15 minutes of the stated load. A replay's time grew with it.

## What was chosen

Only the chosen design was built.

| question | options | chosen, and why |
|---|---|---|
| What is a base? | One state, sorted by key, with a version on each cell; or the old objects without their overwritten cells. | The second, as in Kafka's log compaction. The first needs imports with versions in three stores, and a second path through lookups, digests, seeding and backup. |
| Does every copy cut at one position? | An entry names each base; or each copy goes by the retention. | Each copy. Their objects end at different positions anyway. The checksum of what was dropped is kept, so copies and backups still compare their whole past. |
| When? | Daily; or by size. | Once a quarter of the bytes have expired, or after a day. A day alone would never level a disk that fills in an hour. |
| Which cells live? | Ask the postings; merge all objects at once; or take a range of keys at a time. | Ranges. Postings hold hashes, and a collision would delete a live cell. A merge would hold a row group of each of thousands of objects. |
| What does a history say? | `too_old`; or what is left, behind a marker. | A marker. A history's first page names no position, so an error would refuse every history. |

**The order of hits was the trap.** An index orders entities by their first searchable write. Copies that were replayed from different bases would order them differently, and a search that changed copies
between pages would skip or repeat hits. So a base keeps each attribute's first write, with a blank value. It keeps every attribute's, and not only the indexed ones', so that a restore may index others.

**Tombstones stay,** since an index never frees a removed entity's place either. So a replayed store needs no new horizon for removals. The price is that keys never leave.

## What it gives

In a unit test with five folds' retention, the largest size over folds 101 to 1,000 is within a quarter of that over the first hundred.
`testing/interop/measure_archive.py BINARY retention` overwrites 10,000 entities 2,000 times a second in all, with a minute's retention. It has been run for 15 minutes, and not for its hour.
From the second minute on the archive stayed between 13 and 22 MiB, though it took in 9 MiB a minute. The key-value store reached 106 MiB, fell to 62 and rose again to 107.
The stream was at 127 MiB and still growing, since it levels off only at its own budget.

So a retention now shortens the stream too. It keeps five minutes at least, so that a snapshot can still be followed by a watch.
In the same run it then stopped growing in the sixth minute, at 47 MiB, and was at 45 MiB in the seventeenth.

## Daily bases

With no retention, or a long one, a replay read all the history that was kept. Only the chosen design was built.

| question | options | chosen, and why |
|---|---|---|
| What is it? | A dump of the state; or the same survivors, beside the history. | The survivors. A replay already reads those, and nothing else need know of them. |
| Data that is never overwritten | Copy it; or leave out the objects that would not halve. | Leave them out. A copy would double the archive and save a replay nothing. |
| When is it listed? | Whole; or object by object. | Object by object. Replaying more than the survivors is harmless, so any mixture is right, and no room is needed for two bases. |

In a unit test, the bytes of a replay over folds 61 to 300 stay within 1.5 times the most in the first 60. No real process has run for the day that a base needs.

**Its cost is not measured.** Survivors are found for one range of keys at a time, some 30,000 entities of 12 attributes, and each range reads a directory and a row group of every object.
By that count, ten million entities and a day's 4,000 objects take over two million reads, which on S3 is most of a day. A trim has the same weakness.

## In the simulator

From seed 490000000, retentions are of seconds and bases are renewed every second, among all the usual faults, and then every key-value store and index is wiped.
Its first 60 runs found [a wrong answer](bugs/forgotten-time-reads-the-present.md). After the fix, 400 passed.

## An hour of overwrites

`measure_archive.py BINARY retention`, once, with a development build on a busy machine. In each ten minutes, the node's folder was at most 190, 189, 203, 196, 202 and 192 MiB.
The archive stayed near 17 MiB and the stream near 46. The key-value store's compactions make the rest rise and fall.
