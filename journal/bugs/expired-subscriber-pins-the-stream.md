# A subscriber that is too old keeps the stream from trimming

## How it showed
An independent test of aged clusters had a follower retry after `too_old`. The stream kept 280 MB of a budget of 125, and events past their retention.

## Cause
A stream gave only its floor by size, so a query from before its floor by age counted as a subscriber's.

## Fix
It gives the higher of the two.

## Test
`a_stream_keeps_nothing_for_a_subscriber_that_is_too_old_and_keeps_asking`, in `crates/stores/tests/replica/readers.rs`.

## Cost
None.
