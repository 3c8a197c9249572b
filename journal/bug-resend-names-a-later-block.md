# A resent write's bookmark was refused as lost, though the write survived

## How it showed

In an independent check on 5e1b5ca5, a `regional` write in central timed out. Central was then cut off, and a resend 0.1 s after the first send was acked. Central was destroyed and rebuilt.
The write had been merged, and was in the log. But two later calls with the resend's bookmark got `invalid`, which said that it covered lost writes.

No data was lost. But that error is how a client learns that its write is gone, and one that makes the write again under a new id makes it twice. [D4](../docs/guide/promise-list.md) says that every other bookmark still works.

## Cause

A resend [waited for its ack](../crates/log/src/stripe/acks.rs) like a new write, and was answered with the next block that is sealed, not with the one that holds the write. A bookmark covers that block and all before it.
Here those had other clients' writes from just before the cut, which were lost.

## Fix

A stripe's leader remembers the sealed blocks that it has been told of, until it knows that they are folded. A resend still waits for the next seal, which shows that the region's log is of the same generation.
It is then answered with the first of those blocks that covers its write.

## What is left

A leader knows only the seals that it was sent, and at most the oldest 1,024 of those. So a resend still names a later block if its stripe's leader has changed since the first send, or that send asked for a `global` ack.
The blocks' own headers have the answer, but stripe replicas do not hold those, so a whole fix would change the protocol.

## Test

In `crates/log/tests/stripe.rs`: `a_resend_is_acked_with_the_block_that_holds_its_write`. Expected to fail: `even_by_a_leader_that_was_not_told_of_that_block`.

## Cost

Up to 40 KiB for each stripe's leader.
