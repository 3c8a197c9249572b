# A region that was down still voted on the date

## Who found it
An independent check of a record against the promises, as a lead from reading the code.

## How it showed
In a unit test. A region went down with its date ahead. A minute later a second region's date was ahead too, and the log took it, though the only other running region was right.

## Cause
The calendar kept each hub's last date for ever.

## Fix
A date stops counting once a quorum has been heard 10 s after it. Going by the quorum, and not by the present, means that a date is still agreed when the hub's own clock races.

## Test
[`calendar.rs`](../../crates/log/src/calendar.rs): `a_region_that_went_down_with_its_date_ahead_does_not_second_a_later_error`.

## Cost
With one region down and another slow, the log now sees the slow date, and not the dead region's last. Times stood still either way.
