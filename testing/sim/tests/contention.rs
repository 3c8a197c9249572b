//! Promise 21: a storm on hot containers neither collapses commits nor starves a region.
//!
//! Each storm is the busiest hundred containers of `testing/workloads/hot.toml` at their full rates. They
//! take half of its traffic and cause nearly all of its conflicts.

use std::time::Duration;

use meridian_sim::{
    Contention, ContentionFault, ContentionResult, RetryPolicy, boarding, contention,
};

fn storm() -> Contention {
    Contention {
        per_s: 1_030.0,
        containers: 100,
        length: Duration::from_secs(6),
        retry_policy: RetryPolicy::Library,
        think: Duration::ZERO,
        gateways_per_region: 3,
        moves_every: Duration::MAX,
        reports: 0,
        fault: None,
    }
}

/// Checks only what was measured. A container takes one commit per turn, and a fair turn takes 53 ms,
/// so at most 62% of this load can commit; four fifths of that must. A commit may cost two entries in
/// the log: the rejection that queues its caller, and the attempt in its turn.
fn assert_no_collapse(storm: Contention) -> ContentionResult {
    let result = contention(1, storm).unwrap();
    assert!(2 * result.committed() >= result.offered, "commits collapsed: {result:?}");
    assert!(result.attempts <= 2 * result.committed(), "a retry storm: {result:?}");
    let shares = ContentionResult::shares(result.busiest_commits);
    assert!(shares.iter().all(|it| *it >= 0.1), "a region starved: {result:?}");
    result
}

#[test]
fn every_region_has_its_turns_and_five_times_the_rate_commits_no_fewer() {
    let usual = assert_no_collapse(storm());
    assert!(
        ContentionResult::shares(usual.commits).iter().all(|share| *share >= 0.28),
        "{usual:?}"
    );

    let fivefold = Contention { per_s: 5.0 * storm().per_s, length: storm().length / 2, ..storm() };
    let fivefold = contention(1, fivefold).unwrap();
    assert!(2 * fivefold.committed() >= usual.committed(), "{fivefold:?}");
    assert!(fivefold.busiest_by_second[2] >= usual.busiest_by_second[2] * 8 / 10, "{fivefold:?}");
}

#[test]
fn callers_who_ignore_hints_are_slowed_all_the_same() {
    let result = assert_no_collapse(Contention { retry_policy: RetryPolicy::Plain, ..storm() });
    assert!(result.refusals <= 10 * result.offered, "{result:?}");
}

#[test]
fn turns_follow_a_moving_storm_across_many_gateways() {
    let moves_every = Duration::from_secs(3);
    assert_no_collapse(Contention { moves_every, gateways_per_region: 30, reports: 1, ..storm() });
}

#[test]
fn turns_go_on_after_a_leader_crashes_and_through_a_cut() {
    assert_commits_go_on(storm());
}

fn assert_commits_go_on(storm: Contention) {
    for kind in [ContentionFault::LeaderCrashes, ContentionFault::Cut] {
        let result = contention(1, Contention { fault: Some(kind), ..storm }).unwrap();
        let [_, before, _, during, _, after, ..] = result.busiest_by_second[..] else { panic!() };
        assert!(during >= before / 2 && after >= before * 3 / 4, "{kind:?}: {result:?}");
    }
}

fn chained(vanishing_percent: usize, rehearses: bool) -> Contention {
    Contention { retry_policy: RetryPolicy::Pipelined { vanishing_percent, rehearses }, ..storm() }
}

/// Of all the workload's containers. With one commit in each turn, at most 81% could commit, and the
/// busiest would take 19 a second.
#[test]
fn chains_commit_nearly_all_of_a_storm_even_while_callers_vanish() {
    assert_nearly_all_commit(chained(5, false));
}

#[test]
fn chains_of_callers_who_rehearse_commit_nearly_all_of_a_storm() {
    assert_nearly_all_commit(chained(5, true));
}

fn assert_nearly_all_commit(storm: Contention) {
    let result = assert_no_collapse(Contention { per_s: 1_870.0, containers: 10_000, ..storm });
    assert!(100 * result.committed() >= 93 * result.offered, "{result:?}");
    assert!(10 * result.attempts <= 13 * result.committed(), "{result:?}");
    assert!(result.hottest_commits >= 60 * storm.length.as_secs(), "{result:?}");
    let shares = ContentionResult::shares(result.busiest_commits);
    assert!(shares.iter().all(|share| *share >= 0.28), "{result:?}");
}

#[test]
fn chains_go_on_after_a_leader_crashes_and_through_a_cut() {
    assert_commits_go_on(chained(0, false));
}

#[test]
fn held_links_go_on_after_a_leader_crashes_and_through_a_cut() {
    assert_commits_go_on(chained(0, true));
}

#[test]
fn callers_who_are_too_slow_for_a_hand_off_commit_no_fewer_in_chains_than_by_turns() {
    let (think, length) = (Duration::from_millis(50), Duration::from_secs(4));
    let [by_turns, in_chains] = [storm(), chained(0, false)]
        .map(|it| contention(1, Contention { think, length, ..it }).unwrap());
    assert!(in_chains.committed() >= by_turns.committed(), "{in_chains:?}, {by_turns:?}");
}

/// The oracle fails the run at any rejection whose search would still have found the same.
#[test]
fn thirty_callers_in_three_regions_who_board_by_search_never_pass_the_limit() {
    let (callers, capacity) = (30, 40);
    for seed in 1..=3 {
        let result = boarding(seed, callers, capacity).unwrap();
        println!("{result:?}");
        assert_eq!(result.boarded.iter().sum::<usize>(), capacity);
        assert!(result.boarded.iter().all(|it| *it >= capacity / 5), "a region starved");
        // One rejection queues a caller for each container, and for its last look.
        assert!(result.rejections <= 2 * (capacity + callers), "a retry storm");
    }
}
