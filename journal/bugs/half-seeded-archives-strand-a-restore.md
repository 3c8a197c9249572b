# A restore waited for ever beside half-seeded archives

**Found by** an independent test of the open leads.

**How it showed.** One copy of the archive took the backup, since the other two were down. Its disk was lost while it seeded them, and it came back empty.
`restore` never ended, and nor did a second run.

**Cause.** The command sent the backup again only if every copy was at position 0. The half-seeded ones were past it, and could seed nobody.

**Fix.** It sends the backup again if every copy lacks a donor and is empty or midway, and one is empty. That one takes it, and seeds the others from where they are.

**Test.** `an_empty_archive_is_sent_the_backup_again_beside_half_seeded_ones`, in `crates/admin/src/restore.rs`. It tests the choice alone.

**Cost.** None.

## What is left
If the lost copy never comes back, and none replaces it, no copy is empty. The command then waits, and says to start one with an empty folder.
To take the backup, a half-seeded archive would have to empty itself under its replica, which is pulling from siblings meanwhile. It would also have to prove that
the backup has all that it holds, since a reshard's replay leaves the same kind of mark. That was not attempted.
`a_half_seeded_archive_takes_the_backup_again`, in `crates/stores/src/archive/backup/tests.rs`, is expected to fail.
