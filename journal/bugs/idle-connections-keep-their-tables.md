# Idle HTTP/2 connections got busy ones closed

## How it showed

An independent review opened connections to a node of 4 GiB, one after another. Each made 250 calls at once, read the answers, and stayed idle. From the 228th on, each was closed with its calls in progress,
though the node had nothing else to do. That went on for as long as the first ones stayed open.

## Cause

The [fix of http2-memory-is-uncounted](http2-memory-is-uncounted.md) brought it. The HTTP library's tables never shrink, so they are charged for until their connection ends, and nothing ended an idle one.

## Fix

While over a quarter of that budget, or of its holder's part, is taken, a connection that is charged for its tables is sent `GOAWAY` once it is found idle. That loses no call, and a client dials again when it next has one.

A connection that always has a stream open, such as a watch, still keeps its tables. They count against its holder's [documented share](../../docs/operations/security.md): with 4 GiB, that holds about 110 connections that have each had 250 calls at once.

## Test

`idle_connections_give_up_the_room_that_their_bursts_took`, in `crates/server/tests/memory.rs`.

## Cost

Such a client's next call waits for a new connection. A connection that has had more than about 32 streams at once is looked at every second.
