# One token can take a node past its memory plan over HTTP/2

## How it showed

The documents admitted it, and an independent review measured it. A token with the default quotas opened 1,000 HTTP/2 connections to a node, and took no byte of any answer's body.
The plan allows those 64 MiB. With 255 small answers waiting on each, the node grew by 450 MiB. With a stalled gRPC session's window filled as well, it grew by 1,480 MiB, and stayed so while they were open.

## Cause

A connection is planned at 64 KiB. Nothing charges for a stream whose small answer waits, about 1.7 KiB each, or for the 1 MiB of requests that a client may send ahead of what has been read.

## Not fixed yet

No fix was built. Smaller fixed limits would break ordinary use: with a 64 KiB window a large request from 2 s away cannot arrive in time, and with a few streams a channel's later watches never start.

The design: charge the holder for each stream past a connection's first few, until its answer has been sent, and reset one for which there is no room with `REFUSED_STREAM`, since a refusal would be one more unread answer.
A gRPC session that has stopped reading should be charged for its connection's window, and closed as stalled if there is no room.

## Test

`unread_small_answers_over_http2_are_bounded` and `requests_that_wait_in_http2_windows_are_bounded`, in `crates/server/tests/memory.rs`, are expected to fail.

## Cost

None yet.
