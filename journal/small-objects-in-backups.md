# A backup's time followed the count of its objects

**The problem.** An archive gains an object at every save that has a write, which is every 20 s. A backup committed each one by itself: the object, its postings, its dates, the manifest, and a sweep. That is 11 round trips, one after another, so a year of a trickle of writes would take four days to back up from 20 ms away. A check read the objects one by one, and a restore read each twice.

**The change** has two parts.

1. For a backup, the donor joins a run of small objects into one, up to 1,024 of them. A run stays within one timeline, so the backup still knows the last write of each. The checksum of writes is a sum, and does not depend on how they are divided.
2. Whoever reads many whole files reads up to 64 at once: the donor, a check, and a restore. A restore sends small objects joined, as it already did when the shards differed.

**Counts.** 500 writes, each saved by itself, to a stand-in for S3 that answers after 20 ms. A round trip is a request that began while no other was in flight. The times are single runs on a busy machine.

| | requests | round trips | seconds |
|---|---|---|---|
| backup, by 0.3.0 | 5,525 | 5,525 | 123.2 |
| backup, now | 52 | 52 | 1.4 |
| check, by 0.3.0 | 545 | 545 | 13.0 |
| check of that same backup, now (part 2 alone) | 543 | 39 | 1.5 |
| check of a new backup | 20 | 16 | 0.5 |
| restore, by 0.3.0 | 1,032 | 312, in two streams that overlap | 14.8 |
| restore of that same backup, now (part 2 alone) | 1,030 | 35 | 3.2 |
| restore of a new backup | 24 | 22 | 1.6 |

A donor that is itself on S3 read 600 small objects in 600 round trips, and now in under 30. The tests in `crates/stores/src/s3/tests.rs` hold these counts.

| option | why not |
|---|---|
| Commit the manifest only every so many objects. | By count, three or four puts for each object would remain, and so would the objects, for every later check and restore. |
| Upload many objects at once. | The same objects would remain, and postings are merged in order. |
| Join objects in the archive itself. | A retention deletes whole objects, so it would be late. And outside readers rely on an object never changing. |

**What it costs.** The donor decodes and encodes small objects again, on its background threads. An interrupted run repeats up to one joined object.

**What is left.** A copy that is seeded from a sibling still takes the objects one by one, since joined ones would delay its retention. A restored archive is not affected: its objects all age from the restore. A run by this release against a node of 0.3.0 gets unjoined objects.
