//! Promise 21: of the regions whose callers fight over one entity, none starves.

use std::time::Duration;

use meridian_sim::{Claim, ContentionResult, Rivals, rivals};

fn assert_shares(least: f64, claims: [Claim; 3], distance_ms: Option<u64>) {
    let distance = distance_ms.map(Duration::from_millis);
    let commits = rivals(1, Rivals { claims, distance }).unwrap();
    println!("{claims:?} at {distance:?}: {commits:?}");
    let shares = ContentionResult::shares(commits);
    assert!(shares.iter().all(|share| *share >= least), "a region starved: {commits:?}");
}

#[test]
fn callers_who_share_an_attribute_take_turns_whether_or_not_they_read_the_rest() {
    assert_shares(0.2, [Claim::Holder; 3], None);
    assert_shares(0.2, [Claim::HolderOfWhole; 3], None);
    assert_shares(0.2, [Claim::Holder, Claim::Holder, Claim::HolderOfWhole], None);
    assert_shares(0.2, [Claim::HolderOfWhole, Claim::HolderOfWhole, Claim::Holder], None);
}

#[test]
fn callers_who_read_a_whole_entity_take_turns_though_they_share_no_attribute() {
    assert_shares(0.2, [Claim::OwnAttribute; 3], None);
    assert_shares(0.2, [Claim::NewAttribute; 3], None);
}

#[test]
fn a_distant_region_has_time_for_its_turns() {
    for distance_ms in [300, 600] {
        assert_shares(0.1, [Claim::Holder; 3], Some(distance_ms));
    }
}

/// Each of its turns takes as long as twenty of the others' or more, so its few commits take most of
/// the time.
#[test]
fn the_most_distant_region_has_time_for_its_turns() {
    for distance_ms in [1_000, 2_000] {
        assert_shares(0.05, [Claim::Holder; 3], Some(distance_ms));
    }
}
