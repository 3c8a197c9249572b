# An outage ended the doubt about misdated times

An independent attempt to break [the fix of wrong dates](time-stands-still.md) found it.

## How it showed
The date was 30 s ahead, and was set right. The node was then down while the date caught up. A time that had been refused was now answered, without a write that was acked before it.

## Cause
After the outage the date had leapt to catch up, so it was taken to have been slow, and the entries' times to have been right.

## Fix
The span is given up unless the date leapt by between half and twice its length. A span of ten minutes or less is given up in any case.

## Test
`times_that_were_ahead_stay_in_doubt_if_the_date_catches_up_in_an_outage` in [`doubtful_times.rs`](../../crates/log/src/doubtful_times.rs).

## Cost
If most hubs' dates go back by under ten minutes and are then set right, `at_time` refuses those minutes for ever, though their entries have the right times.

## Not fixed yet
The date may be further ahead, for longer than its lead, and an outage may then last about as long as that lead. The folds are then just those of a date that was slow and was set right.
Giving up the span in both cases would let one boot in 1970 refuse all history. Telling them apart needs a record of whether the hubs ran meanwhile, which folds lack.
`so_do_those_that_were_far_ahead_by_the_length_of_the_outage` is expected to fail.
