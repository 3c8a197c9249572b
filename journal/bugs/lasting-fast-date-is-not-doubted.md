# A date that stays ahead for longer than its lead is not doubted

An independent attempt to break [the fix of wrong dates](time-stands-still.md) found it.

## How it showed
The date was 20 s ahead for 35 s, and was set right. A read at a time early in those 35 s lacked a write that had been acked 8 s before.

## Cause
A leap is remembered only for as long as it was long, and counts as taken back only if the date goes back into it. Otherwise only the span for which times stand still is given up.
The entries before that keep times that are late by the clock's error.

## Not fixed yet
| option | why not |
|---|---|
| At a step back, give up everything since the last leap. | Every outage is a leap, so one correction of a drifting clock could refuse months of history. |
| Remember each leap for an hour, and match a step back to one of its size. | It is the one left to try. It changes the merger's checkpoint after every outage, and still misses a clock that drifts ahead, or is wrong for longer. |

## Test
`a_leap_is_in_doubt_however_late_it_is_taken_back` in [`doubtful_times.rs`](../../crates/log/src/doubtful_times.rs) is expected to fail.
