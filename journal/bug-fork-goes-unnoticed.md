# fork-goes-unnoticed

## How it showed

An independent review restored one region from snapshots while another was away, so that two claims on one slot both committed. Afterwards the regions gave different answers
at one position, for good. No node logged anything, and `status` said `Healthy`.

## Cause

Folds, verdict batches and commit batches were known only by number. Nothing compared two copies of them. Blocks and batches were named by number too, so a mirror that held
others under those numbers would use them.

## Fix

- Each fold extends a running hash of the log (`LogHash`). Verdict, commit and feed batches carry it and its parent, and nobody appends one that does not continue what they have.
- Hubs send each other their marks every heartbeat, and ignore a hub that differs. A hub that differs from most hubs of any region stops, and remembers that through a restart.
  Its gateways refuse every call. So a fork between regions stops **both** sides: each has acked what the other lacks, and no rule can say which is right.
  They go on by themselves once the operator has emptied one. A single hub that differs stops only itself.
- A stripe replica stops if most of its region's hubs differ from it. Stores are in [store-ahead-of-log](bug-store-ahead-of-log.md).
- A block names its batches by a hash, and a fold its blocks. A stripe replica whose own region's batches differ stops. A mirror that differs [is cut back](bug-restored-region-misses-a-copy.md).
- `status` says `diverged`, and [the runbook](../docs/operations/runbook.md#the-global-log-has-forked) what to do.

A fork is noticed within a heartbeat of the two sides meeting; or, on an idle cluster whose links never broke, within half a second. Until then each goes on answering.

**Not fixed yet:** two hubs compare at a fold that both still hold. If one side has trimmed past the other's head, which it does only when its log is over budget, the other
is rebased onto it like any region that has been away too long. The answers agree from then on, but nobody is told that acks were lost. The design would be PostgreSQL's timeline history:
keep the mark of each term's first fold beyond trimming, pass those on with a checkpoint, and compare them before a rebase.

**Nor is this:** a bookmark names only a position and a founding. One from a branch that was given up, or from after the backup that a whole cluster was put back to, is honoured once the log
is as long again, though its write is gone. With that history, a bookmark could name its fold's term, and a gateway refuse one whose term had ended before its position. That has not been built.

## Test

[`testing/sim/src/divergence.rs`](../testing/sim/src/divergence.rs): `a_fork_between_regions_stops_both_sides_until_one_is_emptied` and `a_mirror_never_passes_off_a_lost_tail_as_the_log`. The first
makes its fork by putting the whole cluster back, so it needs no flaw in the quorum rules. In `crates/log/src/layout.rs`: `a_fold_is_laid_out_only_over_the_blocks_that_its_leader_had`.
Expected to fail: `a_fork_is_noticed_even_after_one_side_has_trimmed_past_the_other` and `a_bookmark_of_a_branch_that_was_given_up_is_refused`.

## Cost

A fork stops the whole cluster until an operator chooses a side.
Each verdict, commit and feed batch is about 32 bytes longer, and each stripe's growth 20. A hub sends one more small message each heartbeat to each hub and local stripe replica.
That was a ninth of all messages on a quiet cluster, and took seed 3500000000 past the simulator's limit on events. So a mark that has not changed is now repeated only twice a second, unless the link has broken.
Blocks and compressed batches are hashed as they are used. The time that takes was not measured. New versions of the `peer`, `records`, `checkpoints` and `log` formats.
