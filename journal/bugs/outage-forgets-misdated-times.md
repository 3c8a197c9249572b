# An outage ended the doubt about misdated times

An independent attempt to break [the fix of wrong dates](time-stands-still.md) found it.

## How it showed
The date was 30 s ahead, and was set right. The node was then down while the date caught up. A time that had been refused was now answered, without a write that was acked before it.

## Cause
After the outage the date had leapt to catch up, so it was taken to have been slow, and the entries' times to have been right.

## Fix
The span is given up unless the date leapt by its length, to within an eighth. A span of ten minutes or less is given up in any case.

That still left an outage of just that length. Its folds are those of an outage, a slow date and its correction, and a suspended machine has no record that would tell them apart.
So if [an earlier leap](lasting-fast-date-is-not-doubted.md) fits the step back, the times since are given up at once, up to a day before the step, whatever follows.
A boot in 1970 gives up no history: no earlier leap fits it, and no outage is taken to last over two years.

## Test
`times_that_were_ahead_stay_in_doubt_if_the_date_catches_up_in_an_outage` and `so_do_those_that_were_far_ahead_by_the_length_of_the_outage`, in `doubtful_times.rs`.

`spans_are_joined_and_never_dropped` had a date that went between 0 and a few thousand seconds, which is this bug's story. Its right dates are now 57 years on.

## Cost
If most hubs' dates go back by under ten minutes and are then set right, `at_time` refuses those minutes for ever, though their entries have the right times. If an earlier outage was as long as the step, it refuses up to a day more.
