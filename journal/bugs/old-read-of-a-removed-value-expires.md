# An old read of a removed value expires

## How it showed
An independent test of aged clusters sent a transaction whose read saw a value that was removed over an hour before. It was `expired`, and not `rejected`. Neither has any effect.

## Cause
The key-value store forgets removals after an hour. A read does not say whether it saw a value, so the store cannot tell this from an attribute that was never set.

## Not fixed yet
Keeping removals for ever would let a queue's store grow without bound. A read that says what it saw changes the call, and asking the archive fails under a retention. Each changes an outcome, and none was built.

## Test
`an_old_read_of_a_value_is_checked_however_long_ago_that_was_removed`, in `crates/stores/tests/kv.rs`. It is expected to fail.
