# A read of keys that other threads produce deadlocks

## How it showed
An independent attempt to break the clients' fixes called `attempt.read(pool.map(...))`, with workers that used the attempt.

## Cause
The read held [the attempt's new lock](threads-drop-writes.md) while it listed its keys. It was never released.

## Fix
It lists them first.

## Test
`testing/interop/test_client.py`, `test_a_read_takes_keys_that_other_threads_are_still_reading`.

## Cost
None.
