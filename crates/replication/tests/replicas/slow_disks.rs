//! A group goes at the pace of its faster replicas, whichever of them leads, and however slow that is.

use std::time::Duration;

use meridian_protocol::{AdminCommand, ReplicaState};
use raft::eraftpb::MessageType::*;

use super::harness::{ALL, GroupHarness, MERGER};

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

/// The first replica is gone. The second campaigns, and needs the vote of the third, whose disk is slow.
fn campaign_beside_a_slow_disk() -> (GroupHarness, u64) {
    let mut rig = GroupHarness::led_by_the_first(3);
    let term = rig.replicas[1].group.term() + 1;
    (rig.only_candidate, rig.replicas[2].sync_time) = (1, Duration::from_secs(2));
    assert!(rig.reaches(&[1, 2], |rig| rig.replicas[2].group.term() == term));
    rig.sent.clear();
    (rig, term)
}

#[test]
fn a_vote_that_took_longer_to_sync_than_its_candidate_waited_still_counts() {
    let (mut rig, term) = campaign_beside_a_slow_disk();
    assert!(rig.reaches(&[1, 2], |rig| rig.leads(1)));
    assert!(rig.sent.iter().any(|it| (it.from, it.kind) == (1, Some(MsgRequestPreVote))));
    assert_eq!(rig.replicas[1].group.term(), term);
}

#[test]
fn no_pre_vote_can_overtake_that_vote() {
    let (mut rig, term) = campaign_beside_a_slow_disk();
    rig.loses = |sent| sent.kind == Some(MsgRequestVoteResponse);
    let has_voted = |rig: &GroupHarness| rig.sent.iter().any(rig.loses);
    assert!(rig.reaches(&[1, 2], has_voted));
    rig.replay(2, 1, MsgRequestVoteResponse);
    assert!(rig.leads(1));
    assert_eq!(rig.replicas[1].group.term(), term);
}

#[test]
fn a_vote_that_comes_again_does_not_bring_back_a_leader_that_has_stepped_down() {
    let mut rig = GroupHarness::led_by_the_first(3);
    let asks = |rig: &GroupHarness| rig.sent.last().unwrap().kind == Some(MsgRequestPreVote);
    assert!(rig.reaches(&[0], asks));
    rig.replay(1, 0, MsgRequestVoteResponse);
    assert!(!rig.leads(0));
}

/// Its successor's commits would wait for the same disk, and so would the election.
#[test]
fn a_leader_keeps_the_lead_if_every_quorum_needs_its_slow_disk() {
    for (among, hands_over) in [(&[0, 1][..], false), (ALL, true)] {
        let mut rig = GroupHarness::led_by_the_first(3);
        rig.measure_links(|from, to| (among.contains(&from) && among.contains(&to)).then_some(1));
        rig.replicas[0].sync_time = Duration::from_millis(300);
        for _ in 0..50 {
            if rig.replicas[0].group.has_room(100) {
                rig.propose(0, "a", among);
            }
            rig.step(among);
        }
        assert_eq!(!rig.leads(0), hands_over, "{among:?}");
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
