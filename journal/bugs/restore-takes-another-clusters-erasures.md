# A restore took another cluster's erasures

**Found by** an independent test of erasure.

**How it showed.** `--erasures` was given a staging cluster's backup. The restore exited with 0, erased a live entity, and brought back an erased one.

**Cause.** Only the two backups' last positions were compared, and positions follow the date.

**Fix.** A backup and a saved list name their log and its source. One that shares no log with the backup is refused, by `erase --from` too. See [the design](../erasure-by-position.md).

**Tests.** `test_another_clusters_erasures_are_refused`, in `testing/interop/test_erasure_lists.py`.

**Cost.** A related source needs `--vouch-erasures` if it is two restores away, or if 0.4.0 wrote the restored cluster's backup. A bare list of another cluster still passes, unless it lacks a key that the backup has erased.
