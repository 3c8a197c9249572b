# One session hung every call of its size

## How it showed

A gRPC session with 20 KB writes and 20 KB reads stopped within 17 calls, and with it every other client's calls of that size at that gateway, whatever their timeouts.
A session of either kind that stopped reading did the same (`stalled-session-stops-others`).

## Cause

Large messages are encoded and decoded in turn, under one permit for each size class. The permit was awaited and held by a future inside the session's request stream.
That stream is not polled while the session waits to send an answer, or for the same permit.

## Fix

The permit is awaited and held only by a task of its own, which the runtime always polls (`front/offload.rs`).

## Test

- `crates/server/tests/grpc.rs`: `a_session_of_large_writes_and_large_reads_is_answered`
- `crates/server/src/front/offload.rs`: `a_caller_that_is_no_longer_polled_holds_nobody_up`

## Cost

One more task for each message of 4 KiB or more. Not measured.
