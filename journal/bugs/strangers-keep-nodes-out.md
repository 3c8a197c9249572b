# A flood at the port for nodes kept them from dialling each other

## How it showed

The documents admitted it. With no certificate, connections that said nothing filled a node's places for handshakes, and other nodes waited behind them. An independent review also
argued that, at the port for clients, strangers who connect fast could evict a distant newcomer before its token arrived. A test showed that too.

## Cause

The port for nodes stopped accepting when its places were full, and ran its handshakes on a thread that roles use. The port for clients evicted the oldest stranger, whoever's it was.

## Fix

Both ports now evict the oldest unauthenticated connection of the address that has the most, so a flood displaces itself. A secured node's handshakes with nodes have a thread of their own.

A flood from as many addresses as there are places, or from the caller's own, still competes with it by age.

## Test

`strangers_who_say_nothing_keep_no_node_out` in `crates/server/src/transport/tests.rs`, and `strangers_at_one_address_do_not_evict_a_newcomer_at_another` in `crates/server/tests/auth/floods.rs`.

## Cost

One more thread on a secured node.
