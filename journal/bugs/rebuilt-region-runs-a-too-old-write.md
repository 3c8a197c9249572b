# A write that was told `too_old` could run in a rebuilt region

## Who found it
An independent test of the fixes suspected it, from reading the code.

## How it showed
In a test of one stripe, a token had more client names than its quota holds. A write that had never run was told `too_old`, so its caller could take it that no copy would run later.
The stripe was rebuilt from what another region had kept, and a late copy ran. No write runs twice this way.

## Cause
Other regions keep a snapshot of each stripe's table of ids. It has some writes that were not yet folded. To bring it up to date they undid those, and replayed them.
But the names that had made way for them stayed forgotten, so the table filled at other moments, and could end with an older horizon than the region's own.

## Fix
A holder compares its own batches with the snapshot's, by their running hash, or by their leader if it lacks the last ones. If they are the same, it goes on from that very table, and so forgets just what the region did.

## Test
`a_write_that_was_too_old_does_not_run_in_a_rebuilt_region` and `a_dedup_snapshot_keeps_no_id_of_a_batch_that_was_replaced`, in `crates/log/tests/stripe.rs`.

## Cost
A holder reads the batches that were unfolded once more if they differ. No format changes.

## Only folded tables are sent
Tables could still differ in two ways. Rebuilt replicas could start from different snapshots, of which one had forgotten names for the sake of writes that were then lost. Or a holder extended a snapshot while it lacked its last batches, and had to undo them.

A leader now sends its checkpoint abroad only once all its batches are folded, and a holder keeps it only if it has those batches. Such a table is the one that a replay of the folded log gives, so nothing is undone, and all holders agree. No format changes.
Test: `a_checkpoint_leaves_its_region_only_once_all_its_writes_are_folded`.

## What is left
A holder that has fallen behind the region's trimmed log is rebased, and gets the region's latest checkpoint with that, folded or not. Its table can differ from the others' if the checkpoint's last batches are never folded, or if it extends the snapshot before it has them and they had another leader.
A name must also be forgotten in just those batches, the region be rebuilt from that holder, and a copy of the refused write outlive its region. `a_rebuilt_regions_replicas_agree_on_what_is_too_old` is expected to fail.

These were worked through, and not built.

| option | why not |
|---|---|
| A rebuilt stripe runs no unknown id whose stamp is from before the rebuild. | Every lost `regional` write could no longer be resent, which the runbook promises. Nor does it close the bug: tables that start with different names fill at different moments, and go on to disagree about stamps from after the rebuild. |
| Withhold the rebase until the checkpoint is folded. | With the third region away, the fold needs that very holder. |
| A holder refuses to give a table that needs undoing. | If no other holder has one, the region could never be rebuilt. |
| Log each first `too_old`, as a newer stamp is logged. | It closes the bug. But every such answer would wait for a batch of its own to be folded, so [a cut-off region](cut-off-region-never-says-too-old.md) could give none. |
| Have only the new epoch's first leader fetch a table, and send it to its followers. | The replicas would agree with each other, but not always with the lost region. It changes how an epoch's first leader is elected, also beside the last release. |
