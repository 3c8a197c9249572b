# A store's old folder was deleted, though the log had lost what it held

## How it showed
A second reader of [the earlier fix](change-deletes-a-diverged-store.md) noted that a store whose node is down until its role has moved is never compared with the log.
An independent test of the operator's tools put the log back to before a move. The store's new node ran throughout, and deleted the only copy of acked writes within seconds.

## Cause
A folder went unless its store had run and been disputed. Silence was taken for yes.

## Fix
A node reads the saved point of each old store's folder from its manifest, and reports it. The steward orders the deletion only once its own hub's history of timelines has that point.
If the log has ruled the point out, the folder stays, `status` names it, and a removal does not wait for it.

| option | why not |
|---|---|
| Mark every folder until its store is confirmed. | A dead node that returns after a repair would never delete anything. |
| Mark those that a node loses to a configuration that does not descend from its own. | It misses a node that was down, and a version does not say what it descends from. |
| Open the store, and have it ask its stripe. | That needs room, and the stripe no longer hears that copy. |

The first version went by the history alone, and decided nothing in a log that had taken no write since it was put back: a timeline with no entry is not listed. It now also takes that of the hub's last fold.

## Test
`so_does_one_that_has_not_run_since_the_log_was_put_back`, in `crates/cli/tests/processes/configuration.rs`, and
`an_old_folder_goes_only_once_the_log_is_known_to_have_what_it_holds`, in `crates/steward/src/tests/waits.rs`.

## Cost
A report has one more field, which 0.2.0 skips. A deletion may wait for the steward's hub to catch up. `status` has a problem until a kept folder is deleted.

No comparison is made if the steward or the node runs 0.2.0, or if the folder's manifest is damaged or outdated. Nor does one hold up the deletion of a set that was abandoned before it served.
