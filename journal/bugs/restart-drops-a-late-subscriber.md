# A restart drops a subscriber that is a day behind

## How it showed
An independent test of aged clusters restarted a stream under such a subscriber, which was reading steadily. It got `too_old` 3 s later.

## Cause
After a restart, subscribers were waited for only if the stream was held past its size, and not past its age.

## Fix
Either counts.

## Test
`a_subscriber_that_is_behind_by_more_than_the_retention_outlasts_a_restart`, in `crates/stores/tests/replica/readers.rs`.

## Cost
None.
