//! A whole region of the merger's voters comes back from backups, and its hosts know it.

use meridian_protocol::ReplicaState::Registered;

use crate::harness::{GroupHarness, MERGER};
use crate::old_disks::led_by_the_first;

const ALL: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7, 8];
const SECOND_AND_THIRD: &[usize] = &[3, 4, 5, 6, 7, 8];

/// The first two regions commit a record, and the second is then restored from before it.
fn with_a_forgotten_record() -> GroupHarness {
    let mut bench = led_by_the_first(MERGER);
    let backups = [3, 4, 5].map(|member| (member, bench.backup(member).copied()));
    bench.propose(0, "acked", &[0, 1, 2, 3, 4, 5]);
    assert_eq!(bench.records(0), ["acked"]);
    backups.into_iter().for_each(|(member, backup)| bench.restore(member, backup));
    bench
}

#[test]
fn a_restored_region_cannot_help_the_third_to_forget_a_record() {
    let mut bench = with_a_forgotten_record();
    assert!(!bench.elects(6, SECOND_AND_THIRD));

    (3..6).for_each(|member| bench.restart(member));
    assert!(!bench.elects(6, SECOND_AND_THIRD), "a restart has made it forget that it is old");
}

#[test]
fn the_other_two_regions_register_for_it_and_it_then_counts_as_before() {
    let mut bench = with_a_forgotten_record();
    assert!(
        bench.reaches(ALL, |bench| (3..6).all(|member| bench.replica_state(member) == Registered))
    );
    bench.propose(0, "", ALL);

    (3..9).for_each(|member| bench.restart(member));
    assert!(bench.elects(6, SECOND_AND_THIRD));
    assert_eq!(bench.records(6), ["acked"]);
}

#[test]
fn one_restored_disk_is_no_worse_than_any_restart() {
    let mut bench = led_by_the_first(MERGER);
    (3..9).for_each(|member| bench.restart(member));
    bench.restore(3, bench.backup(3).copied());
    assert!(bench.elects(6, SECOND_AND_THIRD));
}

#[test]
fn a_copy_of_the_whole_cluster_goes_on_once_every_region_is_there() {
    let mut bench = led_by_the_first(MERGER);
    bench.propose(0, "acked", ALL);
    ALL.iter().for_each(|member| bench.restore(*member, bench.backup(*member).copied()));
    assert!(!bench.elects(6, SECOND_AND_THIRD));
    assert!(bench.elects(6, &[0, 1, 3, 4, 6, 7]));
    assert_eq!(bench.records(6), ["acked"]);
}
