//! Promise 21: of the regions whose callers fight over one entity, none starves.

use std::time::Duration;

use meridian_sim::{Claim, ContentionResult, Rivals, rivals};

fn assert_all_commit(claims: [Claim; 3], distance_ms: Option<u64>) {
    let distance = distance_ms.map(Duration::from_millis);
    let commits = rivals(1, Rivals { claims, distance }).unwrap();
    println!("{claims:?} at {distance:?}: {commits:?}");
    let shares = ContentionResult::shares(commits);
    assert!(shares.iter().all(|share| *share >= 0.1), "a region starved: {commits:?}");
}

#[test]
fn callers_who_share_an_attribute_take_turns_whether_or_not_they_read_the_rest() {
    assert_all_commit([Claim::Holder; 3], None);
    assert_all_commit([Claim::HolderOfWhole; 3], None);
    assert_all_commit([Claim::Holder, Claim::Holder, Claim::HolderOfWhole], None);
    assert_all_commit([Claim::HolderOfWhole, Claim::HolderOfWhole, Claim::Holder], None);
}

// Known issue: west-starves-without-a-shared-attribute.
#[test]
#[should_panic(expected = "a region starved")]
fn callers_who_read_a_whole_entity_take_turns_though_they_share_no_attribute() {
    assert_all_commit([Claim::OwnAttribute; 3], None);
    assert_all_commit([Claim::NewAttribute; 3], None);
}

// Known issue: far-region-loses-every-turn.
#[test]
#[should_panic(expected = "a region starved")]
fn a_distant_region_has_time_for_its_turns() {
    for distance_ms in [300, 600, 1_000] {
        assert_all_commit([Claim::Holder; 3], Some(distance_ms));
    }
}

// Known issue: far-region-loses-every-turn.
#[test]
#[should_panic(expected = "a region starved")]
fn the_most_distant_region_has_time_for_its_turns() {
    assert_all_commit([Claim::Holder; 3], Some(2_000));
}
