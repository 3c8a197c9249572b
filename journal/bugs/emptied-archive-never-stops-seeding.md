# An archive that lost its donor early never took the backup

**Found by** an independent reading of [the fix for half-seeded archives](half-seeded-archives-strand-a-restore.md).

**How it showed.** In a replica's test. The only copy with a restore's history was lost after its first chunk, and before one whole object. Its sibling was then sent the backup, and went on seeding. So `restore` would send it without end.

**Cause.** A transfer's first chunk left an archive unable to apply anything until an object was whole. So it could not go back to its feed.

**Fix.** It is empty then, which is a sound state, so it may apply its feed again. One that was empty already keeps its fold. Any archive can then stop seeding between two transfers. A backup that is staged drops what is left of a transfer.

**Test.** `an_archive_that_loses_its_donor_before_one_whole_object_takes_the_backup`, in `crates/stores/tests/replica/restore.rs`.

**Cost.** None.
