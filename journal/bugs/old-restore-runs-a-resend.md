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

## The rest of it
Both things that were not changed are now refused.

- A log of 0.2.0 or later leaps as it is founded, so its first gap begins at position 1, or at 2 after an import. A former log that begins otherwise is of an older history, and may lack names. Only an older history of exactly one entry still passes for a newer one.
- An empty former log cannot say which positions were skipped, so every position before the restored one is `invalid` there. The state and the histories are still read, from that position on.

**Cost.** Such a cluster must be backed up and restored again to be read at its source's earlier positions. That includes one that 0.3.0 restored from the archives of a build before the first release, whose former log is empty too.

**Tests.** `any_id_may_have_run_in_a_history_that_began_with_no_leap`, in `crates/model/src/former_log.rs`; and `no_position_is_answered_that_a_restore_with_no_former_log_may_have_skipped`, in `crates/roles/tests/gateway/restored.rs`.
