# A stale run that is invalid is not run again

## How it showed
An independent test of the clients had a function build a key from a value that another client had just mended. Two calls in three raised `Invalid`, in all three libraries.

## Cause
A run that fails is checked against the latest position, unless the error is the library's own. But `invalid` and `forbidden` depend on what the function asked for, and so on what it read.

## Fix
Those two errors get the same check, whether a read or the commit gave them.

## Test
`testing/interop/test_scenarios.py`, `test_a_stale_run_that_is_invalid_is_run_again`, on each client.

## Cost
Such an error comes one round trip between regions later, and in a cut-off region it becomes a refusal. The Rust client copies a transaction's reads before it commits.
