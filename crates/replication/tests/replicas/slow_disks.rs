//! A group goes at the pace of its faster replicas, whichever of them leads, and however slow that is.

use std::time::Duration;

use meridian_protocol::{AdminCommand, ReplicaState};

use crate::harness::{GroupHarness, MERGER};

const ALL: [usize; 3] = [0, 1, 2];
const FOR_EVER: Duration = Duration::MAX;

fn led_by_the_first() -> GroupHarness {
    let mut bench = GroupHarness::bootstrapped(3);
    assert!(bench.elects(0, &ALL));
    bench
}

#[test]
fn a_leader_whose_disk_hangs_hands_over() {
    let mut bench = led_by_the_first();
    bench.replicas[0].sync_time = FOR_EVER;
    bench.propose(0, "a", &ALL);
    assert!(bench.replicas[0].group.has_room(1), "its followers commit without its disk");

    let has_room = |bench: &GroupHarness| bench.replicas[1..].iter().any(|it| it.group.has_room(1));
    assert!(bench.reaches(&ALL, has_room));
    assert_eq!(bench.records(1), ["a"]);
}

#[test]
fn a_leader_whose_disk_hangs_does_not_pile_up_records_for_it() {
    let mut bench = led_by_the_first();
    bench.replicas[0].sync_time = FOR_EVER;
    let mut proposed = 0;
    while bench.replicas[0].group.has_room(1) {
        bench.propose(0, &"a".repeat(8 << 20), &ALL);
        proposed += 8;
    }
    assert!(bench.leads(0) && proposed <= 40, "{proposed} MiB wait for its disk");
}

#[test]
fn a_leader_whose_disk_is_only_a_little_slower_stays() {
    let mut bench = led_by_the_first();
    bench.replicas.iter_mut().for_each(|it| it.sync_time = Duration::from_millis(200));
    bench.replicas[0].sync_time = Duration::from_millis(300);
    (0..20).for_each(|_| bench.propose(0, "a", &ALL));
    assert!(!bench.reaches(&ALL, |bench| !bench.leads(0)));
}

#[test]
fn a_leader_whose_disk_is_far_slower_hands_over_within_a_second_and_a_half() {
    let mut bench = led_by_the_first();
    bench.replicas[0].sync_time = Duration::from_millis(100);
    for _ in 0..150 {
        if bench.replicas[0].group.has_room(4) {
            bench.replicas[0].group.propose("a".into());
        }
        bench.step(&ALL);
    }
    assert!(bench.leads(1) || bench.leads(2));
}

#[test]
fn a_leader_does_not_take_slow_disks_for_silence() {
    let mut bench = led_by_the_first();
    bench.replicas.iter_mut().for_each(|replica| replica.sync_time = FOR_EVER);
    bench.propose(0, "a", &ALL);
    assert!(!bench.reaches(&ALL, |bench| !bench.leads(0)));
}

#[test]
fn slow_disks_elect_a_leader_and_keep_it() {
    for size in [3, MERGER] {
        for millis in [200, 500, 900, 1_500] {
            let (mut bench, all) = (GroupHarness::bootstrapped(size), Vec::from_iter(0..size));
            bench.favourite = size;
            bench.replicas.iter_mut().for_each(|it| it.sync_time = Duration::from_millis(millis));
            let leader = |bench: &GroupHarness| {
                bench.replicas.iter().position(|replica| replica.group.leading().is_some())
            };
            assert!(bench.reaches(&all, |bench| leader(bench).is_some()), "{size}, {millis} ms");

            let first = leader(&bench).unwrap();
            (0..20).for_each(|_| bench.propose(first, "a", &all));
            assert!(!bench.reaches(&all, |bench| !bench.leads(first)), "{size}, {millis} ms");
            assert_eq!(bench.records(first).len(), 20);
        }
    }
}

#[test]
fn an_order_that_is_repeated_faster_than_the_disk_syncs_is_carried_out() {
    let mut bench = GroupHarness::bootstrapped(3);
    bench.wipe(0);
    bench.replicas[0].sync_time = Duration::from_millis(100);
    for _ in 0..30 {
        bench.order(0, AdminCommand::Bootstrap);
        bench.step(&[0]);
    }
    assert_eq!(bench.replica_state(0), ReplicaState::Registered);
}
