//! Promise 19: a rejoining region's backlog holds up nobody else, whatever is too slow for it.

use std::thread;
use std::time::Duration;

use meridian_model::durations::Scaled;
use meridian_sim::{Bottleneck, RejoinResult, percentile, rejoin};

/// A third of the cut. With room to spare, nearly all of that goes on gathering speed.
const UNHINDERED_S: u64 = 10;
/// Nothing need be merged during the stall of 4 s, or the 2 s that the machines are given to recover.
const STALLED_S: u64 = UNHINDERED_S + 6;
/// With room for twice what the west writes, using four fifths of that makes up the cut in this long.
const SLOWED_S: u64 = 50;

/// Credit was tuned on the first, so the second shows that the bounds do not depend on that.
const SEEDS: [u64; 2] = [1, 2];

fn assert_merged(bottleneck: Bottleneck, within_s: u64) {
    thread::scope(|scope| {
        for seed in SEEDS {
            scope.spawn(move || assert_seed_merged(seed, bottleneck, within_s));
        }
    });
}

fn assert_seed_merged(seed: u64, bottleneck: Bottleneck, within_s: u64) {
    let RejoinResult { before, merging, merged_in } = rejoin(seed, bottleneck).unwrap();
    let [before, p99] = [&before, &merging].map(|latencies| percentile(latencies, 99));
    let failed = merging.iter().filter(|waited| **waited == Duration::MAX).count();
    let result = format!(
        "{bottleneck:?}, seed {seed}: merged in {merged_in:.1?}; p99 {before:.0?} and then {p99:.0?}; \
         {failed} of {} failed",
        merging.len()
    );
    println!("{result}");
    assert!(failed == 0 && p99 <= before.scaled(1.5), "{result}");
    assert!(merged_in <= Duration::from_secs(within_s), "{result}");
}

#[test]
fn with_no_bottleneck_a_backlog_is_merged_in_a_third_of_the_length_of_its_cut() {
    assert_merged(Bottleneck::None, UNHINDERED_S);
}

#[test]
fn it_waits_for_a_machine_that_has_stalled() {
    assert_merged(Bottleneck::Stall(1), STALLED_S);
}

#[test]
fn it_waits_for_two_machines_that_have_stalled() {
    assert_merged(Bottleneck::Stall(2), STALLED_S);
}

#[test]
fn it_waits_for_a_region_that_has_stalled() {
    assert_merged(Bottleneck::Stall(3), STALLED_S);
}

#[test]
fn the_others_need_no_vote_from_its_region() {
    assert_merged(Bottleneck::StallAndSlowWest, STALLED_S);
}

#[test]
fn it_does_not_wait_for_one_hub_that_is_stuck() {
    assert_merged(Bottleneck::StuckHub, UNHINDERED_S);
}

#[test]
fn it_slows_for_the_stores_that_transactions_read() {
    assert_merged(Bottleneck::SlowStores, SLOWED_S);
}

#[test]
fn it_slows_for_the_disks_that_it_shares() {
    assert_merged(Bottleneck::SlowDisks, SLOWED_S);
}

/// A sender takes the records that wait for a sync for a queue, though going slower would not help.
#[test]
fn it_does_not_slow_for_disks_whose_syncs_are_slow_at_any_load() {
    assert_merged(Bottleneck::SlowSyncs, 2 * UNHINDERED_S);
}

/// Among many machines, some are always slow. Calls go round them, and so must a backlog.
#[test]
fn a_backlog_does_not_wait_for_one_slow_machine_in_each_other_region() {
    assert_merged(Bottleneck::SlowMachines, UNHINDERED_S);
}

/// Promise 20. The west needs nothing from that copy. A straggler is waited for for 10 s.
#[test]
fn it_does_not_wait_for_one_slow_copy_of_a_store() {
    let merged_in = rejoin(1, Bottleneck::OneSlowStore).unwrap().merged_in;
    assert!(merged_in.as_secs() < UNHINDERED_S + 10, "the west stayed closed for {merged_in:.1?}");
}
