# A resent write's bookmark was refused as lost, though the write survived

## How it showed

In an independent check on 5e1b5ca5, a `regional` write in central timed out. Central was then cut off, and a resend 0.1 s after the first send was acked. Central was destroyed and rebuilt.
The write had been merged, and was in the log. But two later calls with the resend's bookmark got `invalid`, which said that it covered lost writes.

No data was lost. But that error is how a client learns that its write is gone, and one that makes the write again under a new id makes it twice. [D4](../../testing/audit/promise-list.md) says that every other bookmark still works.

## Cause

A resend [waited for its ack](../../crates/log/src/stripe/acks.rs) like a new write, and was answered with the next block that is sealed, not with the one that holds the write. A bookmark covers that block and all before it.
Here those had other clients' writes from just before the cut, which were lost.

## Fix

A stripe's leader remembers the sealed blocks that it has been told of, until it knows that they are folded. A resend still waits for the next seal, which shows that the region's log is of the same generation.
It is then answered with the first of those blocks that covers its write.

## What is left

A leader knows only the seals that it was sent. The sequencer sends one only while a `regional` ack waits at that stripe, and names its latest block, not the one in which the stripe last grew. So an ack can still name a later block:

- if the stripe's leader has changed since the first send, or that send asked for a `global` ack;
- if the seal of the write's own block was lost, overtaken or never sent, as when two blocks commit together. This can happen to a first send too;
- if a new generation has begun since, or the leader already held 1,024 seals;
- if the leader learns that the block is folded, and so forgets it, while the resend waits for the next seal.

The blocks' own headers have the answer, but stripe replicas do not hold those, so a whole fix would change the protocol.

An independent review found no way for an ack to name a block that lacks its write.

## Test

In `crates/log/tests/stripe.rs`: `a_resend_is_acked_with_the_block_that_holds_its_write` and `an_ack_names_a_block_that_holds_its_write_in_the_generation_last_heard_of`.
Expected to fail: `even_by_a_leader_that_was_not_told_of_that_block` and `even_if_that_block_is_folded_while_the_resend_waits`.

## Cost

Up to 40 KiB for each stripe's leader.

By reading, not measured: a resend's block may be from an earlier leader of the sequencer, and then makes a gateway's [window](../../crates/roles/src/gateway/regional_window.rs) forget the acks that it was tracking, as a change of leader does.
That affects only the pacing of `regional` writes.
