//! A follower returns far behind, to a leader that is short of time.

use std::time::Duration;

use meridian_model::{Instant, Peer};
use meridian_protocol::PeerPing;
use meridian_replication::{CatchUpPace, FitnessInputs, LinkMonitor};

use super::harness::{ALL, GroupHarness, peer};

const RECORD_BYTES: usize = 16 << 10;

/// The third replica lacks this many records.
fn with_a_follower_behind(records: usize) -> GroupHarness {
    let mut rig = GroupHarness::led_by_the_first(3);
    rig.only_candidate = usize::MAX;
    for _ in 0..records {
        rig.replicas[0].group.propose(vec![0; RECORD_BYTES]);
        rig.step(&[0, 1]);
    }
    rig
}

/// The bytes that the third replica is sent in one step.
fn step_and_count(rig: &mut GroupHarness) -> usize {
    rig.sent.clear();
    rig.step(ALL);
    rig.sent.iter().filter(|sent| sent.to == 2).map(|sent| sent.raft.body.len()).sum()
}

#[test]
fn it_is_sent_each_record_once_and_a_portion_at_a_time() {
    let mut rig = with_a_follower_behind(600);
    let steps = Vec::from_iter((0..100).map(|_| step_and_count(&mut rig)));
    assert_eq!(rig.records(2).len(), 600);
    let most = *steps.iter().max().unwrap();
    assert!(most < CatchUpPace::PORTION_BYTES + 2 * RECORD_BYTES, "{most}");
    assert!(steps.iter().sum::<usize>() < 610 * RECORD_BYTES);
}

#[test]
fn one_that_acks_nothing_is_sent_one_window_however_long_it_takes() {
    let mut rig = with_a_follower_behind(600);
    rig.replicas[2].sync_time = Duration::from_secs(60);
    let sent: usize = (0..1_000).map(|_| step_and_count(&mut rig)).sum();
    assert!((3 << 20..5 << 20).contains(&sent), "{sent}");
}

/// Whether the first replica still leads after nine seconds, in which each of its round trips has
/// gradually grown by this much.
fn keeps_leading(rig: &mut GroupHarness, growth_ms: u64) -> bool {
    let peers: Vec<Peer> = ALL.iter().map(|member| peer(3, *member)).collect();
    let mut links =
        Vec::from_iter(peers.iter().map(|me| LinkMonitor::new(*me, peers.iter().copied())));
    let mut pings = Vec::<(u64, usize, usize, PeerPing)>::new();
    for millis in (10..9_000).step_by(10) {
        let now = Instant::ZERO + Duration::from_millis(millis);
        for (_, from, to, ping) in pings.extract_if(.., |(due, ..)| *due <= millis) {
            links[to].on_ping(now, peers[from], &ping);
        }
        let queue = (millis.saturating_sub(1_000) / 4).min(growth_ms / 2);
        for from in (0..3).filter(|_| millis % 100 == 0) {
            for (to, ping) in links[from].heartbeat(now) {
                let to = peers.iter().position(|peer| *peer == to).unwrap();
                pings.push((millis + if from * to == 0 { queue } else { 0 }, from, to, ping));
            }
            if millis > 500 {
                rig.replicas[from].group.update_fitness(&links[from], FitnessInputs::default());
            }
        }
        rig.step(ALL);
    }
    rig.leads(0)
}

#[test]
fn a_leader_stays_though_pings_queue_for_its_thread() {
    assert!(keeps_leading(&mut GroupHarness::led_by_the_first(3), 600));
}

#[test]
fn it_goes_if_they_take_longer_than_a_thread_could_explain() {
    assert!(!keeps_leading(&mut GroupHarness::led_by_the_first(3), 1_400));
}

#[test]
fn a_leader_that_stalls_hands_over_only_once_the_follower_has_caught_up() {
    let mut rig = with_a_follower_behind(300);
    rig.replicas[0].stalls = true;
    rig.replicas[2].sync_time = Duration::from_secs(60);
    assert!(!rig.reaches(ALL, |rig| !rig.leads(0)));
    rig.replicas[2].sync_time = Duration::ZERO;
    assert!(rig.reaches(ALL, |rig| !rig.leads(0)));
}
