# no-id-calls-lose-outcomes

## How it showed
Beside one token's flood of declined transactions, some of another token's heavy ones came back `unknown`. None had an id, so their callers could not settle them. Nothing was lost or run twice.

## Cause
A gateway gives its own name to every request that has no id, so they are all one client in the dedup table. When that client's entries pass its room, the oldest go and its floor rises.
The floor then passes a transaction that is still waiting at the sequencer, whose first copy is taken for a forgotten one.

## Not fixed yet
Nothing was tried. For a gateway's own name, the table should drop an entry's outcome but keep a mark of its sequence, and raise the floor only by `settled_below`. A gateway has a bounded number of calls, but one slow
call holds `settled_below` back, so the marks need to be as small as a bit each.

## Test
`crates/certifier/tests/stories/ids.rs`, `a_transaction_with_no_id_runs_however_many_later_ones_have_passed_it`, which is expected to fail.

## Cost
None so far.
