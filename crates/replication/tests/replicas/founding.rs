//! A founder asks to be registered until its bootstrap is synced, and may be so after it counts.

use std::time::Duration;

use meridian_protocol::AdminCommand;
use meridian_protocol::ReplicaState::{Registered, Superseded};
use raft::eraftpb::MessageType::MsgAppendResponse;

use super::disk::TestImage;
use super::harness::{ALL, GroupHarness};

/// Member 0 was elected while member 2 synced its bootstrap, and is about to propose to register it.
fn with_a_slow_founder() -> GroupHarness {
    let mut rig = GroupHarness::bootstrapped(3);
    rig.wipe(2);
    rig.replicas[2].sync_time = Duration::from_secs(2);
    rig.admin(2, AdminCommand::Bootstrap);
    assert!(rig.elects(0, ALL));
    assert_ne!(rig.replica_state(2), Registered);
    rig.replicas[2].sync_time = Duration::ZERO;
    rig.sent.clear();
    let has_acked = |rig: &GroupHarness| {
        rig.sent.iter().any(|sent| sent.from == 2 && sent.kind == Some(MsgAppendResponse))
    };
    assert!(rig.reaches(ALL, has_acked));
    assert_eq!(rig.replica_state(2), Registered);
    rig
}

/// The registration reaches these members, and their acks arrive or not. Then one member restarts.
fn goes_on_after_a_restart(among: &[usize], are_acks_lost: bool, restarts: usize) {
    let mut rig = with_a_slow_founder();
    let before = rig.replicas[0].group.last_index();
    if are_acks_lost {
        rig.loses = |sent| sent.kind == Some(MsgAppendResponse);
    }
    (0..5).for_each(|_| rig.step(among));
    assert_eq!(rig.replicas[0].group.last_index(), before.next(), "it proposed the registration");
    rig.loses = |_| false;
    rig.restart(restarts);
    rig.only_candidate = ALL.len();
    let story = format!("among {among:?}, acks lost: {are_acks_lost}, {restarts} restarts");
    let is_whole = |rig: &GroupHarness| {
        ALL.iter().all(|member| rig.replica_state(*member) == Registered)
            && rig.replicas.iter().any(|replica| replica.group.leading().is_some())
    };
    assert!(rig.reaches(ALL, is_whole), "the group has stopped: {story}");
}

#[test]
fn a_slow_founder_helps_to_elect_a_leader_before_its_registration_commits() {
    goes_on_after_a_restart(ALL, true, 0);
}

#[test]
fn and_before_it_has_heard_that_it_committed() {
    goes_on_after_a_restart(&[0, 1], false, 0);
}

#[test]
fn and_whoever_has_the_registration_and_whoever_restarts() {
    for among in [&[0][..], &[0, 1], &[0, 2], ALL] {
        for (are_acks_lost, restarts) in
            [false, true].into_iter().flat_map(|it| [0, 1, 2].map(|at| (it, at)))
        {
            goes_on_after_a_restart(among, are_acks_lost, restarts);
        }
    }
}

#[test]
fn a_slow_founder_helps_to_commit_while_another_member_is_down() {
    let mut rig = with_a_slow_founder();
    rig.step(&[0, 2]);
    rig.propose(0, "acked", &[0, 2]);
    assert_eq!(rig.records(0), ["acked"]);
}

#[test]
fn a_slow_founder_is_still_fenced_off_by_its_successors_registration() {
    let mut rig = with_a_slow_founder();
    rig.propose(0, "", &[0, 1]);
    let old = rig.replace(2, TestImage::default().copied());
    assert!(rig.registers(2, ALL));
    rig.propose(0, "acked", &[0, 2]);

    rig.reroute(2, old);
    assert!(!rig.elects(1, &[1, 2]) && !rig.elects(2, &[1, 2]));
    assert!(rig.reaches(ALL, |rig| rig.replica_state(2) == Superseded));
}
