# A replica's folder was deleted, though the log had lost what it held

## How it showed
An independent test of the operator's tools suspected it, having seen [the same of stores](put-back-deletes-a-moved-store.md). The first test below showed it: the cluster is put back to before a stripe replica moved, and the new node deletes the only copy of an acked write.

## Cause
The log's configuration does not give that node the role, so the folder is a leftover. Only a store's is compared with the log.

## The first fix
A node renamed the folder to `NAME.lost` if it lost the replica to a configuration that outranked its own and had no higher number, since that is of another branch.
But a version does not say what it descends from. Once the log had reached a higher number, the node looked like one that had been dead and repaired, and its folder went.
Nor did that cover a replica that had never moved, whose node was not put back and was then repaired.

## Fix
A replica's folder is deleted only on evidence from the node's present boot ([`spent.rs`](../../crates/steward/src/spent.rs)). In its last report the replica must have been empty, or have been handing over while its group counted it as refilled.
Any other folder is renamed to `NAME.lost` at the moment when it would have been deleted, and `status` names it. The comparison of versions is gone.

| option | why not |
|---|---|
| Compare the replica's last point with the log, as a store's is compared. | The unmerged end of a regional log has no such point. |
| Take the saved configuration's stage as the evidence. | A node that returns in the middle of a repair saves `joining` too, and has seen no drain. |
| Save the evidence in a file. | It must then be withdrawn when a role is given back. A restart in the seconds between a drain and the deletion only costs a kept folder. |
| Make a kept folder a symptom. | Commands that wait for health would wait for an operator after every repair. |

## Test
`a_replica_that_only_a_lost_change_moved_is_set_aside` and `a_lost_replica_is_set_aside_though_the_log_has_made_more_changes_than_it_lost`, in `crates/cli/tests/processes/configuration.rs`.

## Cost
A node that returns after a repair keeps its replicas' folders until an operator deletes them. They were on that disk already, and the log's budget bounds each.
