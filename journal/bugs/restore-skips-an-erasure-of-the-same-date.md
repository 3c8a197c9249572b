# A restore skipped a second erasure that had the first one's date

**Found by** an independent test of erasure.

**How it showed.** A key was erased again with the first erasure's `erased_at`. A restore of a backup from between the two exited with 0, and the entity was back.

**Cause.** Equal dates were taken for one erasure.

**Fix.** Positions decide. A bare list cannot show whether such a line is a second erasure or a restored cluster's repeat, so it is refused unless it is vouched for. See [the design](../erasure-by-position.md).

**Tests.** `test_a_second_erasure_of_the_same_date_is_repeated` and `test_a_restored_clusters_repeat_is_not_taken_for_a_new_erasure`, in `testing/interop/test_erasure_lists.py`.

**Cost.** That refusal.
