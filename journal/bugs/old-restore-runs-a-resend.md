# A cluster that 0.2.0 restored runs its source's resends

**Found by** an independent test of [the fix for restores](resend-runs-again-after-restore.md).

**How it shows.** A request with an id and no stamp ran before the backup. Release 0.2.0 restored that backup, and the cluster was then upgraded. A resend runs again. The source's lost positions are answered too.

**Cause.** The names and gaps are in the restore's entry, and that release wrote none there. The entry is the log's first, and cannot change.

## Fix
A former log with no gap and no name says nothing, so every id with no stamp gets `too_old` there, as after a restore of a trimmed history. No verdict goes by the former log: the gateway refuses the call before it is logged. So no fold or edition is involved.

The same fault had a second cause. Writes from before 0.2.0 were archived without their ids, and a restore took them for writes that had none. A history with such a write now lacks names too.

| option | why not |
|---|---|
| Have the hub say that names are lacking. | A gateway asks once, as it starts. In a rolling upgrade the first gateways would keep an old hub's answer until their next restart. |
| Wait for `upgrade finish`. | An emptied gateway has the cluster file's edition for a while, and would run the resend. And a program that this stops is better found while the nodes can still go back. |
| Log the former log in a later entry. | It needs a new kind of entry, and a command that reads the whole archive. A new backup and restore does the same. |
| Have the gateway look the id up in the entity's history. | A regional write would wait for the archive, and a trim deletes the ids. |

**Cost.** In such a cluster, a program that sends ids with no stamps must be given stamps. The libraries always send them.

**Not changed.** A position that the source had skipped or lost is answered, with this log's true state at that position. And a cluster that 0.3.0 restored from a history that began before 0.2.0 keeps the names that 0.3.0 found.

**Tests.** `test_a_cluster_that_release_0_2_0_restored_runs_no_resend_again`, in `testing/interop/test_unchecked_histories.py`; and `no_id_runs_again_if_a_write_was_archived_without_its_id`, in `crates/stores/src/archive/backup/tests.rs`.
