//! A whole region of the merger's voters comes back from backups, and its hosts know it.

use meridian_protocol::ReplicaState::Registered;

use crate::harness::{GroupHarness, MERGER};
use crate::old_disks::led_by_the_first;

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

    (3..9).for_each(|member| rig.restart(member));
    assert!(rig.elects(6, SECOND_AND_THIRD));
    assert_eq!(rig.records(6), ["acked"]);
}

#[test]
fn one_restored_disk_is_no_worse_than_any_restart() {
    let mut rig = led_by_the_first(MERGER);
    (3..9).for_each(|member| rig.restart(member));
    rig.restore(3, rig.backup(3).copied());
    assert!(rig.elects(6, SECOND_AND_THIRD));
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
