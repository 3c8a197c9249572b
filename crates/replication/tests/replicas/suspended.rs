//! One of three replicas is dead, and another restarts. See `journal/second-restart.md`.

use meridian_model::Lane;
use meridian_protocol::AdminCommand;
use meridian_protocol::ReplicaState::{Empty, Superseded, Unregistered};
use raft::eraftpb::MessageType::MsgAppendResponse;

use super::disk::TestImage;
use super::harness::{ALL, GroupHarness, peer};
use super::old_disks::led_by_the_first;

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
fn a_waiver_lets_a_suspended_member_stand_in_for_a_lost_survivor() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    assert!(!rig.elects(1, &[1, 2]));
    rig.waive(&[1, 2], 0);
    assert!(rig.elects(1, &[1, 2]));
    rig.propose(1, "acked", &[1, 2]);
    assert!(rig.reaches(&[1, 2], |rig| rig.records(2) == ["acked"] && !is_suspended(rig, 2)));
}

/// Member 0 may only be frozen, and would go on sponsoring.
#[test]
fn a_word_for_their_disks_lets_no_two_commit_without_a_sponsor() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.restart(2);
    rig.vouch(&[1, 2]);
    assert!(!rig.elects(1, &[1, 2]) && !rig.elects(2, &[1, 2]));
}

#[test]
fn a_waiver_commits_no_record_that_the_survivors_have_replaced() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    let old = rig.backup(0);
    let replaced = rig.replicas[0].group.propose("replaced".into());
    assert!(rig.reaches(&[0, 2], |rig| rig.replicas[2].group.last_index() >= replaced));
    rig.replay_sync_notices(0, 2);
    rig.restore(0, old);
    assert!(rig.elects(1, SURVIVORS) && rig.registers(0, SURVIVORS));
    rig.waive(&[1, 2], 0);
    rig.step(&[2]);
    assert!(rig.elects(1, &[1, 2]) && rig.records(2).is_empty());
}

#[test]
fn a_waiver_that_comes_late_ends_no_later_suspension() {
    let mut rig = led_by_the_first(3);
    let (missing, through) = (Lane(0), rig.replicas[1].group.last_index());
    suspend_the_third(&mut rig);
    rig.admin(1, |boot| AdminCommand::Waive { boot, missing, through, term: 1, in_merger: false });
    assert!(!rig.elects(1, &[1, 2]));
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

/// What the survivors' hosts do each time that the third's machine refuses a connection.
fn refuse_a_dial(rig: &mut GroupHarness) {
    SURVIVORS.iter().for_each(|at| rig.admin(*at, |_| AdminCommand::HasStopped(Lane(2))));
}

fn survivors_suspend_the_third(rig: &mut GroupHarness) -> bool {
    rig.reaches(SURVIVORS, |rig| SURVIVORS.iter().all(|at| is_suspended(rig, *at)))
}

#[test]
fn a_member_that_is_killed_while_out_of_reach_is_suspended() {
    let mut rig = led_by_the_first(3);
    lose_the_third(&mut rig, 3);
    rig.disconnect(2);
    assert!(!survivors_suspend_the_third(&mut rig), "its connection may only have timed out");
    refuse_a_dial(&mut rig);
    assert!(survivors_suspend_the_third(&mut rig));
}

#[test]
fn a_killed_member_whose_last_messages_come_late_is_suspended() {
    let mut rig = led_by_the_first(3);
    rig.disconnect(2);
    rig.replay(2, 0, MsgAppendResponse);
    lose_the_third(&mut rig, 3);
    assert!(!survivors_suspend_the_third(&mut rig), "it has outlived that connection");
    refuse_a_dial(&mut rig);
    assert!(survivors_suspend_the_third(&mut rig));
}

#[test]
fn a_killed_member_is_suspended_however_long_the_survivors_take_to_meet() {
    let mut rig = led_by_the_first(3);
    rig.disconnect(2);
    rig.measure_links(|_, _| None);
    (0..300).for_each(|_| rig.step(&[1]));
    assert!(rig.reaches(&[0], |rig| !rig.leads(0)));
    (0..300).for_each(|_| rig.step(&[0]));
    lose_the_third(&mut rig, 3);
    assert!(survivors_suspend_the_third(&mut rig));
}

#[test]
fn a_killed_member_is_suspended_though_the_survivors_pings_keep_coming_late() {
    let mut rig = led_by_the_first(3);
    rig.disconnect(2);
    for _ in 0..5 {
        refuse_a_dial(&mut rig);
        rig.measure_links(|_, _| None);
        lose_the_third(&mut rig, 2);
        (0..30).for_each(|_| rig.step(SURVIVORS));
    }
    assert!(survivors_suspend_the_third(&mut rig));
}

/// Followers send each other only pings, so member 1 has nothing else to show that the third lived on.
#[test]
fn a_member_that_stayed_in_reach_after_a_refusal_is_not_suspended_for_a_short_silence() {
    let mut rig = led_by_the_first(3);
    refuse_a_dial(&mut rig);
    (0..10).for_each(|_| rig.measure_links(|_, _| Some(1)));
    lose_the_third(&mut rig, 3);
    assert!(rig.reaches(&[0], |rig| !rig.leads(0)) && rig.elects(1, SURVIVORS));
    assert!(!survivors_suspend_the_third(&mut rig));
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

/// Member 1 helps to commit a record without member 0, which goes on running. Its disk is then put back.
fn commit_with_the_third_and_forget(rig: &mut GroupHarness) {
    let old = rig.backup(1);
    assert!(rig.elects(1, &[1, 2]));
    rig.propose(1, "acked", &[1, 2]);
    assert_eq!(rig.records(1), ["acked"]);
    rig.restore(1, old);
}

fn survivors_go_on(rig: &mut GroupHarness) -> bool {
    rig.only_candidate = 0;
    rig.registers(1, SURVIVORS)
}

#[test]
fn a_waiver_ends_the_sponsorship_of_a_survivor_that_cannot_reach_the_third() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.measure_links(|from, to| (from != 0 && to != 0).then_some(1));
    rig.waive(ALL, 0);
    commit_with_the_third_and_forget(&mut rig);
    assert!(!survivors_go_on(&mut rig));
}

#[test]
fn a_survivor_that_was_down_for_the_word_does_not_sponsor_by_the_waived_suspension() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.waive(&[1, 2], 0);
    rig.restart(0);
    rig.replicas[0].group.vouch();
    assert!(rig.elects(1, SURVIVORS) && rig.registers(0, SURVIVORS));
    commit_with_the_third_and_forget(&mut rig);
    assert!(!survivors_go_on(&mut rig));
}

#[test]
fn a_word_beside_a_member_that_stays_dead_leaves_the_sponsorship() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    lose_the_third(&mut rig, 1);
    rig.vouch(&[0]);
    rig.propose(0, "between the two words", SURVIVORS);
    rig.vouch(&[1]);
    assert!(rig.reaches(SURVIVORS, |rig| rig.replicas[1].group.status().sponsored.is_some()));
    rig.restart(0);
    assert!(rig.elects(1, SURVIVORS));
}

#[test]
fn a_disk_that_is_known_to_be_a_copy_has_no_sponsor() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.replace(1, rig.backup(1).copied());
    assert!(rig.reaches(SURVIVORS, |rig| rig.replicas[0].group.status().sponsored.is_none()));
}

#[test]
fn a_clone_has_no_sponsor_however_often_it_restarts() {
    let mut rig = led_by_the_first(3);
    // The harness starts with no lock, as a folder of an earlier release does.
    rig.replace(0, rig.backup(0).cloned());
    assert!(rig.registers(0, ALL));
    suspend_the_third(&mut rig);
    rig.replace(0, rig.backup(0).cloned());
    for _ in 0..2 {
        assert!(!rig.elects(1, SURVIVORS) && !rig.elects(0, SURVIVORS));
        rig.restart(0);
    }
    // The word says that the original has stopped.
    rig.vouch(SURVIVORS);
    assert!(rig.elects(1, SURVIVORS) && rig.registers(0, SURVIVORS));
    rig.restart(0);
    assert!(rig.registers(0, SURVIVORS));
}

/// Member 0 has been registered under a lock, and the third is suspended.
fn locked_beside_a_dead_member() -> GroupHarness {
    let mut rig = led_by_the_first(3);
    rig.replace(0, rig.backup(0).cloned());
    assert!(rig.registers(0, ALL));
    suspend_the_third(&mut rig);
    rig
}

#[test]
fn a_disk_that_the_last_release_stopped_gracefully_is_sponsored_and_its_clone_is_not() {
    let mut rig = locked_beside_a_dead_member();
    let stopped = rig.backup(0).with_its_lock_among_its_boots();
    rig.replace(0, stopped.clone().cloned());
    assert!(!rig.elects(1, SURVIVORS));
    rig.replace(0, stopped);
    assert!(rig.elects(1, SURVIVORS));
}

#[test]
fn a_clone_that_is_taken_at_any_step_of_an_upgrade_has_no_sponsor_afterwards() {
    for steps in 0.. {
        let mut rig = led_by_the_first(3);
        suspend_the_third(&mut rig);
        rig.replace(1, rig.backup(1).cloned());
        (0..steps).for_each(|_| rig.step(SURVIVORS));
        let (clone, state) = (rig.backup(1).cloned(), rig.replica_state(1));
        assert!(rig.registers(1, SURVIVORS));
        rig.replace(1, clone);
        assert!(!rig.registers(1, SURVIVORS), "a clone from step {steps} was sponsored");
        if state != Unregistered {
            break;
        }
    }
}

/// All three are back, so the group must take the clone for a machine that has rebooted.
#[test]
#[should_panic(expected = "committed another record")]
fn an_original_sponsors_nobody_once_the_third_has_returned_to_its_clone() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    let (old, original) = (rig.backup(1), rig.replace(0, rig.backup(0).cloned()));
    assert!(rig.elects(1, ALL) && rig.registers(0, ALL));
    rig.propose(1, "acked", ALL);
    rig.restore(1, old);
    rig.reroute(0, original);
    if survivors_go_on(&mut rig) {
        (0..10).for_each(|_| rig.propose(0, "forked", SURVIVORS));
    }
}

/// In the first story member 1 only restarts, and the survivors must go on. In the others it has
/// forgotten a record, which it committed with the third after a waiver, or with a clone of member 0.
#[test]
fn survivors_that_must_go_on_have_the_same_disks_as_two_that_have_missed_a_record() {
    let disks_after = |story: fn(&mut GroupHarness)| {
        let mut rig = led_by_the_first(3);
        suspend_the_third(&mut rig);
        story(&mut rig);
        (rig.backup(0), rig.backup(1), rig.replicas[0].group.status())
    };
    let restarted = disks_after(|rig| rig.restart(1));
    let vouched = disks_after(|rig| {
        rig.waive(&[1, 2], 0);
        commit_with_the_third_and_forget(rig);
    });
    let cloned = disks_after(|rig| {
        let (old, original) = (rig.backup(1), rig.replace(0, rig.backup(0)));
        assert!(rig.elects(1, SURVIVORS) && rig.registers(0, SURVIVORS));
        rig.propose(1, "acked", SURVIVORS);
        assert_eq!(rig.records(1), ["acked"]);
        rig.restore(1, old);
        rig.reroute(0, original);
    });
    for (first, second, status) in [vouched, cloned] {
        assert!(first.is_same_as(&restarted.0) && second.is_same_as(&restarted.1));
        assert_eq!(status, restarted.2);
    }
}

/// The leader has logged the registration of the third's empty successor, and member 1 has not acked it.
fn restart_as_a_successor_registers() -> GroupHarness {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.wipe(2);
    rig.loses = |it| (it.from, it.kind) == (1, Some(MsgAppendResponse));
    assert!(rig.reaches(ALL, |rig| rig.replicas[0].group.status().sponsored.is_none()));
    rig.restart(1);
    rig.loses = |_| false;
    rig
}

#[test]
fn a_survivor_restarts_while_a_successors_registration_is_in_flight() {
    assert!(restart_as_a_successor_registers().registers(2, ALL), "the group waits");
}

/// Some members restart, so many steps after the third has started from an empty or a superseded disk.
/// If it does not stand in yet, it gives way to its former disk, as a steward would have it.
fn goes_on_after_restarts(is_superseded: bool, is_suspended: bool, steps: usize, who: &[usize]) {
    let mut rig = led_by_the_first(3);
    let old = rig.backup(2);
    rig.restart(2);
    assert!(rig.registers(2, ALL));
    rig.propose(0, "acked", ALL);
    let former = rig.backup(2);
    if is_suspended {
        suspend_the_third(&mut rig);
    }
    rig.restore(2, if is_superseded { old } else { TestImage::default() });
    (0..steps).for_each(|_| rig.step(ALL));
    who.iter().for_each(|member| rig.restart(*member));
    rig.only_candidate = ALL.len();
    (0..200).for_each(|_| rig.step(ALL));
    let third = rig.replicas[2].group.status();
    if matches!(third.replica_state, Empty | Superseded) && !third.stands_in {
        rig.restore(2, former);
    }
    let story = format!("{is_superseded} {is_suspended} {steps} {who:?}");
    assert!(ALL.iter().all(|member| rig.registers(*member, ALL)), "{story}");
    assert_eq!(rig.records(2), ["acked"], "{story}");
}

#[test]
fn any_members_restart_at_any_step_of_a_successors_joining() {
    for who in [&[0][..], &[1], &[0, 1], &[0, 2], &[1, 2], ALL] {
        for steps in 0..40 {
            for is_suspended in [false, true] {
                goes_on_after_restarts(false, is_suspended, steps, who);
                goes_on_after_restarts(true, is_suspended, steps, who);
            }
        }
    }
}

#[test]
fn a_survivor_restarts_while_a_registered_successor_is_being_backfilled() {
    let mut rig = led_by_the_first(3);
    rig.wipe(2);
    rig.replicas[2].group.set_backfilled(false);
    assert!(rig.reaches(ALL, |rig| rig.replicas[2].group.has_registration()));
    rig.restart(0);
    assert!(rig.elects(1, ALL) && rig.registers(0, ALL));
    assert_eq!(rig.replica_state(2), Empty);
}

#[test]
fn one_that_stands_in_makes_no_quorum_of_two() {
    let mut rig = restart_as_a_successor_registers();
    assert!(rig.replicas[2].group.status().stands_in);
    rig.propose(0, "doubtful", &[0, 2]);
    assert!(rig.records(0).is_empty());
    rig.vouch(&[1, 2]);
    rig.waive(&[1, 2], 0);
    assert!(!rig.elects(1, &[1, 2]));
}

/// The first machine's disk has the suspension, and not the registration of the second that ended it.
#[test]
fn a_machine_that_stood_in_does_not_once_another_has_been_registered() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.wipe(2);
    assert!(rig.reaches(ALL, |rig| rig.replicas[2].group.status().stands_in));
    let first = rig.replace(2, TestImage::default().copied());
    assert!(rig.registers(2, ALL));
    commit_with_the_third_and_forget(&mut rig);
    rig.reroute(2, first);
    rig.only_candidate = ALL.len();
    assert!(!rig.registers(1, ALL));
    assert!(!rig.replicas[2].group.status().stands_in, "status must ask for a word");
}

#[test]
fn a_word_ends_the_wait_of_a_survivor_that_restarted_as_a_successor_registered() {
    let mut rig = restart_as_a_successor_registers();
    rig.reaches(ALL, |rig| !rig.leads(0));
    rig.vouch(ALL);
    assert!(rig.registers(1, ALL) && rig.registers(2, ALL));
}

#[test]
fn a_successor_is_not_registered_beside_a_survivor_that_has_only_just_stopped() {
    let mut rig = led_by_the_first(3);
    suspend_the_third(&mut rig);
    rig.propose(0, "acked", SURVIVORS);
    rig.wipe(2);
    assert!(rig.reaches(ALL, |rig| rig.replicas[2].group.leader().is_some()));
    (0..100).for_each(|_| rig.step(&[0, 2]));
    rig.restart(1);
    assert!(rig.registers(1, ALL) && rig.registers(2, ALL));
}
