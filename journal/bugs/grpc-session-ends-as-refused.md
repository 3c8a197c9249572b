# A gRPC session ended as refused while its writes went on

## How it showed

A session with writes in progress sent a message that was malformed, or for which there was no memory. The stream ended with `invalid` or `refused`, which mean
"no effect", and the writes then committed. A client that sent them again without ids had them applied twice.

## Cause

The stream ended at once with the typed error of the *next* message, and the open calls got no other answer.

## Fix

The session stops reading, answers every call that it has started, and only then ends with the error. What is still unanswered then was never run, so the error is true of it.

An upgraded session was closed outright when a large frame found no memory, which made all its calls `unknown`. That frame alone is now skipped and refused.

## Test

- `crates/server/tests/grpc.rs`: `a_session_answers_its_open_calls_before_it_ends_with_an_error`
- `crates/server/tests/frames.rs`: `a_frame_that_there_is_no_memory_for_is_refused_and_the_session_goes_on`

## Cost

The error comes only after the slowest open call has ended.
