# A restore took an emptied list for a whole one

**Found by** an independent trial as a new user.

**How it showed.** The guide's `meridian erasure list > erased.jsonl` ran once after the cluster had died. A restore with the empty file exited with 0, and the erased person was back.

**Cause.** A list had no beginning and no end, so any file was a whole one.

**Fix.** `erasure list --to` replaces its file in one step, and ends it with a count. A bare list is printed only once all of it has been read, and a restore refuses one that is empty or lacks a key that the backup has erased. See [the design](../erasure-by-position.md).

**Tests.** `test_a_list_that_is_empty_old_or_cut_short_is_refused`, in `testing/interop/test_erasure_lists.py`.

**Cost.** A script that passes an empty bare list must give `--no-erasures`, or save its list with `--to`.
