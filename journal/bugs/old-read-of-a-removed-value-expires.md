# An old read of a removed value expires

## How it showed
An independent test of aged clusters sent a transaction whose read saw a value that was removed over an hour before. It was `expired`, and not `rejected`. Neither has any effect.

## Cause
The key-value store forgets removals after an hour. A read does not say whether it saw a value, so the store cannot tell this from an attribute that was never set.

## Not fixed yet
Keeping removals for ever would let a queue's store grow without bound. A read that says what it saw changes the call, and asking the archive fails under a retention. Each changes an outcome. The last was [built](#what-was-tried).

## Test
`an_old_read_of_a_value_is_checked_however_long_ago_that_was_removed`, in `crates/stores/tests/kv.rs`. It is expected to fail.

## What was tried
The archive was taught to answer a re-check, and the gateway asked it whenever the key-value store could not tell. That is some 30 lines. It ran on real nodes with hurried clocks.

| the archive's only copy | before | with the change |
|---|---|---|
| runs | `expired`, 8 of 8 | `rejected`, 8 of 8 |
| is down, with repair off | `expired`, 5 of 5 | `refused` at the timeout, 5 of 5 |

It was not kept, since a transaction that got a verdict then got none. The pre-read comes before the id is looked up, so a resend of one that had committed would be held up in the same way.
A fix must give up on the archive soon, and go on as now. Even then the archive cannot vouch for a read from before a retention's floor, though the one run with a retention was `rejected`.
The test asks the key-value store alone, so such a fix needs another.
