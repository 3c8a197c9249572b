# A date that is briefly slow is blamed on an old outage

## How it showed
An independent test of the fixes to times stopped a lone node for 7 s. Later its date was 7 s slow for one second. `at_time` then refused every time since the outage.

## Cause
The fix of [lasting-fast-date-is-not-doubted](lasting-fast-date-is-not-doubted.md) pairs a step back with a leap of any age, and an outage looks like a leap. The span is given up at once, and is not given back when the date returns.

## Not fixed yet
The span could stay provisional while times stand still. But a return of the date looks like [an outage during the standstill](outage-forgets-misdated-times.md), which must not give it back. No fix has been built.
We kept the earlier fix, since a refusal is better than a wrong answer.

## Test
Expected to fail: `a_date_that_is_briefly_slow_by_an_old_outages_length_puts_little_in_doubt`, in `crates/log/src/doubtful_times.rs`.
