# A reshard or a move deleted a store that had diverged

## How it showed
An independent test of the operator's tools saw `reshard` go ahead beside diverged stores, and suspected the rest. The test below showed it in the steward.

## Cause
A store that holds what its log has lost is left as it is, since it may have the only copy of acked writes. But its set still retired, or its move ended, and its folder then went as a leftover.

## Fix
A set does not retire, and a move does not stop its old holder, while a copy reports that it has diverged. `status` names that copy, and the runbook says how to choose a side.

An independent test of that fix got past it twice, and lost the writes. A store that is ahead of its log is only `unconfirmed` until the log has grown past it. And the steward moves on while a node is down for a few seconds.
So the node also [marks the folder](../../crates/server/src/folder/disputes.rs) of a store that its log disputes, and never takes a marked one for a leftover.

## Test
`a_store_that_has_what_its_log_lost_keeps_its_folder_after_its_role_has_moved`, in `crates/cli/tests/processes/configuration.rs`, and
`a_copy_that_has_diverged_is_neither_retired_nor_moved_until_it_is_emptied`, in `crates/steward/src/tests/waits.rs`.

## Cost
The change waits until the operator has emptied that folder. A marked folder stays until the operator deletes it.

## The marker
A second reader found that it was not synced, that a failure to write it was silent, and that one lagging replica could have a sound store marked.
It is now synced, off the role's thread, and a failure is logged and tried again. Only a store that has `diverged` is marked, which takes most of its stripe's replicas.
[Every old folder is compared with the log](put-back-deletes-a-moved-store.md) before it goes, which covers the rest.

Test: `a_dispute_and_its_end_outlive_a_power_loss`, in `crates/server/src/folder/disputes.rs`.
