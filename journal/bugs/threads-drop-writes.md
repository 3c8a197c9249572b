# A Python transaction commits without one of its writes

## How it showed
An independent test of the clients buffered 900 updates in a function, and then read through a thread pool. Of 240 commits, 92 lacked a write or had an `add` twice.

## Cause
A read first moves the buffered writes into the transaction, one at a time. Two threads could resolve the same one, and then each drop one.

## Fix
An attempt has a lock, as Go's has. Reads, searches, writes, conditions and the end of a run take it. Rust's attempt needs `&mut`, so it cannot be shared.

## Test
`testing/interop/test_client.py`, `test_threads_that_share_an_attempt_lose_and_repeat_no_write`.

## Cost
Threads that share an attempt no longer read side by side. One `read` of many entities still takes one round trip, and asyncio's `gather` is as it was.
