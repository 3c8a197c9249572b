//! A leader that goes says why, and says it once.

use meridian_protocol::{AdminCommand, DepartureReason};

use super::harness::{ALL, GroupHarness, peer};

#[test]
fn a_leader_that_hears_nobody_has_lost_its_quorum() {
    let mut rig = GroupHarness::led_by_the_first(3);
    let term = rig.replicas[0].group.term();
    assert!(rig.reaches(&[0], |rig| !rig.leads(0)));
    assert!(rig.elects(1, ALL));
    let [departure] = rig.departures[..] else { panic!("{:?}", rig.departures) };
    assert_eq!((departure.reason, departure.term), (DepartureReason::LostQuorum, term));
}

#[test]
fn a_leader_that_was_replaced_in_a_pause_names_the_member_with_the_higher_term() {
    let mut rig = GroupHarness::led_by_the_first(3);
    assert!(rig.elects(1, &[1, 2]));
    rig.propose(1, "later", &[0, 1]);
    let [departure] = rig.departures[..] else { panic!("{:?}", rig.departures) };
    assert_eq!((departure.reason, departure.peer), (DepartureReason::HigherTerm, Some(peer(3, 1))));
}

#[test]
fn a_leader_that_is_told_to_hand_over_names_its_successor() {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.propose(0, "shared", ALL);
    rig.admin(0, |_| AdminCommand::StepDown);
    assert!(rig.reaches(ALL, |rig| !rig.leads(0) && rig.replicas[0].group.leader().is_some()));
    let [departure] = rig.departures[..] else { panic!("{:?}", rig.departures) };
    let successor = rig.replicas[0].group.leader();
    assert_eq!((departure.reason, departure.peer), (DepartureReason::Asked, successor));
}
