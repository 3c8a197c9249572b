//! Promise 19: a rejoining region's backlog holds up nobody else, whatever is too slow for it.

use std::time::Duration;

use meridian_sim::{Hindrance, Toll, rejoin};

/// The cut is 30 s long, so an unhindered merge takes 12.
fn assert_merged(hindrance: Hindrance, within_s: u64) {
    let Toll { before, merging, merged_in } = rejoin(1, hindrance).unwrap();
    let [before, p99] = [&before, &merging].map(|waits| Toll::percentile(waits, 99));
    let failed = merging.iter().filter(|waited| **waited == Duration::MAX).count();
    let figures = format!(
        "{hindrance:?}: merged in {merged_in:.1?}; p99 {before:.0?} and then {p99:.0?}; \
         {failed} of {} failed",
        merging.len()
    );
    println!("{figures}");
    assert!(failed == 0 && p99 <= before.mul_f64(1.5), "{figures}");
    assert!(merged_in <= Duration::from_secs(within_s), "{figures}");
}

#[test]
fn an_unhindered_backlog_is_merged_in_half_the_length_of_its_cut() {
    assert_merged(Hindrance::None, 15);
}

#[test]
fn it_waits_for_a_machine_that_has_stalled() {
    assert_merged(Hindrance::Stall(1), 21);
}

#[test]
fn it_waits_for_two_machines_that_have_stalled() {
    assert_merged(Hindrance::Stall(2), 21);
}

#[test]
fn it_waits_for_a_region_that_has_stalled() {
    assert_merged(Hindrance::Stall(3), 21);
}

#[test]
fn the_others_need_no_vote_from_its_region() {
    assert_merged(Hindrance::StallAndSlowWest, 21);
}

#[test]
fn it_does_not_wait_for_ever_for_one_hub() {
    assert_merged(Hindrance::StuckHub, 30);
}

#[test]
fn it_slows_for_the_stores_that_transactions_read() {
    assert_merged(Hindrance::SlowStores, 60);
}

#[test]
fn it_slows_for_the_disks_that_it_shares() {
    assert_merged(Hindrance::SlowDisks, 60);
}
