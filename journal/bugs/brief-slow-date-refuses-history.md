# A date that was slow for a moment put all that history in doubt

An independent attempt to break [the fix of wrong dates](time-stands-still.md) found it. That fix caused it, and no release had it.

## How it showed
The date was a year slow for two seconds. From then on, `at_time` refused the whole past year.

## Cause
A date that leaps to catch up is taken to have been slow. The leap was measured from the entries' time, which was only two seconds back, so the date seemed to have run on for a year.

## Fix
It is measured from the last fold's date.

## Test
`nor_does_a_date_that_was_unset_for_a_moment_put_history_in_doubt` in `doubtful_times.rs`.

## Cost
None of its own. A date that was under ten minutes slow [does put those minutes in doubt](outage-forgets-misdated-times.md).
