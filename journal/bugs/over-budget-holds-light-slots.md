# over-budget-holds-light-slots

## How it showed
One token sent 3,300 small transactions whose reads had been overtaken by a value of 1 MiB. Another token's commits fell from 373 a second to 13.

## Cause
A transaction that was over its budget was sent again at once, with a larger one. It was then heavy, but had never waited in the gateway's heavy queue, so it crowded others out of the sequencer's.
And it kept its light slot while it waited there.

## Fix
If the new budget puts it in a heavier class, it gives up its slot, and is sent again only when that class admits it (`Gateway::resend_when_admitted`). Tokens take turns there.
It has been sent once, so if its time runs out it is `unknown`, and never refused.

## Test
`crates/roles/tests/gateway/heavy.rs`, `transactions_that_turn_out_heavy_give_up_their_slots_and_wait_with_the_heavy`.

## Cost
Such a transaction now waits for credit, as any other heavy one does.
