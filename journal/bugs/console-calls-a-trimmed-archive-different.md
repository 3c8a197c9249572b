# The console said that a trimmed archive differed

**Found by** an independent test of the operator's tools.

**How it showed.** Once a retention had deleted an entity's early writes, the console marked the archive "differs", while `verify` agreed.

**Cause.** The console replayed a history that began with `forgotten` as if it were whole, and so missed every older value.

**Fix.** It compares only the values that were set after that position, and those that the history names.

**Test.** `test_an_archive_agrees_though_the_retention_has_deleted_early_changes`, in `testing/interop/test_console.py`.

**Cost.** None.
