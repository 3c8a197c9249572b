# A backlog revived an erased entity, and the purge exited with 0

**Found by** an independent test of the admitted faults.

**How it showed.** A cut-off region acked a write before the erasure was sent. After the heal the entity was back, and `purge` left it in silence. A late scan did the same.

**Cause.** The write comes after the erasure in the log, and a region cannot tell it from a new use of the key. `purge` did not look for such entities, and `erasure status` left them out of its exit status.

**Fix.** The write still takes effect, since it was acked. Both commands name every erased entity that has a newer value and exit with 1, until it is erased again or named with `--vouch`. See [the design](../erasure-by-position.md).

**Not changed.** A late value that is only in the history, because it lost to a mark or was removed again, is not reported.

**Tests.** `test_an_entity_that_has_come_back_fails_until_it_is_vouched_for_or_erased`, in `testing/interop/test_erasure_status.py`; and the first test of `testing/interop/test_purge_meetings.py`.

**Cost.** `purge` reads each erased key, a hundred in a call. Whoever reuses keys must keep a file of them.
