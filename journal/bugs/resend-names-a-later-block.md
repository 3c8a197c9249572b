# A resent write's bookmark was refused as lost, though the write survived

## How it showed

In an independent check on 5e1b5ca5, a `regional` write in central timed out. Central was then cut off, and a resend 0.1 s after the first send was acked. Central was destroyed and rebuilt.
The write had been merged, and was in the log. But two later calls with the resend's bookmark got `invalid`, which said that it covered lost writes.

No data was lost. But that error is how a client learns that its write is gone, and one that makes the write again under a new id makes it twice. [D4](../../testing/audit/promise-list.md) says that every other bookmark still works.

## Cause

A resend [waited for its ack](../../crates/log/src/stripe/acks.rs) like a new write, and was answered with the next block that is sealed, not with the one that holds the write. A bookmark covers that block and all before it.
Here those had other clients' writes from just before the cut, which were lost.

## A first fix, which was not whole

A stripe's leader remembered the seals that it had been sent, and answered a resend with the first that covered its write. But it knew only those. An ack still named a later block
after a change of leader, after a first send that asked for a `global` ack, when two blocks committed together, in a new generation, past 1,024 seals, and when the block was folded while the resend waited.

## Fix

A seal now says exactly which writes its block holds, and acks only those. A stripe reports the first write that still waits, and [the sequencer](../../crates/log/src/sequencer/seals.rs) finds its block in the headers.
A write that is folded while it waits is acked with its position. The leader's list of seals has gone.

An index of every stripe's growth was the other option. It would grow through a cut, by 40 bytes for each stripe in each block, and would be missing after a restart. The search keeps nothing.

## Test

In `crates/log/tests/stripe.rs`: `a_resend_is_acked_only_with_the_block_that_holds_its_write`, `a_resend_whose_block_is_folded_while_it_waits_gets_its_position` and
`an_ack_names_the_block_that_holds_its_write_whatever_order_seals_come_in`. In `sequencer.rs` beside it: `a_waiting_write_is_told_its_own_block_however_long_ago_that_was_sealed`.

## Cost

None for a first send: its block is the last in which its stripe grew, which the sequencer has in memory. A resend takes about twice the logarithm of its block's age in turns, each of which reads at most 32 headers.
A stripe that was idle adds a turn for each 32 blocks that do not name it.

By reading, not measured: a resend's block may be from an earlier leader of the sequencer, and then makes a gateway's window forget the acks that it was tracking, as a change of leader does.
That affects only the pacing of `regional` writes.
