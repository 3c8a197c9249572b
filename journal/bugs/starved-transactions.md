# Writers can starve some transactions

## How it showed
An independent review of the journal found this admitted, and not among the known issues.

## Cause
Those who write an attribute [are not paused](../searches-in-transactions.md) for those who search it. And a transaction on several hot attributes [waits in one line only](../hot-entities.md), so it can be beaten on the others.

## Not fixed yet
Turns would have to cover a searched value, and several attributes at once. Neither has been tried.

## Test
None.
