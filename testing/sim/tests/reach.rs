//! A sweep proves something only about the paths that it reaches.

use meridian_sim::{
    DEPOSED_LEADERS, FORGETFUL, REPLACEMENTS, RETENTION, ROLLBACKS, SEARCHES, SKEWED_SNAPSHOTS,
    SNAPSHOTS, WIDE, assert_sweep,
};

#[test]
fn a_short_sweep_passes_and_reaches_every_kind_of_recovery() {
    // The rarest path is taken by one seed in thirty, and any change to a role reshuffles them.
    let paths = [
        "answer: import",
        "answer: resend, without its values",
        "answer: search, with more",
        "client: unknown outcome settled",
        "client: write resent after it was logged",
        "election: merger",
        "election: sequencer",
        "election: stripe",
        "error: id reused",
        "error: too old",
        "fault: call lost with its gateway",
        "fault: store died while saving",
        "fault: unsynced writes lost",
        "query: costly one cancelled",
        "recovery: Raft snapshot",
        "recovery: empty replica registered",
        "recovery: follower rebased",
        "recovery: restart registered",
        "recovery: store re-seeded",
        "verdict: declined",
        "verdict: expired",
        "verdict: id forgotten",
        "verdict: id reused",
        "verdict: over budget",
        "verdict: rejected",
        "verdict: repeated for a resend",
    ];
    assert_sweep(0..320, &paths);
}

#[test]
fn nothing_runs_twice_though_tables_forget_within_seconds_and_paused_clocks_stop() {
    let paths = [
        "answer: stamp",
        "client: too old for a table that forgets",
        "error: over quota",
        "verdict: id forgotten",
        "verdict: over quota",
    ];
    assert_sweep(FORGETFUL..FORGETFUL + 160, &paths);
}

#[test]
fn only_expired_history_is_forgotten_and_stores_are_replayed_from_what_is_left() {
    assert_sweep(RETENTION..RETENTION + 24, &["answer: history, partly forgotten"]);
}

#[test]
fn clusters_with_widened_intervals_keep_every_promise_too() {
    assert_sweep(WIDE..WIDE + 6, &[]);
}

#[test]
fn verdicts_stay_exact_while_folds_are_being_replaced() {
    // Half of these runs depose the leader, and half are cuts under plain writes.
    assert_sweep(DEPOSED_LEADERS..DEPOSED_LEADERS + 96, &[]);
}

#[test]
fn replaced_machines_that_run_on_break_no_promise() {
    assert_sweep(REPLACEMENTS..REPLACEMENTS + 32, &["fault: a replaced machine ran on"]);
}

#[test]
fn a_region_that_is_known_to_be_restored_either_rejoins_or_stands_still() {
    assert_sweep(ROLLBACKS..ROLLBACKS + 16, &["rollback: rejoined by itself", "rollback: rebuilt"]);
}

#[test]
fn a_region_that_is_restored_and_not_told_loses_only_regional_acks_and_says_so() {
    let paths = [
        "rebuild: bookmark refused",
        "snapshots: rebuilt",
        "snapshots: rejoined without some acks",
    ];
    assert_sweep(SNAPSHOTS..SNAPSHOTS + 40, &paths);
}

#[test]
fn a_region_whose_hubs_are_older_than_its_stripes_is_rebuilt_if_a_write_follows_a_lost_block() {
    let paths = ["snapshots: a write followed a lost block"];
    assert_sweep(SKEWED_SNAPSHOTS..SKEWED_SNAPSHOTS + 20, &paths);
}

#[test]
fn filtered_sorted_and_counted_searches_equal_a_scan_among_faults() {
    assert_sweep(SEARCHES..SEARCHES + 16, &["answer: search, counted, with values"]);
}
