# A restore showed erased entities

**Found by** an independent test of the admitted faults.

**How it showed.** They could be read while the command ran. If it was killed they stayed, and `status`, `verify` and `erasure status` all exited with 0.

**Cause.** The stores were built from the whole history, and the erasures were repeated afterwards.

**Fix.** The history is redacted as it is staged. An interrupted restore must still be run again, to write the ledger. See [the design](../erasure-by-position.md).

**Tests.** `test_a_restore_that_is_killed_has_staged_nothing_that_was_erased`, in `testing/interop/test_erasure_lists.py`; and `a_restore_stages_no_value_from_before_an_erasure_whatever_the_backup_claims`, in `crates/stores/src/archive/backup/tests.rs`.

**Cost.** Reads at restored positions lack the erased values at once, and not only after the next purge. The design has the time that it takes.
