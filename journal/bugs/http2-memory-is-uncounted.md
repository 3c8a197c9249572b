# One token could take a node past its memory plan over HTTP/2

## How it showed

The documents admitted it, and an independent review measured it. A token with the default quotas opened 1,000 HTTP/2 connections to a node, and took no byte of any answer's body.
The plan allows those 64 MiB. With 255 small answers waiting on each, the node grew by 450 MiB. With a stalled gRPC session's window filled as well, it grew by 1,480 MiB, and stayed so while they were open.

Reading the HTTP library showed three more ways. A waiting frame of one byte takes 256 in a table that never shrinks. It also keeps the whole buffer that it was read into, so the window is no bound.
And a stream whose socket was full could queue 400 KB of small answers, each in a buffer of its own.

## Cause

A connection was planned at 64 KiB, and nothing was charged for what the library held for it.

## Fix

A node has a budget for that, a 64th of its memory, which holders share as they do the memory for calls ([`streams.rs`](../../crates/server/src/front/net/streams.rs)).

- Each stream past a connection's first eight is charged until the socket has taken its answer. With no room it is `refused`.
- A body that is not being read is charged for all that its connection receives meanwhile. With no room it ends as `refused`, once a session has answered the calls that it had begun.
- The library's tables are charged by the most streams and frames that they have held. With no room the connection is closed. The other two leave a quarter of the budget for this.
- A stream has one part of its answer with the library at a time.

Smaller fixed limits would have broken ordinary use: with a 64 KiB window a large request from 2 s away cannot arrive in time, and with a few streams a channel's later watches never start.

## Test

In `crates/server/tests/memory.rs`: `unread_small_answers_over_http2_are_bounded`, and `requests_that_wait_in_http2_windows_are_bounded` with the four after it. Their helper now lets the node close a
connection, which then adds nothing to the plan. `a_holders_http2_streams_are_refused_past_its_share_and_no_other_holders_are`, in `crates/server/tests/auth/shares.rs`.

## Cost

The budget comes out of that for connections: with 4 GiB, a gateway beside other roles takes 3,072 where it took 4,096, and one alone 31,744 where it took 32,768. There one holder can have about 6,000 streams beyond its connections' first eight, and some 15 gRPC sessions with full windows.
A session that stays stalled while tens of megabytes pass on its connection is ended, though its own requests may be few.
A flood far past the budget has its connections closed more often than its calls refused, so its writes are `unknown`. With 16,384 streams at a plain node, two thirds of its calls ended so; the other clients were not affected.
