# A date that stays ahead for longer than its lead is not doubted

*[One definition of time](../dated-by-a-quorum.md) has since replaced the rule and the tests that this describes.*

An independent attempt to break [the fix of wrong dates](time-stands-still.md) found it.

## How it showed
The date was 20 s ahead for 35 s, and was set right. A read at a time early in those 35 s lacked a write that had been acked 8 s before.

## Cause
A leap was remembered only for as long as it was long, and counted as taken back only if the date went back into it. Otherwise only the span for which times stood still was given up.
The entries before that kept times that were late by the clock's error. A date that was slow for longer than its lag had the mirror image of this.

## Fix
The merger keeps 32 leaps, of any age. A step back is paired with a leap of about its length, and everything between them is given up. Where several of the last day fit, the first is taken.
If none fits, the day before the step is given up, and the step is kept: a later leap of its length shows that the date may have been slow until then.

| option | why not |
|---|---|
| At a step back, give up everything since the last leap. | A restart between the leap and its correction takes the blame. |
| Remember each leap for an hour. | A clock in the wrong time zone is seldom noticed so soon. |
| Give up all history at every step back. | See below. |

## Test
`a_leap_is_in_doubt_however_late_it_is_taken_back` and those after it, in `doubtful_times.rs`.
`a_date_that_was_ahead_for_longer_than_its_lead_is_doubted_from_its_leap_on`, in `testing/sim/src/wrong_dates.rs`.

## Cost
More times are refused once most hubs' dates have gone back by over 5 s: a day of them, or all since an outage that happened to be as long as the step. The merger's checkpoint grows by up to 512 bytes.

## With no leap at all
A date that was ahead from the log's founding, or drifted ahead, or gained its lead in a much longer outage, leaves no leap of that length. At first only the day before its correction was refused.

A log whose date was 20 s ahead from its founding has the very folds of one whose date was right until it was set 20 s slow. All of the first one's times are wrong, and a right answer comes first.
So all earlier times are now in doubt in both. Those before the last day are given back if the date makes up the step within a day, as a slow one does when it is set right.
`a_log_that_was_founded_with_its_date_ahead_is_in_doubt_from_its_start` shows it.

The cost is large: one lasting step back of over 5 s, which no leap explains, ends `at_time` and `restore --at-time` for all earlier history. Positions still work.

## What is left
An outage can pass for the missing leap. It must be about as long as the lead, and come before the correction or within a day after; or be longer, and begin while times stand still.
Refusing there too would let any brief slow date, or a boot in 1970, end `at_time` for all history. `so_it_is_if_an_outage_as_long_as_its_lead_soon_follows` is expected to fail.
