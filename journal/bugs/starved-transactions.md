# Writers can starve some transactions

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
Those who write an attribute [are not paused](../searches-in-transactions.md) for those who search it. And a transaction on several hot attributes [waits in one line only](../hot-entities.md), so it can be beaten on the others.

## Not fixed yet
Turns would have to cover a searched value, and several attributes at once. Neither has been tried.

## Test
Expected to fail: `callers_who_read_two_contended_attributes_commit_once_in_two_seconds`, in `testing/sim/tests/rivals.rs`. Two regions fight over two attributes, and the third reads the whole entity and writes elsewhere.
It committed nothing in 17 s, against 323 and 351. Callers who also wrote one of the two did not starve: 68 commits, against 119 and 133. A starved search has no test.
