# A restore destroyed what was written after a key's last erasure

**Found by** an independent test of erasure.

**How it showed.** Two callers erased each of 40 keys at once, and the keys were used again. `restore --erasures` and `erase --from` then exited with 0, and 13 to 23 entities were gone. An erasure that timed out in a cut and was run again did the same.

**Cause.** A recorded erasure stood for a listed one only if it was later by both date and position. A gateway picks the date before the commit, so the two orders often differ.

**Fix.** Only positions are compared. A repeat also commits only if the ledger is as it was read, so one that arrives late erases nothing. See [the design](../erasure-by-position.md).

**Tests.** `test_what_follows_the_last_erasure_stays_though_an_earlier_has_a_later_date`, in `testing/interop/test_erasure_lists.py`; and those of `crates/model/src/repeats.rs`.

**Cost.** A line with a date and no position is refused if the ledger has another date for its key.
