# A pause deletes an index that is being paged

## How it showed
An independent test of suspected faults paused a retiring index's node for 5 s. The next page of a search was `too_old`.

## Cause
The steward counted a copy that did not report as unread.

## Fix
A silent index or stream counts as read at the last poll that every copy answered.

## Test
`a_retiring_index_that_falls_silent_counts_as_read_for_a_whole_linger`, in `crates/steward/src/tests/waits.rs`.

## Cost
A dead copy holds up a retirement for up to five minutes, or 30 s for a stream.
