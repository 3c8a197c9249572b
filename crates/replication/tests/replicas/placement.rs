//! Nine voters ping each other over a triangle, and must agree on where to lead from.

use std::time::Duration;

use meridian_model::{Instant, Lane, Peer};
use meridian_protocol::{AdminCommand, PeerPing};
use meridian_replication::{FitnessInputs, LinkMonitor};
use raft::eraftpb::MessageType::{MsgAppend, MsgTimeoutNow};

use super::harness::{GroupHarness, MERGER, peer};

/// The region that leads after three seconds, and how often leadership moved. A link of `None` is
/// broken. Only the pings are delayed.
fn settle(first_region: usize, round_trips_ms: [Option<u64>; 3]) -> (usize, u64) {
    let (mut rig, all) = (GroupHarness::bootstrapped(MERGER), Vec::from_iter(0..MERGER));
    assert!(rig.elects(3 * first_region, &all));
    let first_term = rig.replicas[0].group.term();
    let voters: Vec<Peer> = all.iter().map(|at| peer(MERGER, *at)).collect();
    let mut links: Vec<LinkMonitor> =
        voters.iter().map(|me| LinkMonitor::new(*me, voters.iter().copied())).collect();
    let mut in_flight: Vec<(u64, usize, usize, PeerPing)> = Vec::new();
    for millisecond in 1..3_000 {
        let now = Instant::ZERO + Duration::from_millis(millisecond);
        for (_, from, to, ping) in in_flight.extract_if(.., |(due, ..)| *due <= millisecond) {
            links[to].on_ping(now, voters[from], &ping);
        }
        for from in all.iter().copied().filter(|_| millisecond % 100 == 0) {
            let pings = links[from].heartbeat(now);
            // Until the first pings are back, nothing is known either way.
            if millisecond > 500 {
                rig.replicas[from].group.update_fitness(&links[from], FitnessInputs::default());
            }
            for (to, ping) in pings {
                let to = voters.iter().position(|voter| *voter == to).unwrap();
                let (here, there) = (from / 3, to / 3);
                let trip = if here == there { Some(2) } else { round_trips_ms[here + there - 1] };
                let jitter = (millisecond / 100 * (here as u64 + 2)) % 7;
                in_flight
                    .extend(trip.map(|trip| (millisecond + trip / 2 + jitter, from, to, ping)));
            }
        }
        if millisecond % 10 == 0 {
            rig.step(&all);
        }
    }
    let leader = all.iter().find(|at| rig.leads(**at)).unwrap();
    (leader / 3, rig.replicas[*leader].group.term() - first_term)
}

#[test]
fn leadership_goes_straight_to_the_region_that_puts_all_three_at_their_floor() {
    for start in 0..3 {
        let expected = |best| (best, u64::from(start != best));
        assert_eq!(settle(start, [Some(40), Some(120), Some(80)]), expected(1));
        assert_eq!(settle(start, [Some(100), Some(70), Some(30)]), expected(2));
    }
}

#[test]
fn jitter_does_not_move_leadership_round_an_equilateral_triangle() {
    for start in 0..3 {
        assert_eq!(settle(start, [Some(60); 3]), (start, 0));
    }
}

#[test]
fn with_a_broken_link_leadership_goes_to_the_region_that_reaches_both_others() {
    assert_eq!(settle(1, [Some(40), Some(120), None]), (0, 1));
}

/// What the central region says of its fitness was sent before its links filled.
#[test]
fn a_leader_does_not_stop_for_a_successor_behind_a_congested_link() {
    let (mut rig, all) = (GroupHarness::bootstrapped(MERGER), Vec::from_iter(0..MERGER));
    let with_queue_of = |queue_ms: u64| {
        move |from: usize, to: usize| match (from / 3, to / 3) {
            (here, there) if here == there => Some(1),
            (1, _) | (_, 1) => Some(20 + queue_ms),
            _ => Some(60),
        }
    };
    rig.measure_links(with_queue_of(0));
    rig.measure_links_of(&[0, 1, 2, 6, 7, 8], with_queue_of(1_000));
    assert!(rig.elects(0, &all));
    assert!(!rig.reaches(&all, |rig| !rig.replicas[0].group.has_room(100)));

    rig.measure_links(with_queue_of(0));
    assert!(rig.reaches(&all, |rig| (3..6).any(|central| rig.leads(central))));
}

/// Its records are held up until the invitations have stopped. It then accepts the next one, or none.
#[test]
fn a_successor_that_catches_up_too_late_is_invited_once_more() {
    for accepts in [true, false] {
        let (mut rig, all) = (GroupHarness::bootstrapped(MERGER), Vec::from_iter(0..MERGER));
        // Before the election: a leader whose links slow down in its term steps down as stalled.
        rig.measure_links(|_, _| Some(300));
        assert!(rig.elects(0, &all));
        rig.loses = |sent| sent.kind == Some(MsgAppend);
        rig.replicas[0].group.set_low_on_disk(true);
        let has_room = |rig: &GroupHarness| rig.replicas[0].group.has_room(100);
        rig.propose(0, "a", &all);
        assert!(rig.reaches(&all, |rig| !has_room(rig)));
        (0..50).for_each(|_| rig.step(&all));
        rig.loses = if accepts { |_| false } else { |sent| sent.kind == Some(MsgTimeoutNow) };
        assert!(rig.reaches(&all, |rig| has_room(rig) || !rig.leads(0)), "it asks for ever");
        assert_eq!(!rig.leads(0), accepts);
    }
}

#[test]
fn a_leader_hands_over_to_the_replica_that_is_named_and_to_no_other() {
    let (mut rig, all) = (GroupHarness::led_by_the_first(3), [0, 1, 2]);
    rig.measure_links(|_, _| Some(1));
    for (leader, successor) in [(0, 2), (2, 1), (1, 2), (2, 0), (0, 1), (1, 0)] {
        rig.propose(leader, "a", &all);
        rig.admin(leader, |_| AdminCommand::HandOverTo(Lane(successor as u8)));
        assert!(rig.reaches(&all, |rig| rig.leads(successor)), "{leader} to {successor}");
    }
    rig.replicas[2].group.set_low_on_disk(true);
    rig.propose(0, "b", &all);
    (0..50).for_each(|_| rig.step(&all));
    rig.admin(0, |_| AdminCommand::HandOverTo(Lane(2)));
    assert!(!rig.reaches(&all, |rig| !rig.leads(0)), "the named replica cannot write");
}
