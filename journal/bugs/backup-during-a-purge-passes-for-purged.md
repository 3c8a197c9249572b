# A backup that ended during a purge passed for purged

**Found by** an independent test of erasure.

**How it showed.** The backup had the erased values, and recorded that it was purged. A cluster that was restored from it had nothing to purge, and kept them.

**Cause.** The backup checked one configuration for a purge, and copied the position from a gateway that had a later one. The restored cluster believed it.

**Fix.** A gateway now reports only what its cluster was restored with, so a backup's own position is that of the shards that it copied. And a restore believes neither: it redacts for every marker that it finds.

**Not changed.** A cluster that 0.4.0 has already restored from such a backup keeps the wrong position. Its next purge of any erasure takes those values too.

**Tests.** `test_a_backup_that_wrongly_says_it_is_purged_leaves_no_erased_value`, in `testing/interop/test_erasure_lists.py`.

**Cost.** As for [the restore's window](restore-shows-erased-entities.md).
