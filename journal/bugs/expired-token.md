# A lone node took an expired token once its date was set back

## How it showed
An independent test of the code review's leads let a token expire on a secured cluster of one node, and set the date back ten minutes. The token wrote again.

## Cause
A node checks its date [against the others'](wrong-date-takes-expired-token.md). One that had never heard two others went by its own alone.

## Fix
Such a node also counts on from the date at which it started, by the monotonic clock, and refuses a token that has expired by either.
Remembering the latest date seen was turned down: one brief leap forward would end every token until a restart. The log's time has that fault too, and a restart would not cure it.

A lone node that *starts* with a date that is behind has nothing to tell it so, and takes tokens by that date.

## Test
`test_a_lone_node_whose_date_is_set_back_takes_no_expired_token`, in `testing/interop/test_privacy.py`.

## Cost
A lone node that started with its date ahead ends tokens early by that much, even after the date is corrected, until it is restarted. Its refusal says so.

## What is left
A lone node that stops at noon, and starts a day later with its date at noon, has the disk and the clocks of one that restarted at once. The second must take a token that lasts until one o'clock, so the first does too. No fix exists for that.

A date that is behind the log's own time does show. But so does one that was ahead and has been set right across a restart, and refusing there would lock out every token, the operator's too, for as long as the lead.
`test_nor_does_one_that_is_started_with_its_date_behind`, in `testing/interop/test_privacy.py`, is expected to fail.

## A second reading
The proof holds for a node that restarts at the date at which it stopped. A date that is behind the log's time can be noticed, so refusing by that time only costs availability. That has not been tried.
