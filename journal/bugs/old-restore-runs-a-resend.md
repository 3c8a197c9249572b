# A cluster that 0.2.0 restored runs its source's resends

**Found by** an independent test of [the fix for restores](resend-runs-again-after-restore.md).

**How it shows.** A request with an id and no stamp ran before the backup. Release 0.2.0 restored that backup, and the cluster was then upgraded. A resend runs again. The source's lost positions are answered too.

**Cause.** The names and gaps are in the restore's entry, and that release wrote none there. The entry is the log's first, and cannot change.

## Not fixed
No code was written for any of these.

| option | why not |
|---|---|
| Refuse every id with no stamp in such a cluster. | Programs that have sent such ids since the restore would stop for good at the upgrade. |
| Log the former log in a later entry. | It needs a new kind of entry, and a command that reads the whole archive or the backup. Until that has run, the bug stays. It is the right fix. |
| Have the gateway look the id up in the entity's history. | A regional write would wait for the archive, and a trim deletes the ids. |

A new backup, restored by this build, has both the names and the gaps.

**Test.** `test_a_cluster_that_the_last_release_restored_runs_no_resend_again`, in `testing/interop/test_unchecked_histories.py`, is expected to fail.
