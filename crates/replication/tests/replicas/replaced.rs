//! A machine is replaced, and goes on running. See `journal/replaced-machines.md`.

use meridian_protocol::ReplicaState::{Registered, Superseded};
use raft::eraftpb::MessageType::MsgAppendResponse;

use crate::disk::TestDiskImage;
use crate::harness::{GroupHarness, MERGER, TestReplica};
use crate::old_disks::led_by_the_first;

const ALL: &[usize] = &[0, 1, 2];

/// Returns the old machine, once these members have registered the new one.
fn replace(
    bench: &mut GroupHarness,
    member: usize,
    image: TestDiskImage,
    among: &[usize],
) -> TestReplica {
    let old = bench.replace(member, image);
    assert!(bench.reaches(among, |bench| bench.replica_state(member) == Registered));
    old
}

#[test]
fn a_replaced_machine_has_no_vote() {
    let mut bench = led_by_the_first(3);
    let spare = GroupHarness::bootstrapped(3).replicas.remove(2);
    let old = std::mem::replace(&mut bench.replicas[2], spare);
    bench.wipe(2);
    assert!(bench.reaches(ALL, |bench| bench.replica_state(2) == Registered));
    bench.propose(0, "acked", &[0, 2]);
    assert_eq!(bench.records(0), ["acked"]);

    // Member 1 has seen the new machine registered, but now its address leads to the old one.
    bench.replicas[2] = old;
    assert!(!bench.elects(1, &[1, 2]));
}

#[test]
fn nor_has_one_whose_disk_was_cloned_for_its_successor() {
    let mut bench = led_by_the_first(3);
    let clone = bench.backup(2);
    let old = replace(&mut bench, 2, clone, ALL);
    bench.propose(0, "acked", &[0, 2]);

    bench.reroute(2, old);
    assert!(!bench.elects(1, &[1, 2]));
    assert!(!bench.elects(2, &[1, 2]));
}

#[test]
fn a_member_remembers_the_replacement_through_a_trim_a_snapshot_and_a_restart() {
    let mut bench = led_by_the_first(3);
    let old = replace(&mut bench, 2, TestDiskImage::default(), ALL);
    bench.propose(0, "trimmed", ALL);
    let leader = &mut bench.replicas[0];
    let head = leader.group.committed().head();
    leader.group.checkpoint(head, "state".into(), &mut leader.disk.queue);
    leader.group.trim(head, &mut leader.disk.queue);
    for fault in [GroupHarness::wipe, GroupHarness::restart] {
        fault(&mut bench, 1);
        assert!(bench.reaches(ALL, |bench| bench.replica_state(1) == Registered));
    }
    bench.propose(0, "acked", &[0, 2]);

    bench.reroute(2, old);
    assert!(!bench.elects(1, &[1, 2]));
}

#[test]
fn a_member_whose_old_disk_has_forgotten_the_replacement_is_not_fooled() {
    let mut bench = led_by_the_first(3);
    let before = bench.backup(1);
    let old = replace(&mut bench, 2, TestDiskImage::default(), ALL);
    assert!(bench.elects(1, &[1, 2]));
    bench.propose(1, "acked", &[1, 2]);

    bench.restore(1, before);
    bench.reroute(2, old);
    assert!(bench.reaches(&[0], |bench| !bench.leads(0)));
    assert!(ALL.iter().all(|candidate| !bench.elects(*candidate, ALL)));
}

#[test]
fn the_successor_has_no_say_until_a_quorum_of_the_others_has_heard_of_it() {
    let mut bench = led_by_the_first(3);
    let old = bench.replace(2, TestDiskImage::default());
    bench.propose(0, "", &[0, 2]);

    // The old machine takes its successor's registration, which member 1 has not seen.
    let new = bench.reroute(2, old);
    bench.propose(0, "", &[0, 2]);
    bench.reroute(2, new);
    assert!(!bench.reaches(&[0, 2], |bench| bench.replica_state(2) == Registered));
}

#[test]
fn a_replaced_machines_acknowledgements_commit_nothing() {
    let mut bench = led_by_the_first(3);
    let old = replace(&mut bench, 2, TestDiskImage::default(), ALL);
    bench.reroute(2, old);
    bench.propose(0, "doubtful", &[0, 2]);
    assert!(!bench.reaches(&[0, 2], |bench| !bench.records(0).is_empty()));
}

#[test]
fn a_replaced_leader_neither_commits_nor_is_elected_again() {
    let mut bench = led_by_the_first(3);
    assert!(bench.elects(1, &[1, 2]));
    let old = replace(&mut bench, 0, TestDiskImage::default(), ALL);
    bench.propose(1, "acked", &[0, 1]);

    bench.reroute(0, old);
    bench.propose(0, "stale", &[0, 2]);
    assert!(!bench.reaches(&[0, 2], |bench| !bench.records(0).is_empty()));
    assert!(!bench.elects(0, &[0, 2]) && !bench.elects(2, &[0, 2]));
}

#[test]
fn three_machines_replaced_in_turn_do_not_make_a_second_group() {
    let mut bench = led_by_the_first(3);
    let mut old = Vec::new();
    for (member, leader) in [(2, 0), (1, 0), (0, 1)] {
        assert!(bench.elects(leader, if leader == 0 { ALL } else { &[1, 2] }));
        old.push((member, replace(&mut bench, member, TestDiskImage::default(), ALL)));
    }
    bench.propose(1, "acked", ALL);

    old.into_iter().for_each(|(member, machine)| drop(bench.reroute(member, machine)));
    bench.propose(0, "stale", ALL);
    assert!(!bench.reaches(ALL, |bench| !bench.records(0).is_empty()));
    assert!(ALL.iter().all(|candidate| !bench.elects(*candidate, ALL)));
}

#[test]
fn a_replaced_voter_of_nine_has_no_vote_though_its_own_region_never_heard() {
    let mut bench = led_by_the_first(MERGER);
    let old = replace(&mut bench, 3, TestDiskImage::default(), &[0, 1, 3, 6, 7]);
    bench.propose(0, "acked", &[0, 1, 3, 4]);
    assert_eq!(bench.records(0), ["acked"]);

    bench.reroute(3, old);
    assert!([3, 5, 6, 8].iter().all(|candidate| !bench.elects(*candidate, &[3, 5, 6, 8])));
}

/// Voters outside the leader's region count each other's sync notices, and do not wait for the
/// leader.
#[test]
fn what_a_replaced_voter_holds_convinces_no_neighbour_of_a_commit() {
    let mut bench = led_by_the_first(MERGER);
    let old = replace(&mut bench, 3, TestDiskImage::default(), &[0, 1, 3, 4, 6, 7]);
    bench.reroute(3, old);
    bench.sync_notices.clear();

    bench.propose(0, "doubtful", &[0, 1, 3, 4]);
    [0, 3].into_iter().for_each(|holder| bench.replay_sync_notices(holder, 4));
    assert!(bench.records(4).is_empty());
}

#[test]
fn the_successor_keeps_its_place_however_long_the_old_machine_is_heard_instead() {
    let mut bench = led_by_the_first(3);
    let old = replace(&mut bench, 2, TestDiskImage::default(), ALL);
    bench.propose(0, "acked", &[0, 2]);

    let new = bench.reroute(2, old);
    assert!(bench.reaches(ALL, |bench| bench.replica_state(2) == Superseded));
    bench.reaches(ALL, |bench| bench.replica_state(2) == Registered);

    // The old machine dies just as a fellow restarts.
    bench.reroute(2, new);
    bench.restart(1);
    assert!(bench.elects(0, ALL));
    bench.propose(0, "later", ALL);
    assert!(bench.reaches(ALL, |bench| bench.records(2) == ["acked", "later"]));
}

#[test]
fn a_superseded_process_has_a_say_again_once_it_is_restarted() {
    let mut bench = led_by_the_first(3);
    let old = replace(&mut bench, 2, TestDiskImage::default(), ALL);
    bench.propose(0, "acked", &[0, 2]);

    let new = bench.reroute(2, old);
    bench.restart(2);
    assert!(bench.reaches(ALL, |bench| bench.replica_state(2) == Registered));
    bench.propose(0, "later", &[0, 2]);
    assert_eq!(bench.records(0), ["acked", "later"]);

    bench.reroute(2, new);
    assert!(!bench.elects(1, &[1, 2]));
}

#[test]
fn a_leader_that_hears_them_both_goes_on_with_the_successor() {
    let mut bench = led_by_the_first(3);
    let mut other = replace(&mut bench, 2, TestDiskImage::default(), ALL);
    for _ in 0..20 {
        for _machine in ["successor", "old"] {
            (0..15).for_each(|_| bench.step(ALL));
            other = bench.reroute(2, other);
        }
        assert_eq!(bench.replica_state(2), Registered);
    }
    bench.propose(0, "acked", &[0, 2]);
    assert!(bench.reaches(&[0, 2], |bench| bench.records(0) == ["acked"]));
}

#[test]
fn a_late_acknowledgement_from_a_dead_boot_retires_nobody() {
    let mut bench = led_by_the_first(3);
    bench.restart(2);
    bench.sent.clear();
    bench.loses = |letter| letter.from == 2 && letter.kind == Some(MsgAppendResponse);
    bench.propose(0, "", ALL);
    let late = std::mem::take(&mut bench.sent);
    bench.loses = |_| false;
    bench.restart(2);
    assert!(bench.reaches(ALL, |bench| bench.replica_state(2) == Registered));

    bench.sent = late;
    bench.replay(2, 0, MsgAppendResponse);
    bench.propose(0, "acked", &[0, 2]);
    assert!(bench.reaches(&[0, 2], |bench| bench.records(0) == ["acked"]));
}
