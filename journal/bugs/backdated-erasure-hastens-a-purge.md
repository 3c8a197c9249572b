# A backdated erasure hastened everybody's purge

**Found by** an independent test of the guards.

**How it showed.** A token that could erase only `guest/` gave an `erased_at` of 2020. The default purge then covered the last day too, and another application's subscriber got `too_old`.

**Cause.** Any token that may erase could give the date by which a purge is due.

**Fix.** Only an administrator may give `erased_at`. The refusal does not say that an earlier send had no effect, since 0.4.0 allowed it.
The same test found two small things. `erasure status` now escapes the control characters of keys, and an `erased_at` or an `as_of_time` before 1970 is `invalid`, where it was taken for 1970.

**Tests.** `only_an_administrator_dates_an_erasure`, in `crates/api/src/trust/rights.rs`; `test_entities_of_any_size_and_name_are_listed` and `test_a_time_before_1970_is_not_stored_as_another`, in `testing/interop/test_erasure_status.py`.

**Cost.** `erase --from` needs an administrator's token to repeat a list's erasures.
