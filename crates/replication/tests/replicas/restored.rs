//! A whole region of the merger's voters comes back from backups, whether or not its hosts know it.

use meridian_model::{Index, Instant, codec};
use meridian_protocol::ForkCheck::Vouched;
use meridian_protocol::ReplicaState::Registered;
use meridian_protocol::{AdminCommand, BootId, TailDigest, TapeOffer};
use raft::eraftpb::MessageType::MsgAppend;

use super::disk::TAPE;
use super::harness::{GroupHarness, MERGER, peer};
use super::old_disks::led_by_the_first;

const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7, 8];
const SECOND_AND_THIRD: &[usize] = &[3, 4, 5, 6, 7, 8];

/// The first two regions commit a record, and the second is then restored from before it.
fn with_a_forgotten_record() -> GroupHarness {
    let mut rig = led_by_the_first(MERGER);
    let backups = [3, 4, 5].map(|member| (member, rig.backup(member).copied()));
    rig.propose(0, "acked", &[0, 1, 2, 3, 4, 5]);
    assert_eq!(rig.records(0), ["acked"]);
    backups.into_iter().for_each(|(member, backup)| rig.restore(member, backup));
    rig
}

#[test]
fn a_restored_region_cannot_help_the_third_to_forget_a_record() {
    let mut rig = with_a_forgotten_record();
    assert!(!rig.elects(6, SECOND_AND_THIRD));

    (3..6).for_each(|member| rig.restart(member));
    assert!(!rig.elects(6, SECOND_AND_THIRD), "a restart has made it forget that it is old");
}

#[test]
fn the_other_two_regions_register_it_and_it_then_counts_as_before() {
    let mut rig = with_a_forgotten_record();
    assert!(rig.reaches(ALL, |rig| (3..6).all(|member| rig.replica_state(member) == Registered)));
    rig.propose(0, "", ALL);

    [4, 5, 7, 8].into_iter().for_each(|member| rig.restart(member));
    assert!(rig.elects(6, SECOND_AND_THIRD), "two copies would not count");
    assert_eq!(rig.records(6), ["acked"]);
}

#[test]
fn one_restored_disk_is_no_worse_than_any_restart() {
    let mut rig = led_by_the_first(MERGER);
    [4, 7, 8].into_iter().for_each(|member| rig.restart(member));
    rig.restore(3, rig.backup(3).copied());
    assert!(rig.elects(6, SECOND_AND_THIRD));
}

#[test]
fn regions_that_have_restarted_whole_need_the_third_or_an_operators_word() {
    let mut rig = led_by_the_first(MERGER);
    (3..9).for_each(|member| rig.restart(member));
    assert!(!rig.elects(6, SECOND_AND_THIRD));
    (6..9).for_each(|member| rig.admin(member, AdminCommand::Vouch));
    rig.admin(3, |_| AdminCommand::Vouch(BootId(3)));
    assert!(!rig.elects(6, SECOND_AND_THIRD), "that word was for its last boot");
    (3..6).for_each(|member| rig.admin(member, AdminCommand::Vouch));
    assert!(rig.elects(6, SECOND_AND_THIRD));
}

#[test]
fn snapshots_cannot_help_to_forget_a_record_though_one_of_the_three_is_empty() {
    let mut rig = led_by_the_first(MERGER);
    let snapshots = [3, 4, 5].map(|member| (member, rig.backup(member)));
    rig.propose(0, "acked", &[0, 1, 2, 3, 4, 5]);
    snapshots.into_iter().for_each(|(member, snapshot)| rig.restore(member, snapshot));
    assert!(!rig.elects(6, SECOND_AND_THIRD));
    rig.wipe(5);
    assert!(!rig.elects(6, SECOND_AND_THIRD));
}

#[test]
fn a_group_of_one_does_not_lead_from_a_copy_that_it_has_not_compared() {
    let mut rig = led_by_the_first(1);
    let backup = rig.backup(0).copied();
    rig.propose(0, "acked", &[0]);
    rig.restore(0, backup);
    assert!(!rig.elects(0, &[0]));
}

#[test]
fn a_copy_of_the_whole_cluster_goes_on_once_every_region_is_there() {
    let mut rig = led_by_the_first(MERGER);
    rig.propose(0, "acked", ALL);
    ALL.iter().for_each(|member| rig.restore(*member, rig.backup(*member).copied()));
    assert!(!rig.elects(6, SECOND_AND_THIRD));
    assert!(rig.elects(6, &[0, 1, 3, 4, 6, 7]));
    assert_eq!(rig.records(6), ["acked"]);
}

/// The first to come back hears from the last, which has yet to be stopped.
#[test]
fn a_word_does_not_outlive_the_replica_that_gave_it() {
    let mut rig = GroupHarness::mirrored(3);
    assert!(rig.elects(0, &[0, 1, 2]));
    let snapshots = [0, 1, 2].map(|member| (member, rig.backup(member)));
    rig.propose(0, "acked", &[0, 1]);
    let [last, second, first] = snapshots;
    rig.restore(first.0, first.1);
    rig.loses = |sent| sent.kind == Some(MsgAppend);
    let has_heard = |rig: &GroupHarness| rig.replicas[2].group.status().fork_check == Vouched;
    assert!(rig.reaches(&[0, 2], has_heard));

    [second, last].into_iter().for_each(|(member, snapshot)| rig.restore(member, snapshot));
    rig.loses = |_| false;
    assert!((0..3).all(|candidate| !rig.elects(candidate, &[0, 1, 2])));
}

/// It elects nobody, so Raft will never replace the record, and `status` must say to rebuild.
#[test]
fn a_snapshot_whose_uncommitted_record_is_not_the_one_that_was_copied_is_old() {
    let mut rig = GroupHarness::mirrored(3);
    assert!(rig.elects(0, &[0, 1, 2]));
    rig.propose(0, "deposed", &[0]);
    rig.restart(0);
    let group = &mut rig.replicas[0].group;
    let (boot, head) = (group.status().boot, group.last_index());
    group.on_tail_digest(
        peer(MERGER, 3),
        TailDigest { tape: TAPE, boot, head, fingerprint: Some(1) },
    );
    assert!(group.status().outrun);
}

#[test]
fn a_replica_with_no_leader_takes_only_a_matching_copy_as_proof_of_a_commit() {
    let mut rig = GroupHarness::mirrored(3);
    assert!(rig.elects(0, &[0, 1, 2]));
    rig.propose(0, "in doubt", &[0]);
    rig.restart(0);
    let group = &mut rig.replicas[0].group;
    group.compare_tails(Instant::ZERO, [].into_iter(), true, &mut Vec::new());
    let (boot, head, holder) = (group.status().boot, group.last_index(), peer(MERGER, 3));
    let digest = |record: &str| {
        let fingerprint = Some(codec::extend_hash(head.0, record.as_bytes()));
        TailDigest { tape: TAPE, boot, head, fingerprint }
    };
    group.on_offers(holder, &[TapeOffer { tape: TAPE, base: Index::ZERO, head }]);
    group.on_tail_digest(holder, digest("a lost tail"));
    assert_eq!(group.copied_while_leaderless(), Some(head.previous()));
    group.on_tail_digest(peer(MERGER, 4), digest("in doubt"));
    assert_eq!(group.copied_while_leaderless(), Some(head));
}
