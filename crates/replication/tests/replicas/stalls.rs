//! Leadership leaves a machine that keeps stalling, for a fitter one in its region.

use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg32;

use super::harness::{ALL, GroupHarness, MERGER};

fn stall(rig: &mut GroupHarness, members: &[usize]) {
    members.iter().for_each(|member| rig.replicas[*member].stalls = true);
}

/// Whether the first would have taken a proposal at every moment.
fn keeps_working(rig: &mut GroupHarness, among: &[usize]) -> bool {
    !rig.reaches(among, |rig| !rig.replicas[0].group.has_room(1))
}

#[test]
fn a_leader_that_stalls_hands_over_to_the_neighbour_that_does_not() {
    for (bad, good) in [(1, 2), (2, 1)] {
        let mut rig = GroupHarness::led_by_the_first(3);
        rig.propose(0, "a", ALL);
        stall(&mut rig, &[0, bad]);
        assert!(rig.reaches(ALL, |rig| rig.leads(good)));
        assert!(!rig.reaches(ALL, |rig| !rig.leads(good)));
        assert_eq!(rig.records(good), ["a"]);
    }
}

#[test]
fn it_stays_if_its_region_has_no_better_machine() {
    for size in [3, MERGER] {
        let mut rig = GroupHarness::led_by_the_first(size);
        stall(&mut rig, ALL);
        assert!(keeps_working(&mut rig, &Vec::from_iter(0..size)), "{size}");
    }
}

#[test]
fn leadership_goes_round_only_once_when_it_is_leading_that_stalls() {
    let mut rig = GroupHarness::led_by_the_first(3);
    let first_term = rig.replicas[0].group.term();
    for _ in 0..10_000 {
        ALL.iter().for_each(|&member| rig.replicas[member].stalls = rig.leads(member));
        rig.step(ALL);
    }
    assert_eq!(rig.replicas[0].group.term() - first_term, 3);
}

#[test]
fn a_steady_neighbour_that_cannot_lead_is_passed_over() {
    let (mut dead, mut low_on_disk) =
        (GroupHarness::led_by_the_first(3), GroupHarness::led_by_the_first(3));
    stall(&mut dead, &[0]);
    assert!(dead.reaches(&[0, 2], |rig| rig.leads(2)));

    low_on_disk.replicas[1].group.set_low_on_disk(true);
    stall(&mut low_on_disk, &[0]);
    assert!(low_on_disk.reaches(ALL, |rig| rig.leads(2)));
}

#[test]
fn it_hands_over_as_soon_as_a_neighbour_is_fit() {
    let mut rig = GroupHarness::led_by_the_first(3);
    [1, 2].into_iter().for_each(|member| rig.replicas[member].group.set_low_on_disk(true));
    stall(&mut rig, &[0]);
    assert!(keeps_working(&mut rig, ALL));
    rig.replicas[2].group.set_low_on_disk(false);
    assert!(rig.reaches(ALL, |rig| rig.leads(2)));
}

/// A leader proposes nothing while it hands over, so the dead one would never fall behind.
#[test]
fn a_low_on_disk_leader_does_not_wait_for_a_successor_that_has_died() {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.replicas[1].group.set_low_on_disk(true);
    rig.propose(0, "a", ALL);
    rig.replicas[0].group.set_low_on_disk(true);
    (0..100).for_each(|_| rig.step(&[0, 1]));
    assert!(keeps_working(&mut rig, &[0, 1]));
}

#[test]
fn a_leader_that_freezes_for_a_third_of_the_time_is_gone_within_two_seconds() {
    let mut rig = GroupHarness::led_by_the_first(3);
    for step in 0..200 {
        rig.replicas[0].is_frozen = step % 30 < 10;
        rig.step(ALL);
    }
    assert!(rig.leads(1) || rig.leads(2));
}

/// For five minutes, each stalls for 10 to 50 ms at a time, and for a fiftieth of the time in all.
#[test]
fn leadership_stays_put_when_all_stall_alike() {
    let (mut rig, mut random) = (GroupHarness::led_by_the_first(3), Pcg32::seed_from_u64(1));
    let (first_term, mut frozen_for) = (rig.replicas[0].group.term(), [0_u32; 3]);
    for _ in 0..30_000 {
        for (replica, steps) in rig.replicas.iter_mut().zip(&mut frozen_for) {
            let begins = random.random_ratio(1, 150);
            *steps = if begins { random.random_range(1..=5) } else { steps.saturating_sub(1) };
            replica.is_frozen = *steps > 0;
        }
        rig.step(ALL);
    }
    assert_eq!(rig.replicas[0].group.term(), first_term);
}

#[test]
fn the_only_replica_that_has_every_record_is_elected_though_another_is_fitter() {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.propose(0, "acked", &[0, 1]);
    rig.replicas[1].group.set_low_on_disk(true);
    rig.only_candidate = usize::MAX;
    assert!(rig.reaches(&[1, 2], |rig| rig.records(2) == ["acked"]));
}
