# An outage takes the blame for a date that was ahead before it

## Who found it
An independent test of the first fixes after 0.4.0.

## How it showed
A lone node's clock was 8 s ahead from the start. The node had a restart of about that length, and later its clock was put right. `at_time` then missed an acked write from before the restart, by up to those 8 s.

## Cause
[The rule for doubtful times](../dates-that-are-put-right.md) pairs a step back with a leap of about its length, and trusts the times before that leap. An outage is such a leap.

## Not fixed yet
A node that boots with its clock ahead leaves the very same folds, and its earlier times are right. So there are two fixes left to try.

- Refuse every earlier time after any step back of over 5 s. That is never wrong, but one bad boot then costs a lone node all of `at_time`, and `a_leap_that_is_taken_back_is_in_doubt_at_once_and_for_ever` must change.
- Do so only if the leap spans a restart of the merger's leader, since any other leap is a step of the clock for certain. The folds would have to say which it is.

## Test
[`tests.rs`](../../crates/log/src/doubtful_times/tests.rs): `an_outage_as_long_as_the_step_does_not_clear_a_date_that_was_ahead_from_the_start`, which is expected to fail.
