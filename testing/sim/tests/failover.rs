//! The loss of any one machine costs a cold transaction under half a second, with the demo's distances.

use std::time::Duration;

use meridian_sim::{FailedMachine, FailoverResult, Outage, OutageKind, failover};

/// Of each machine in turn. A seed fixes who leads, so each leader is among them.
fn results(seeds: u64, kind: OutageKind, is_busy: bool) -> Vec<(u64, Outage, FailoverResult)> {
    let run = |seed, machine| {
        let outage = Outage { machine: FailedMachine::Lane(machine), kind, is_busy };
        (seed, outage, failover(seed, outage).unwrap())
    };
    (0..seeds).flat_map(|seed| (0..9).map(move |machine| run(seed, machine))).collect()
}

fn costs_under_half_a_second(kind: OutageKind) {
    let all = results(3, kind, true);
    let worst = all.iter().max_by_key(|(.., result)| result.longest_latency).unwrap();
    println!("{worst:?}");
    assert!(worst.2.longest_latency <= Duration::from_millis(500), "{worst:?}");
    assert!(all.iter().any(|(.., result)| result.elections >= 2), "none led two groups");
}

#[test]
fn a_machine_that_is_killed() {
    costs_under_half_a_second(OutageKind::Kill);
}

#[test]
fn a_machine_that_is_paused() {
    costs_under_half_a_second(OutageKind::Pause(Duration::from_millis(1_500)));
}

/// A worker may be the one through which its region receives a stripe's batches from the others.
fn longest_latency_for_a_worker(kind: OutageKind) -> Duration {
    let wait = |nth| {
        let outage = Outage { machine: FailedMachine::Worker(nth), kind, is_busy: true };
        failover(nth as u64, outage).unwrap().longest_latency
    };
    let latencies = [4, 10, 16, 18, 20].map(wait);
    println!("{kind:?}: {latencies:?}");
    latencies.into_iter().max().unwrap()
}

#[test]
fn a_worker_that_is_paused() {
    let kind = OutageKind::Pause(Duration::from_millis(1_500));
    assert!(longest_latency_for_a_worker(kind) <= Duration::from_millis(500));
}

/// The furthest region waits about 100 ms when all is well.
#[test]
fn a_worker_that_hands_over_holds_up_no_transaction() {
    assert!(longest_latency_for_a_worker(OutageKind::Resign) <= Duration::from_millis(120));
}

#[test]
fn a_freeze_of_a_tenth_of_a_second_deposes_nobody() {
    for is_busy in [false, true] {
        for (seed, outage, result) in
            results(1, OutageKind::Pause(Duration::from_millis(100)), is_busy)
        {
            assert_eq!(result.elections, 0, "{seed}, {outage:?}");
        }
    }
}

#[test]
fn a_process_whose_connections_close_is_replaced_without_a_timeout() {
    let all = results(3, OutageKind::Exit, true);
    let worst = all.iter().max_by_key(|(.., result)| result.longest_latency).unwrap();
    println!("{worst:?}");
    assert!(worst.2.longest_latency <= Duration::from_millis(250), "{worst:?}");
}
