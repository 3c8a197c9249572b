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
- A stripe replica stops if most of its region's hubs differ from it. Stores are in [store-ahead-of-log](store-ahead-of-log.md).
- A block names its batches by a hash, and a fold its blocks. A stripe replica whose own region's batches differ stops. A mirror that differs [is cut back](restored-region-misses-a-copy.md).
- `status` says `diverged`, and [the runbook](../../docs/operations/runbook.md#the-global-log-has-forked) what to do.

A fork is noticed within a heartbeat of the two sides meeting; or, on an idle cluster whose links never broke, within half a second. Until then each goes on answering.

That left two holes. Two hubs could compare only at a fold that both still held, so a region that the others had trimmed past was refilled in silence. And a bookmark named only a position, so one
from a branch that was given up was honoured once the log was as long again. Both are closed by **timelines** ([`history.rs`](../../crates/model/src/history.rs)):

- Each leader of the merger draws a random number for its term, since a restored cluster uses its terms again. A position belongs to the timeline of the fold that assigned it.
- Hubs and stripe replicas keep where each timeline began, in their checkpoints. A mark that has been trimmed is compared with that.
- Nobody is rebased onto a history that lacks its last position. A stripe replica also asks before it drops a mirror's batches, which may be the last copy.
- A bookmark and a page token name their timeline. Joined bookmarks keep a point of each, so a later answer cannot hide a lost one. A [gateway](../../crates/roles/src/gateway/region/branch.rs) answers `invalid` to a point that is not in its history.
- A call whose bookmark is ahead of the gateway waits. After a heartbeat it asks for a barrier, and is `invalid` if the log is still shorter then. In a region that is cut off or behind, a `regional` write and
  a read at a position that the region has do not wait: their bookmark keeps the point, to be checked later.
- A gateway that runs on through a restore starts afresh once most hubs contradict it.
- In both client libraries, a transaction or a watch keeps its last bookmark, even if another task has the client forget its own.

An independent review of that found these, which are fixed:

- Only the last 4,096 timelines were remembered, and an older point was taken on trust. To refuse it instead would stop a healthy cluster over a region that had been away for long. So none is forgotten
  (`a_lost_point_is_known_for_lost_at_any_age` in `history.rs`, and `a_gateway_learns_a_long_history_before_it_answers` in `crates/roles/tests/gateway/positions.rs`).
- **A region that was cut off could serve no read at all.** Its stripes had fetched a new leader's folds from abroad before its hubs had, so its gateways never heard of the stores' timeline. Once the region has been
  cut off for five seconds they believe such a store, since by then it answers only on the word of a stripe replica that the hubs have not contradicted.
- A gateway that ran on through a restore took writes under a lost bookmark, and served no read, until the log was written to. It now starts afresh when most hubs have folded a block that it has not seen, at a lower position than its own.
- A region that was cut off honoured a bookmark that was ahead of it on a timeline that had ended. That is now `invalid`.
- A store that had missed the restore could give a watch its lost tail. A page of events now ends at the gateway's head.
- A call waited for the hubs' next beat if its bookmark was ahead of its gateway. The gateway now asks a hub, at most once a beat.

A second review closed most of what was then left:

- **Hubs now say that a timeline is over as soon as the next leader has a fold,** though that has no position. Until the first write after a restore, a region that was then cut off used to honour a lost bookmark, a gateway that ran on
  trusted a lost position that it had from a stripe's ack, and a store that had heard nothing could answer a read from its lost tail.
- Such an ack may be on a timeline that the hubs never had. So a gateway also starts afresh if most hubs are behind its acks when they first fold a new generation of its region's log.
- A hub that had just been sent a checkpoint answered a resend from it, before it had the verdicts through there. The bookmark then named no branch for that commit. Such a resend now goes through the log
  (`a_hub_that_is_catching_up_answers_no_resend_before_it_can_name_the_branch`; seeds 175 and 321 showed it). A rebuilt stripe did the same from its table of ids, in seed 1000000251. The gateway now
  drops such an ack, and sends again (`a_position_is_not_passed_on_until_the_gateway_can_name_its_branch`).
- A hub whose date jumps by five seconds begins another timeline, drawn from the new date. So a cluster that is resumed from a snapshot of its memory branches as soon as its clocks are set.

A third review:

- That left the bookmarks of lost `regional` acks. A sequencer whose date jumps now begins a [generation](lost-bookmark-honoured.md) too, but only once its last has been folded, or a bad clock would get good bookmarks refused in a cut-off region.
- A machine whose two clocks were both moved on as it was resumed saw no jump. A gap of five seconds between two readings now counts as one.
- A gateway started afresh, and failed its calls, whenever a new generation found most hubs behind one of its acks, as they often are under load. It no longer does if the ack is on their timeline.
- **Timelines are counted,** and a bookmark has the count. A region that has come to the same count on another timeline, or to a higher one, knows that a point ahead of it is lost, though it has never heard of that timeline.

A fourth review: a gateway that ran on through a restore which lost only elections kept the highest count that it had heard, and refused good bookmarks from other regions until its own hubs had a new position.
It now goes by what each hub said last (`nor_one_that_comes_before_the_hubs_have_its_position`). A hub that has not come back since the restore still counts until then.

A fourth found that a hub which did not come back from a restore left its gateway with a lost timeline, and so got a good bookmark from another region refused. A gateway now forgets a silent hub's timeline once it hears from another
(`nor_does_a_hub_that_has_not_come_back_from_the_restore`).

Two cases were then called impossible to fix: a position that comes with no bookmark, and a lost bookmark in a region that is cut off. Both are closed by [a gap at each timeline](../position-gaps.md).

## What is left

This is a limit of the fault model, and no longer counted as a bug.

**The writes that a cluster takes after it is resumed from a snapshot of its memory, and before its date is set.** Until something from outside differs, the leader is the very process that it was, and gives the same timeline to the same positions. A lost
bookmark for one of those is honoured. Two sides that meet still notice the fork, by the running hash.

**A hash in bookmarks was tried, and taken out.** Each fold named its timeline by a hash of the blocks so far, so that every bookmark carried one. The lost bookmark was then refused. But:

- The history gains ten bytes with every fold that has a position, up to 290 MB a day, in each checkpoint of every hub and stripe replica and in each gateway's memory. No cleverer record avoids that. The snapshot may be of any moment, so whoever can judge
  every bookmark can tell, fold by fold, which of two things happened, and must keep something for each.
- Every bookmark that is ahead of a region is then on a timeline that it has not heard of. So a cut-off region honoured lost bookmarks after a restore of *disks*, which is the supported kind: `a_cut_off_region_refuses_a_bookmark_whose_timeline_has_ended_without_it`
  and `and_one_that_looks_like_a_good_one_from_after_the_cut` failed.

Keeping only the latest hashes would take an older point on trust, which is this bug again.

## Test

[`testing/sim/src/divergence.rs`](../../testing/sim/src/divergence.rs): `a_fork_between_regions_stops_both_sides_until_one_is_emptied` and `a_mirror_never_passes_off_a_lost_tail_as_the_log`. The first
makes its fork by putting the whole cluster back, so it needs no flaw in the quorum rules. In `crates/log/src/layout.rs`: `a_fold_is_laid_out_only_over_the_blocks_that_its_leader_had`.

For timelines: `a_fork_is_noticed_even_after_one_side_has_trimmed_past_the_other`, `nor_does_a_rebase_that_comes_before_the_marks_hide_it`, `a_bookmark_of_a_branch_that_was_given_up_is_refused`,
`so_is_every_call_that_goes_on_from_that_branch_however_long_the_log_is` and `a_bookmark_is_honoured_on_just_those_branches_that_have_its_write`. In every seed, the simulator's oracle checks that each answer's bookmark
names its position's timeline, and no false one. That found pages of events, and rejections held for a turn, which went past what their bookmark named.
In the clients: `a_transaction_and_a_watch_name_their_branch_even_once_the_bookmark_is_forgotten`, in `crates/client/tests/calls.rs` and `testing/interop/test_client.py`.

For the review's findings, in order: `a_cut_off_region_serves_its_snapshot_though_its_hubs_missed_an_election`, `a_gateway_that_ran_on_refuses_a_lost_bookmark_before_any_new_write`,
`a_cut_off_region_refuses_a_bookmark_whose_timeline_has_ended_without_it`, `a_deaf_store_gives_no_watch_the_writes_that_the_log_has_lost` and `a_bookmark_from_the_next_gateway_does_not_wait_for_a_beat`.

For the second review's: `and_one_that_looks_like_a_good_one_from_after_the_cut`, `even_if_it_had_only_a_stripes_word_for_the_lost_write`, `a_deaf_store_answers_no_read_from_the_writes_that_the_log_has_lost` and
`a_cluster_that_is_resumed_from_a_snapshot_of_its_memory_branches_once_its_date_is_set`. Against false alarms: `but_not_a_good_one_from_after_the_cut_on_any_timeline`, and
`no_good_bookmark_store_or_region_is_refused_however_often_timelines_change`, which ends a timeline ten times a second in drawn scenarios. It keeps six seeds; 196 of seven families were run once, and passed.

For the third's: `and_one_on_a_timeline_that_it_has_never_heard_of`, `and_then_refuses_the_bookmark_of_a_lost_regional_ack_too`, `a_date_that_keeps_jumping_refuses_no_good_regional_bookmark_even_in_a_cut_off_region`, `so_is_a_jump_of_both_clocks` in `crates/server/src/host/date.rs`,
and `a_new_generation_fails_no_call_if_the_hubs_are_only_behind_an_ack` and `a_lost_timeline_that_had_no_position_gets_no_good_bookmark_refused` in `crates/roles/tests/gateway/positions.rs`.

For the gaps: `so_is_a_position_from_that_branch_that_comes_with_no_bookmark`, `and_one_from_more_timelines_than_there_have_been_since`, and all of [`divergence/positions.rs`](../../testing/sim/src/divergence/positions.rs).

Expected to fail, to mark the limit: `a_cluster_that_is_resumed_from_a_snapshot_of_its_memory_refuses_a_lost_bookmark`.

## Cost

A fork stops the whole cluster until an operator chooses a side.
Each verdict, commit and feed batch is about 32 bytes longer, and each stripe's growth 20. A hub sends one more small message each heartbeat to each hub and local stripe replica.
That was a ninth of all messages on a quiet cluster, and took seed 3500000000 past the simulator's limit on events. So a mark that has not changed is now repeated only twice a second, unless the link has broken.
Blocks and compressed batches are hashed as they are used. The time that takes was not measured. New versions of the `peer`, `records`, `checkpoints` and `log` formats.

A call with a bookmark from another gateway now waits until its own has heard of that position: one round trip to a hub, or up to two beats if another call has just asked. Writes did not wait for that before, and reads waited at the store.
In the simulator, such a read took 3.5 ms at the median and 5.5 ms at the 90th percentile, against 3.1 and 4.4 with no check. Without asking, it took 3.8 and 13.6.
A watch gets an entry only once its gateway has heard of it. A gateway that hears no hub cannot read after an election.
Just after all of a region's hubs have restarted, a gateway whose acks overtake most of them by an election may start afresh for nothing, and fail the calls that it has in progress.
In a region that is behind, such a read waits for the hubs, where it used to go to another region's stores. Timelines add about 10 bytes to each bookmark, page token, verdict, commit and feed batch, and progress message.

Every timeline that took a position is remembered, in about ten bytes of each checkpoint of a hub or a stripe, and 16 of memory. Nothing bounds that: an election every minute, with writes in between, adds 5 MB a year.
A gateway that starts fetches 4,096 of them each heartbeat.
They raised the versions of the `peer`, `records`, `checkpoints`, `bookmark` and `page-token` formats, and of every store's.
