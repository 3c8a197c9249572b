# A restore of an empty backup dropped the list of erasures

**Found by** an independent test of erasure.

**How it showed.** The backup was from before the first write. The restore exited with 0, and the ledger was empty.

**Cause.** With no history to stage, the restore returned before it repeated any erasure.

**Fix.** It repeats them there too. It can be run again for as long as the log has nothing but erasures.

**Tests.** `test_an_empty_backup_gets_the_lists_erasures`, in `testing/interop/test_erasure_lists.py`.

**Cost.** None.
