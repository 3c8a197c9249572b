# Repeated HTTP/2 headers exhausted a node's memory

## How it showed

Forty connections took a node to 615 MiB with no token, and to 1.5 GB with one that could only read.

## Cause

HTTP/2 repeats a header for one byte. A connection could have 256 requests of 1,900 headers each, all decoded before any was run, and a watch kept its own while it waited.

## Fix

- A request may have 100 headers, and 16 KiB of them over HTTP/2. A watch drops them before it waits.
- Until it shows a good token, a connection may send 112 KiB and about 35 requests, and is read 1 KiB at a time ([forged tokens](forged-tokens-stall.md)).
- Reads are paced, with or without tokens, so the requests of one time slice are dealt with before more are decoded. Without that, 200 connections to a plain node still took 532 MiB.
- A gRPC message is charged for as it arrives, and is refused if it pauses for 30 s. A connection's third and later gRPC sessions are charged for their buffers.
- A watch's filter is validated before it is kept.

An open HTTP/2 stream still costs some kilobytes, which [are now charged for](http2-memory-is-uncounted.md).

## Test

- `crates/server/tests/auth/floods.rs`: `a_request_has_at_most_a_hundred_headers`, `a_connection_that_shows_no_good_token_gets_few_answers`
- `crates/server/tests/memory.rs`: `bursts_on_many_connections_are_not_all_decoded_at_once`, `a_watch_that_waits_keeps_none_of_its_headers`, `a_grpc_message_that_stops_arriving_is_refused`

## Cost

Over HTTP/2, headers are limited to 16 KiB, and not 64. A token has at most 4.
