# no-id-calls-lose-outcomes

## How it showed
Beside one token's flood of declined transactions, some of another token's heavy ones came back `unknown`. None had an id, so their callers could not settle them. Nothing was lost or run twice.

## Cause
A gateway gives its own name to every request that has no id, so they are all one client in the dedup table. When that client's entries pass its room, the oldest go and its floor rises.
The floor then passes a transaction that is still waiting at the sequencer, whose first copy is taken for a forgotten one.

## Fix
For a gateway's own name, the table keeps a bit for each unsettled entry that it drops, and leaves the floor alone (`dedup/session.rs`). So a duplicate is still denied, and a request that has not come yet is still new.
The bitmap is bounded, and the floor rises past what it cannot hold. That now takes half a million requests through one gateway while one of them waits, where it took a thousand.

## Test
`crates/certifier/tests/stories/ids.rs`, `a_transaction_with_no_id_runs_however_many_later_ones_have_passed_it`.

## Cost
Up to 256 KiB for each gateway in each dedup table, while it is flooded. `checkpoints` has a new version.
