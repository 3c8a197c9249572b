# `restore` said nothing of copies that were down

**Found by** an independent test of the open leads.

**How it showed.** Two of three copies of the archive were down. `restore` succeeded with no warning, though one disk and the backup had the only copies of the history.

**Cause.** A spare copy on a node that did not answer was neither awaited nor named.

**Fix.** It is named, as a spare copy that has stopped advancing already was, and the operator is told to keep the backup. The command still succeeds: every shard serves, and the others are seeded when they return.

**Test.** `test_a_restore_names_the_copies_that_do_not_answer`, in `testing/interop/test_restore.py`.

**Cost.** None.
