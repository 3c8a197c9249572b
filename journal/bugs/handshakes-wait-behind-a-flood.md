# A new client's handshake waited behind a whole flood

## How it showed

The documents admitted it: handshakes were taken in order, at about 5,000 a second. A gateway of its own takes 30,000 connections, so a stranger with no token could put seconds of work ahead of every new client.

## Cause

The thread for handshakes ran whichever were ready, oldest first.

## Fix

Only one handshake from each address is ready at a time ([`handshakes.rs`](../../crates/server/src/front/net/handshakes.rs)). It holds its turn for one step, and never while it waits for its caller, so a slow one delays nobody.

Callers at one address still wait for each other, since before its token nothing tells one from another. See [one-caller-fills-a-plain-node](one-caller-fills-a-plain-node.md).

## Test

`a_handshake_overtakes_a_flood_of_them_from_another_address`, in `crates/server/tests/auth/floods.rs`. Without the fix, all 200 go first.

## Cost

One more turn of that thread's scheduler for each step of a handshake. We have not measured it.
