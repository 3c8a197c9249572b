//! A group goes at the pace of its faster replicas, whichever of them leads, and however slow that is.

use std::time::Duration;

use meridian_protocol::{AdminCommand, ReplicaState};

use crate::harness::{ALL, GroupHarness, MERGER};

const FOR_EVER: Duration = Duration::MAX;

#[test]
fn a_leader_whose_disk_hangs_hands_over() {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.replicas[0].sync_time = FOR_EVER;
    rig.propose(0, "a", ALL);
    assert!(rig.replicas[0].group.has_room(1), "its followers commit without its disk");

    let has_room = |rig: &GroupHarness| rig.replicas[1..].iter().any(|it| it.group.has_room(1));
    assert!(rig.reaches(ALL, has_room));
    assert_eq!(rig.records(1), ["a"]);
}

#[test]
fn a_leader_whose_disk_hangs_does_not_pile_up_records_for_it() {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.replicas[0].sync_time = FOR_EVER;
    let mut proposed = 0;
    while rig.replicas[0].group.has_room(1) {
        rig.propose(0, &"a".repeat(8 << 20), ALL);
        proposed += 8;
    }
    assert!(rig.leads(0) && proposed <= 40, "{proposed} MiB wait for its disk");
}

#[test]
fn a_leader_whose_disk_is_only_a_little_slower_stays() {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.replicas.iter_mut().for_each(|it| it.sync_time = Duration::from_millis(200));
    rig.replicas[0].sync_time = Duration::from_millis(300);
    (0..20).for_each(|_| rig.propose(0, "a", ALL));
    assert!(!rig.reaches(ALL, |rig| !rig.leads(0)));
}

#[test]
fn a_leader_whose_disk_is_far_slower_hands_over_within_a_second_and_a_half() {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.replicas[0].sync_time = Duration::from_millis(100);
    for _ in 0..150 {
        if rig.replicas[0].group.has_room(4) {
            rig.replicas[0].group.propose("a".into());
        }
        rig.step(ALL);
    }
    assert!(rig.leads(1) || rig.leads(2));
}

#[test]
fn a_leader_does_not_take_slow_disks_for_silence() {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.replicas.iter_mut().for_each(|replica| replica.sync_time = FOR_EVER);
    rig.propose(0, "a", ALL);
    assert!(!rig.reaches(ALL, |rig| !rig.leads(0)));
}

#[test]
fn slow_disks_elect_a_leader_and_keep_it() {
    for size in [3, MERGER] {
        for millis in [200, 500, 900, 1_500] {
            let (mut rig, all) = (GroupHarness::bootstrapped(size), Vec::from_iter(0..size));
            rig.only_candidate = size;
            rig.replicas.iter_mut().for_each(|it| it.sync_time = Duration::from_millis(millis));
            let leader = |rig: &GroupHarness| {
                rig.replicas.iter().position(|replica| replica.group.leading().is_some())
            };
            assert!(rig.reaches(&all, |rig| leader(rig).is_some()), "{size}, {millis} ms");

            let first = leader(&rig).unwrap();
            (0..20).for_each(|_| rig.propose(first, "a", &all));
            assert!(!rig.reaches(&all, |rig| !rig.leads(first)), "{size}, {millis} ms");
            assert_eq!(rig.records(first).len(), 20);
        }
    }
}

#[test]
fn a_command_that_is_repeated_faster_than_the_disk_syncs_is_carried_out() {
    let mut rig = GroupHarness::bootstrapped(3);
    rig.wipe(0);
    rig.replicas[0].sync_time = Duration::from_millis(100);
    for _ in 0..30 {
        rig.admin(0, AdminCommand::Bootstrap);
        rig.step(&[0]);
    }
    assert_eq!(rig.replica_state(0), ReplicaState::Registered);
}
