# A reshard or a move deleted a store that had diverged

## How it showed
An independent test of the operator's tools saw `reshard` go ahead beside diverged stores, and suspected the rest. The test below showed it in the steward.

## Cause
A store that holds what its log has lost is left as it is, since it may have the only copy of acked writes. But its set still retired, or its move ended, and its folder then went as a leftover.

## Fix
A set does not retire, and a move does not stop its old holder, while a copy reports that it has diverged. `status` names that copy, and the runbook says how to choose a side.

## Test
`a_copy_that_has_diverged_is_neither_retired_nor_moved_until_it_is_emptied`, in `crates/steward/src/tests/waits.rs`.

## Cost
The change waits until the operator has emptied that folder. A copy whose node is silent cannot say that it has diverged, and is replaced as any other.
