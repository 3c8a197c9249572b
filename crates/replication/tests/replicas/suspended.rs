//! One of three replicas is dead, and another restarts. See `journal/second-restart.md`.

use meridian_protocol::ReplicaState::Unregistered;
use raft::eraftpb::MessageType::MsgAppendResponse;

use crate::harness::{ALL, GroupHarness, peer};
use crate::old_disks::led_by_the_first;

const SURVIVORS: &[usize] = &[0, 1];

fn is_suspended(rig: &GroupHarness, by: usize) -> bool {
    rig.replicas[by].group.status().suspended == Some(peer(3, 2))
}

fn lose_the_third(rig: &mut GroupHarness, heartbeats: usize) {
    for _ in 0..heartbeats {
        rig.measure_links(|from, to| (from != 2 && to != 2).then_some(1));
    }
}

/// The third is not really dead, so a test may let it run again.
fn suspend_the_third(rig: &mut GroupHarness) {
    rig.disconnect(2);
    lose_the_third(rig, 3);
    let sponsors =
        |rig: &GroupHarness, at: &usize| rig.replicas[*at].group.status().sponsored.is_some();
    assert!(rig.reaches(SURVIVORS, |rig| SURVIVORS.iter().all(|at| sponsors(rig, at))));
    rig.measure_links(|_, _| Some(1));
}

#[test]
fn the_survivors_restart_in_turn_beside_a_dead_member() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.restart(1);
    assert!(rig.registers(1, SURVIVORS));

    // Only the leader has this record, so only it can be elected.
    rig.propose(0, "unacked", &[0]);
    rig.restart(0);
    assert!(rig.elects(0, SURVIVORS) && rig.registers(0, SURVIVORS));
    assert_eq!(rig.records(0), ["unacked"]);
}

#[test]
fn a_survivor_with_a_disk_from_before_the_suspension_catches_up_and_can_sponsor_in_turn() {
    let mut rig = led_by_the_first(3);
    let old = rig.backup(1);
    suspend_the_third(&mut rig);
    rig.propose(0, "trimmed", SURVIVORS);
    rig.trim(0);
    rig.propose(0, "acked", SURVIVORS);
    rig.restore(1, old);
    assert!(!rig.elects(2, &[1, 2]));
    assert!(rig.elects(0, SURVIVORS) && rig.registers(1, SURVIVORS));

    rig.restart(0);
    assert!(rig.elects(1, SURVIVORS));
    assert_eq!(rig.records(1), ["acked"]);
}

#[test]
fn two_survivors_that_restart_together_still_wait() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    SURVIVORS.iter().for_each(|at| rig.restart(*at));
    assert!(!rig.elects(0, SURVIVORS));
    rig.restart(2);
    assert!(rig.elects(0, ALL) && rig.registers(2, ALL));
}

#[test]
fn a_member_that_was_wrongly_presumed_dead_counts_only_once_both_others_have_taken_it_back() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.propose(0, "doubtful", &[0, 2]);
    rig.replay_sync_notices(0, 2);
    assert!(rig.records(0).is_empty() && rig.records(2).is_empty());
    assert!(!rig.elects(2, &[1, 2]));

    assert!(rig.reaches(ALL, |rig| ALL.iter().all(|at| !is_suspended(rig, *at))));
    assert!(rig.elects(1, &[1, 2]));
}

#[test]
fn an_operators_word_lets_a_suspended_member_stand_in_for_a_lost_survivor() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    assert!(!rig.elects(1, &[1, 2]));
    rig.vouch(&[1, 2]);
    assert!(rig.elects(1, &[1, 2]));
    rig.propose(1, "acked", &[1, 2]);
    assert!(rig.reaches(&[1, 2], |rig| rig.records(2) == ["acked"] && !is_suspended(rig, 2)));
}

#[test]
fn a_survivor_that_has_acked_the_thirds_return_sponsors_nobody() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.loses = |it| (it.from, it.kind) == (1, Some(MsgAppendResponse));
    let last = rig.replicas[1].group.last_index();
    assert!(rig.reaches(ALL, |rig| rig.replicas[1].group.last_index() > last));
    assert!(is_suspended(&rig, 1));

    rig.loses = |_| false;
    rig.restart(0);
    assert!(!rig.elects(1, SURVIVORS));
}

#[test]
fn a_restarted_survivor_is_registered_before_the_dead_members_empty_successor() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.wipe(2);
    rig.restart(1);
    // The leader has missed the survivor by the time that the successor starts.
    (0..30).for_each(|_| rig.step(&[0]));
    rig.propose(0, "waits", &[0, 2]);
    assert!(rig.registers(1, ALL) && rig.registers(2, ALL));
}

#[test]
fn a_member_that_is_only_silent_is_suspended_after_a_minute() {
    for (heartbeats, is_enough) in [(590, false), (600, true)] {
        let mut rig = led_by_the_first(3);
        lose_the_third(&mut rig, heartbeats);
        rig.disconnect(2);
        rig.propose(0, "acked", SURVIVORS);
        rig.restart(1);
        assert_eq!(rig.replica_state(1), Unregistered);
        assert_eq!(rig.registers(1, SURVIVORS), is_enough);
    }
}

#[test]
fn a_survivor_with_no_leader_learns_from_the_other_what_was_committed() {
    let mut rig = led_by_the_first(3);
    rig.replicas[0].group.propose("acked".into());
    assert!(rig.reaches(SURVIVORS, |rig| rig.records(0) == ["acked"]));
    rig.restart(1);
    (0..30).for_each(|_| rig.step(&[0]));
    rig.restart(0);
    assert!(rig.records(1).is_empty());
    assert!(rig.reaches(SURVIVORS, |rig| rig.records(1) == ["acked"]));
}
