# A copy that takes longer to seed than the log is kept never catches up

## How it showed

An independent review seeded an archive under load, on a link twice as fast as the writes. It finished, threw 602 MiB
away, finished again, threw 893 MiB away, and so on.

## Cause

A checkpoint is fixed when its transfer begins. If the log passes its budget meanwhile, it is trimmed past that
checkpoint, so the finished copy is stranded again. Every seeding starts from nothing, and an archive only grows.

A copy that had merely lagged also deleted its data when the first chunk arrived, though the donor might then die.

## Fix

**An archive is seeded incrementally** (`archive/transfer.rs`). The first pull names the position that the recipient has
saved. The donor sends only later objects, and cuts the one that spans that position. Each object carries the watermark
of its save, and the recipient indexes and commits it at once. So a restart, or another donor, loses at most one object,
and each transfer is shorter than the last whenever the link is faster than the writes. Nothing is deleted. A checksum of
the writes so far, which does not depend on where objects end, shows that both have the same history; a copy that differs
stops, unchanged, as `diverged`.

Objects can be larger than the writes that they hold, though. In one simulated run of 300 they grew as fast as the link carried them, and every transfer ended just too late. So an archive that has been seeded once
since it started, and is stranded again, spools the feed as well. `an_archive_catches_up_though_no_transfer_is_shorter_than_the_last` shows it. The simulator's `recovery.rs` keeps the seed, but that has been redrawn, and now passes either way.
An independent review found that a real node kept that spool in memory, bounded only by the room on its disk. It is now on the disk, like the others: in the archive's folder, or for one on S3 in `archive-0.spool`
(`every_store_has_its_spool_on_the_disk_and_clears_it_of_what_is_no_use`).

**The other stores spool** (`replica/spooler.rs`). The checkpoint goes to the local disk, and the store is touched only
when all of it is there. The feed is spooled beside it from the checkpoint's fold on, and applied afterwards, so the log
need not be kept at all. After a restart the transfer, the restore or the replay goes on from the spool.

A spool leaves the disk twice its reserve, and room for the restore. If the checkpoint does not fit, the recipient reads
it to its end without keeping it, to see that the donor's copy is sound, and then has it sent again straight into the store.

With no room at all, the feed was given up too, and in the simulator's seed 650000032 two stores were seeded over and over. Up to 8 MiB of it now waits in memory, as it always did between two writes;
`and_though_it_has_no_room_to_spool` shows it. A store needs room for any more than that, if the log is kept for less time than a seeding takes.

An independent review found three faults in the first spool:

- With a checkpoint that fitted only once, the feed took the room that the store still needed, and the disk filled. That
  feed is now given up if it [takes room](little-room-is-worse-than-none.md), and finds no more.
- A store applies nothing on a full disk, so its spool kept the disk full for ever, and the logs on it. It is now deleted then.
- A damaged segment made the copy forget that the records before it had come from the spool. If the log had lost those, the
  copy applied them and still counted as confirmed. The segments that have been read are now kept until they are saved.

A second review found a sibling of the last. If a save was reported before the apply that it covered, the segment went too soon, with
the same result. It now waits for both.

## Test

`crates/stores/tests/replica/seeding.rs`: `catches_up_though_the_log_is_kept_for_less_time_than_a_seeding_takes`, and the
tests after it, down to
`nor_when_a_save_is_reported_before_the_apply_that_it_covers`; `goes_on_after_its_own_crash`. `crates/stores/tests/contract/increments.rs` checks an archive against the
model wherever a transfer stops. The review's archive now catches up, in 140 s.
A lagging archive on S3 and a lagging PostgreSQL copy, both killed once on the way, caught up under load too, and `verify` agreed.

## Cost

- A key-value, index or stream checkpoint is written to disk twice. With every sync taking 0.7 s, 60 MiB took 194 s, and
  93 s before (one run each).
- The disk must hold the writes of a seeding that outlasts the log, or that seeding is still repeated. So is one during which other roles fill the disk.
- Their transfers still start again if the donor restarts or changes, since no two copies have the same rows. So does an
  archive's, until it is past the objects of an import. The recipient keeps its own data meanwhile.
- An archive hashes each write when it saves. A recipient decodes each object, and holds one in memory.
- The `archive` and `peer` formats are 6.
