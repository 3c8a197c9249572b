# A write with no known timeline hid a backup's join

**Found by** an independent reading of [the check against the log](backup-misses-a-rollback.md).

**How it showed.** A write was acked, a new timeline began, and a backup took the write. The node was put back, and a run that asked nothing of the log extended the backup, as 0.2.0 did. The next run succeeded, with both branches.

**Cause.** An object names only the timeline on which it was saved. A write from before that has no known point, and was left out of the check. So was every object that a replay or a restore had made.

**Fix.** The log is asked about such a write's position alone. A log that has lost it has skipped it.

**Test.** `test_a_join_is_found_after_a_write_whose_timeline_the_backup_lacks`, in `testing/interop/test_unchecked_histories.py`.

**Cost.** One more read for each such timeline, in a shard with no checksum. Like every check of a bare position, it needs [right dates](../limits-of-a-rollback.md) at the rollback.
