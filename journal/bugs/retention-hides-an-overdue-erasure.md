# A retention hid an overdue erasure

**Found by** an independent test of erasure.

**How it showed.** A key was erased twice, and a retention had trimmed the first from the ledger's history. `erasure status --within` exited with 0, and `purge` left the first one's values.

**Cause.** The search for an earlier erasure ignored that the history began with `forgotten`.

**Fix.** The commands read the ledger at that position. An erasure there that has not been purged is due, whatever its date, since it may hide others.

**Tests.** `test_a_retention_hides_no_overdue_erasure`, in `testing/interop/test_erasure_status.py`.

**Cost.** Under a retention that is shorter than the age asked for, an erasure is due once it is older than the retention.
