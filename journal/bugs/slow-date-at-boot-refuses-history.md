# A boot with a slow date has right times refused

*[One definition of time](../dated-by-a-quorum.md) has since replaced the rule and the tests that this describes.*

An independent test of the core found it.

## How it showed
A lone node was off for 40 minutes, and booted with its date an hour slow, which was set right after 3 s. `at_time` then refused the 20 minutes before the shutdown for ever.

## Cause
The log saw its date go back by 20 minutes, and then leap by an hour. Only a leap of about the step's length is taken for a correction.

## Not fixed yet
A log that was founded 20 minutes ahead, was set right across a restart, and was then suspended for an hour, has the same folds. There those 20 minutes are misdated, and an answer would lack acked writes. So they are refused in both.

[Doubting the day before a step back](lasting-fast-date-is-not-doubted.md) had widened this to a day. A step of over ten minutes that no leap explains, and that a longer leap ends, now costs only its own length.

## Test
`a_slow_boot_after_an_outage_puts_no_more_than_its_step_in_doubt`, in `doubtful_times.rs`. `a_slow_boot_after_an_outage_puts_no_earlier_time_in_doubt` is expected to fail.

## A second reading
The argument holds for the length of the step. The further day that is refused after a short step is a choice.
It stays. A clock that had drifted a few minutes ahead, was set right, and was then down for longer, has the same folds, and all of that day is misdated there. `nor_more_than_a_day_if_its_step_is_short` holds it to that day.
If the date is set right only after it has caught up with the log, the step is taken to have lasted, and [all earlier times are refused](lasting-fast-date-is-not-doubted.md#with-no-leap-at-all).
