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

## What is left
Tables can still differ in two ways. In both, a name must also be forgotten just then, and a copy of the refused write must outlive its region.

- The rebuilt replicas start from different snapshots, since one holder missed the last. One may then say `too_old` of a write that the next leader runs. `a_rebuilt_regions_replicas_agree_on_what_is_too_old` is expected to fail.
- A holder extends a snapshot while it lacks its last batches, and those had another leader, or were lost. It must still undo them.

Logging each first `too_old`, as a newer stamp is logged, would close both. Every such answer would then wait for a batch of its own to be folded, so [a cut-off region](cut-off-region-never-says-too-old.md) could give none. It was not built.
