# Without tokens, one caller can fill a node

## How it showed

The documents admitted it, and an independent review argued it. In a cluster without tokens, one caller can take all of a node's connections, or all its memory for small calls or HTTP/2 streams, for as long as it likes.
In any cluster, a flood of handshakes delays new clients at the flood's own address.

Then seed 105 of [the extreme requests](floods-delay-a-bystander.md) opened 4,096 connections at a node that takes 3,072, and a bystander's new connection was reset.

## Cause

Those are shared out by holder, and such callers are all one. Three things made that worse than it had to be.

- A full node evicted a connection that had made no request. Without tokens that was nearly always the one just accepted, whose request had come and was yet to be read.
- It never evicted one that had made a request, however long it had been idle.
- Heavy calls wait seconds for admission. In seed 105, some 3,000 tiny transactions were found to be over budget, and each then held its connection in such a queue. This showed only once the first was mended, as a wait of over 3 s.

## Fix

A full node without tokens [closes idle HTTP connections](../../crates/server/src/front/net/idle.rs), longest idle first, and newcomers wait in the listen backlog meanwhile. A connection is idle once nothing has come or gone for 250 ms, and nothing waits to be read.
It first answers the calls that it has begun. Those that wait in a queue for heavy calls time out at once: as `refused`, or as `unknown` if they had been sent before.

## Not fixed

A caller can still hold every place with sessions, watches, long waits or requests that it never finishes, and can still take the memory for calls. Nothing tells those from an innocent client's, so closing them would only move the harm.
A share for each address would help only callers at other addresses, and would halve what a node takes through a proxy, or from its own machine, which is all that a plain node listens to unless it is told otherwise.
Anybody who can reach such a node may also remove all its data. Tokens are the remedy for both. Handshakes at one address still wait for each other.

## Test

In `crates/server/tests/addresses.rs`: `one_callers_connections_keep_no_other_out`, `a_full_node_evicts_no_newcomer_whose_request_it_has_yet_to_read` and `a_call_that_holds_a_place_at_a_full_node_is_marked_and_still_answered`.
In `crates/roles/tests/gateway/heavy.rs`: `heavy_calls_that_wait_for_admission_end_when_their_connections_are_evicted`. Each fails without the fix.

`one_callers_unfinished_calls_keep_no_other_out`, in the first file, is expected to fail.

## Cost

Only while a node without tokens is full:

- Innocent clients lose their idle HTTP connections too, and their queued heavy calls may end early.
- A connection that sends nothing keeps its place for 250 ms, and one that trickles its first request keeps it for up to 75 s. Both used to be evicted at once.

Every read and write of a client's socket takes one more uncontended lock. That was not measured.
