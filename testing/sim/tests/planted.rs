//! Each bug is planted in the real code, and must be caught by the check that is meant for it.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::{iter, thread};

use meridian_protocol::planted::{Bug, plant};
use meridian_sim::{
    CHAINS, CHANGES, DEPOSED_LEADERS, DISASTERS, Detail, ERASURES, FORGETFUL, LAGS, MARKS,
    PHANTOMS, PURGES, REPLACEMENTS, RESHARDS, ROLLBACKS, RUNS, SKEWED_SNAPSHOTS, SNAPSHOTS,
    erosions, run,
};

/// A small part of the sweep that every change must pass. The search stops at the first catch.
const SEEDS: usize = 200;
const SEARCHERS: usize = 3;

fn assert_caught(bug: Bug, complaint: &str) {
    assert_caught_from(0, bug, complaint);
}

fn assert_caught_from(first: u64, bug: Bug, complaint: &str) {
    assert_caught_among(first.., bug, complaint);
}

fn assert_caught_among(seeds: impl Iterator<Item = u64>, bug: Bug, complaint: &str) {
    let seeds = Vec::from_iter(seeds.take(SEEDS));
    let (next, caught) = (AtomicUsize::new(0), OnceLock::new());
    let search = || {
        plant(Some(bug));
        let untried = iter::from_fn(|| seeds.get(next.fetch_add(1, Ordering::Relaxed)));
        for &seed in untried.take_while(|_| caught.get().is_none()) {
            if run(seed, Detail::Quiet).is_err_and(|failure| failure.message.contains(complaint)) {
                caught.get_or_init(|| seed);
            }
        }
    };
    thread::scope(|scope| (0..SEARCHERS).for_each(|_| drop(scope.spawn(search))));
    let seed = *caught.get().unwrap_or_else(|| panic!("no run complained of {complaint:?}"));
    println!("{bug:?} was caught after {} seeds", seeds.partition_point(|it| *it < seed));
    assert_eq!(run(seed, Detail::Quiet).err(), None, "seed {seed} fails without the bug too");
}

#[test]
fn an_ack_before_the_sync() {
    assert_caught(Bug::AckBeforeSync, "not durable");
}

#[test]
fn a_run_of_writes_paced_one_by_one() {
    assert_caught_from(RUNS, Bug::SplitRuns, "out of the call's order");
}

#[test]
fn a_search_whose_entrants_are_ignored() {
    assert_caught_from(PHANTOMS, Bug::IgnoreEntrants, "the certifier says Ok(Committed");
}

#[test]
fn a_search_that_is_rejected_for_a_hit_which_kept_its_value() {
    assert_caught_from(PHANTOMS, Bug::RejectRewrittenHits, "a serial scan Ok(Committed");
}

#[test]
fn an_old_search_whose_repeat_is_ignored() {
    assert_caught_from(PHANTOMS, Bug::IgnoreSearchRecheck, "wrong verdict");
}

#[test]
fn shards_that_take_over_unbuilt() {
    assert_caught_from(RESHARDS, Bug::SwitchUnbuilt, "goes before");
}

#[test]
fn a_move_that_skips_its_drain() {
    assert_caught_from(CHANGES, Bug::SkipDrain, "has yet to pass all");
    assert_caught_from(CHANGES, Bug::SkipDrain, "has saved less than");
}

#[test]
fn a_restarted_replica_trusted_at_once() {
    assert_caught(Bug::IgnoreRegistration, "one order");
}

#[test]
fn a_replaced_machine_that_still_counts() {
    assert_caught_from(REPLACEMENTS, Bug::CountSuperseded, "one order");
}

#[test]
fn voters_counted_by_heads_and_not_by_regions() {
    assert_caught(Bug::CountHeads, "not durable");
}

#[test]
fn a_fold_taken_without_its_data() {
    assert_caught(Bug::IgnoreGate, "is synced only in");
}

#[test]
fn two_voters_that_speak_for_one_disk() {
    assert_caught_from(LAGS, Bug::PublishFromOneDisk, "no disk to spare");
}

#[test]
fn an_old_disk_that_counts_itself_towards_a_commit() {
    assert_caught_from(REPLACEMENTS, Bug::HoldUnregistered, "one order");
}

#[test]
fn a_certifier_that_outruns_its_disk() {
    assert_caught_from(LAGS, Bug::OutrunOwnDisk, "a whole window ahead");
}

#[test]
fn a_log_trimmed_when_only_one_region_has_stored_it() {
    assert_caught_from(LAGS, Bug::TrimStoredOnce, "a last safe copy");
}

#[test]
fn verdict_batches_trimmed_before_the_stripes_have_their_commit_batches() {
    assert_caught_from(LAGS, Bug::TrimUnpublished, "trims its verdict batches");
}

#[test]
fn a_commit_on_a_predecessor_that_failed() {
    assert_caught_from(CHAINS, Bug::TrustPendingValues, "the certifier says Ok(Committed");
}

#[test]
fn an_ignored_read() {
    assert_caught(Bug::IgnoreRead, "the certifier says Ok(Committed");
}

#[test]
fn writes_whose_keys_are_missing_taken_for_none() {
    assert_caught(Bug::TrustMissingKeys, "a serial scan");
}

#[test]
fn a_rejected_write_counted_as_a_conflict() {
    assert_caught(Bug::RejectedWriteConflicts, "and a serial scan Ok(Committed");
}

#[test]
fn speculation_on_a_fold_that_was_replaced() {
    assert_caught_from(DEPOSED_LEADERS, Bug::KeepWrongGuess, "a serial scan");
}

/// Only the certifiers on the losing side certify wrongly, and theirs is hardly ever the first verdict
/// batch, which is the one that the serial scan checks. The others are checked against that.
#[test]
fn speculation_on_the_successor_of_a_fold_that_was_replaced() {
    assert_caught_from(DEPOSED_LEADERS, Bug::KeepLaterGuess, "of VerdictBatches");
}

#[test]
fn a_batch_applied_twice() {
    assert_caught(Bug::ApplyTwice, "wrong history");
}

#[test]
fn an_entry_that_is_lost_in_a_gap() {
    assert_caught(Bug::SkipAfterGap, "wrong events");
}

#[test]
fn a_skipped_position_that_is_trusted() {
    assert_caught(Bug::TrustSkippedPosition, "bad input was accepted");
}

#[test]
fn a_resend_that_runs_again() {
    assert_caught(Bug::ForgetIds, "a resend took effect");
}

#[test]
fn a_different_write_under_a_used_id_that_is_acked() {
    assert_caught(Bug::IgnoreFingerprints, "is not in the log");
}

#[test]
fn a_different_transaction_under_a_used_id_that_gets_the_first_ones_verdict() {
    assert_caught(Bug::IgnoreFingerprints, "and a serial scan Err(IdReused)");
}

#[test]
fn a_stripe_that_forgets_a_name_and_keeps_no_horizon() {
    assert_caught_from(FORGETFUL, Bug::KeepNoHorizon, "a resend took effect");
}

#[test]
fn a_certifier_that_forgets_a_name_and_keeps_no_horizon() {
    assert_caught_from(FORGETFUL, Bug::KeepNoHorizon, "the certifier says Ok(Committed");
}

#[test]
fn a_forgotten_id_taken_for_new_once_its_client_has_returned() {
    assert_caught_from(FORGETFUL, Bug::TrustKnownNames, "a resend took effect");
}

#[test]
fn a_forged_stamp_that_is_believed() {
    assert_caught_from(FORGETFUL, Bug::BelieveStamps, "a stamp from the future");
}

#[test]
fn a_bookmark_that_is_not_waited_for() {
    assert_caught(Bug::IgnoreBookmark, "read your writes");
}

#[test]
fn a_latest_read_that_is_stale() {
    assert_caught(Bug::StaleLatest, "a stale snapshot");
}

#[test]
fn a_time_that_the_log_has_not_passed() {
    assert_caught(Bug::AnswerTimeEarly, "before the log passed its time");
}

#[test]
fn a_destroyed_regions_tail_that_is_not_cut_off() {
    assert_caught_from(DISASTERS, Bug::KeepUnfoldedTail, "has yet to seal");
}

#[test]
fn a_rebuilt_region_that_forgets_its_requests() {
    assert_caught_from(DISASTERS, Bug::ForgetDedupSnapshot, "a resend took effect");
}

#[test]
fn a_bookmark_for_lost_writes_that_is_honoured() {
    assert_caught_from(DISASTERS, Bug::IgnoreLoss, "read your writes");
}

#[test]
fn a_wiped_replica_called_caught_up_without_the_other_regions_batches() {
    assert_caught_among(erosions(), Bug::SkipBackfilling, "the last copy is gone");
}

#[test]
fn a_rebuild_that_closes_what_another_has_bootstrapped() {
    assert_caught_from(DISASTERS, Bug::CloseUnabandoned, "for no good reason");
}

#[test]
fn a_region_of_old_disks_that_goes_on() {
    assert_caught_from(DISASTERS, Bug::IgnoreCopies, "one order");
}

#[test]
fn a_region_that_is_known_to_be_restored_and_votes() {
    assert_caught_from(ROLLBACKS, Bug::TrustRestored, "one order");
}

#[test]
fn a_batch_sealed_without_the_block_that_it_follows() {
    assert_caught_from(SKEWED_SNAPSHOTS, Bug::SealOrphans, "real time");
}

#[test]
fn a_region_that_restarts_whole_and_is_believed() {
    assert_caught_from(SNAPSHOTS, Bug::TrustRestart, "one order");
}

#[test]
fn a_forked_region_that_rejoins() {
    assert_caught_from(DISASTERS, Bug::SkipComparison, "before it was final");
}

#[test]
fn good_hubs_that_rejoin_with_a_forked_stripe() {
    assert_caught_from(DISASTERS, Bug::IgnoreForkedStripe, "a block miscounts");
}

#[test]
fn a_pointer_followed_past_a_tokens_key_scope() {
    assert_caught(Bug::WriteOutsideScope, "and a serial scan Ok(Declined");
}

#[test]
fn a_search_that_sees_past_a_tokens_key_scope() {
    assert_caught(Bug::SearchOutsideScope, "wrong hits");
}

#[test]
fn a_screen_that_lists_only_the_last_write_to_an_input() {
    assert_caught_from(MARKS, Bug::ListOnlyLastWrite, "and a serial scan");
}

#[test]
fn a_certifier_that_ignores_the_marks_of_a_pre_read() {
    assert_caught_from(MARKS, Bug::IgnorePreReadMarks, "and a serial scan");
}

#[test]
fn a_rejection_with_the_value_of_a_write_that_lost() {
    assert_caught_from(MARKS, Bug::RejectWithLoser, "a serial scan Ok(Rejected");
}

#[test]
fn a_transaction_that_leaves_no_mark() {
    assert_caught_from(MARKS, Bug::DropSetAsOf, "Overrides");
}

#[test]
fn an_index_that_takes_every_write_for_a_winner() {
    assert_caught_from(MARKS, Bug::IndexLosers, "wrong hits");
}

#[test]
fn a_large_entity_in_which_late_writes_win() {
    assert_caught_from(MARKS, Bug::SplitIgnoresMarks, "wrong state");
}

#[test]
fn a_watch_that_passes_on_writes_which_may_have_lost() {
    assert_caught_from(MARKS, Bug::WatchPastMarks, "knows no marks");
}

#[test]
fn a_history_that_goes_back_past_an_erasure() {
    assert_caught_from(ERASURES, Bug::ForgetSavedErasures, "wrong history");
}

#[test]
fn a_write_that_follows_a_pointer_into_the_ledger() {
    assert_caught_from(ERASURES, Bug::PointIntoLedger, "wrong verdict");
}

#[test]
fn a_purge_that_takes_the_archive_first() {
    assert_caught_from(PURGES, Bug::PurgeArchiveFirst, "wrong order of hits");
}

#[test]
fn a_base_without_its_markers() {
    assert_caught_from(PURGES, Bug::DropOldMarkers, "wrong order of hits");
}

#[test]
fn a_donor_that_is_short_of_the_purge() {
    assert_caught_from(PURGES, Bug::DonateShortOfPurge, "was given an erased value");
}

/// The stewards must notice, while the old archive still serves.
#[test]
fn a_purge_that_loses_live_entities() {
    assert_caught_from(PURGES, Bug::PurgeEveryEntity, "new archive shards differ from the old");
}

#[test]
fn a_purged_set_that_follows_the_log_from_its_start() {
    assert_caught_from(PURGES, Bug::FollowIntoPurgedSet, "was given an erased value");
}

#[test]
fn an_outcome_that_keeps_its_values_through_an_erasure() {
    assert_caught_from(ERASURES, Bug::KeepErasedOutcomes, "wrong verdict");
}
