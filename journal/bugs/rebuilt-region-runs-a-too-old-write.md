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

## The tape's own checkpoint is a folded table
One way was left. A holder that had fallen behind the region's trimmed log was rebased, and got the region's latest checkpoint with that, folded or not.

A replica now treats its own log as it does another region's: [the tape's checkpoint](../../crates/log/src/stripe/checkpoints.rs) is a dedup snapshot. The latest checkpoint stays in memory until its batches are folded, and then gets their positions and takes the tape's place.
In a rejoin the latest is never folded, so the replica replays its own folded batches into the tape's, with the builder that holders already had. Rebases, Raft's snapshots and the tables that a leader sends are all that one value, so no path has a rule of its own.

- **A restart in a long cut** would then replay the whole backlog. So a second checkpoint in a row that is not folded is saved behind the tape's, in the same value. That needs edition 3; before it, such a restart is slower.
- **A replica goes on from that one only if its tape has its batches.** A second reader noticed that one which was sent it would skip batches that a put-back region then numbered anew. The older code did so with any checkpoint.
- **It costs** one more decoding and encoding of the table for each checkpoint, and in a rejoin a replay of the region's own ids on three more replicas. The disk gets one table for each checkpoint, as before, and two in a cut. Neither cost was timed on real processes.
  The simulated rejoin on slow disks failed with this change alone, with a p99 of 83 and 121 ms where calls had taken 55. With the later changes to a merge's pace it is 63 ms. The replay's reads are the likely cause, but that was not shown.
- **No mechanism went** but the sender's wait and the holder's test of its last batch. Comparing and undoing stay for the snapshots that 0.3.0 made, each of which is replaced by the next that its region sends.

`a_rebuilt_regions_replicas_agree_on_what_is_too_old` was expected to fail. It now takes its table from the tape, as a rebase does, and passes. The simulator's oracle checks every table that leaves its region against the folded log.

These were worked through, and not built.

| option | why not |
|---|---|
| A rebuilt stripe runs no unknown id whose stamp is from before the rebuild. | Every lost `regional` write could no longer be resent, which the runbook promises. Nor does it close the bug: tables that start with different names fill at different moments, and go on to disagree about stamps from after the rebuild. |
| Withhold the rebase until the checkpoint is folded. | With the third region away, the fold needs that very holder. |
| A holder refuses to give a table that needs undoing. | If no other holder has one, the region could never be rebuilt. |
| Log each first `too_old`, as a newer stamp is logged. | It closes the bug. But every such answer would wait for a batch of its own to be folded, so [a cut-off region](cut-off-region-never-says-too-old.md) could give none. |
| Keep a second live table, of the folded log. | It needs no builder, but doubles the table's memory, and the work for each write. |
| Have only the new epoch's first leader fetch a table, and send it to its followers. | The replicas would agree with each other, but not always with the lost region. It changes how an epoch's first leader is elected, also beside the last release. |

## A fault in that fix
The simulator's seed 1856 found it. A region that had skipped ahead after a cut built its folded table without the runs that it had missed, and sent that abroad.
The other regions took it for a better one than their own, and forgot those runs. Nobody then knew one write's position, so every resend of it ended as `unknown`.
A table that lacks positions is no longer sent by itself. The test is `a_snapshot_that_lacks_positions_is_not_sent_abroad`, which fails without the fix.

## What is left
A rebase can still carry such a table to any holders that lag, and a holder that skipped ahead can build one. Either claims its whole reach, so the holder refuses a complete table of the same reach, and forgets its runs.
If no complete table is left anywhere, resends of that write stay `unknown`. It does not run twice. This was found by reading, and has not been seen.

The obvious fix is that such a table keeps its older reach, as a checkpoint with gaps does. By reading, that is unsafe alone. A holder's snapshot must never be older than its first batch, and a rebase has skipped the batches in between.
So that holder could never bring the snapshot to the end of an epoch, and a rebuild that needed it would wait for ever. A fix must say separately that a table lacks positions, and merge a complete one into it, which changes a format.

Expected to fail: [`a_table_of_ids_that_lacks_positions_gives_way_to_a_whole_one`](../../testing/sim/src/progress/lost_positions.rs). It hands a simulated holder a table that was built without a write's run, and that holder then refuses the leader's whole one.
No story yet has every holder skip, so the resend that stays `unknown` has still not been seen.
