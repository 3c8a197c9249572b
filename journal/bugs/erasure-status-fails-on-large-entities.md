# `erasure status` failed on large entities

**Found by** a search of other systems' public reports for the same faults.

**How it showed.** Erased keys had been written again with over 16 MiB between sixteen of them. The command printed only "the answer would pass 16 MiB".

**Cause.** It read whole entities, only to learn whether they existed.

**Fix.** Keys whose read is too large are scanned one by one, which has no limit. The overdue erasures are printed even if that part fails.
Such entities have [come back](backlog-revives-an-erased-entity.md), so the command lists them and exits with 1 until they are vouched for.

**Tests.** `test_entities_of_any_size_and_name_are_listed`, in `testing/interop/test_erasure_status.py`.

**Cost.** None.
