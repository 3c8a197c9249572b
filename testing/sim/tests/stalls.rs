//! Among 33 machines that all stall at random, a cold transaction waits for few of them.

use std::thread;
use std::time::Duration;

use meridian_protocol::planted::{Bug, plant};
use meridian_sim::{RegionLatencies, stalls};

/// Each region's round trip to the nearest other.
const FLOORS: [Duration; 3] = [ms(40), ms(40), ms(80)];
/// At the 99th percentile: the most that a read may wait, and a transaction beyond its floor.
const READ: Duration = ms(15);
const TRANSACTION: Duration = ms(45);

const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// Of the reads and of the transactions beyond their floors, over every region of four runs.
fn p99s(bug: Option<Bug>) -> (Duration, Duration) {
    let run = move |seed| {
        plant(bug);
        stalls(seed).unwrap()
    };
    let (mut all_reads, mut beyond_floors) = (Vec::new(), Vec::new());
    let runs = thread::scope(|scope| {
        [0, 1, 2, 3].map(|seed| scope.spawn(move || run(seed))).map(|run| run.join().unwrap())
    });
    for regions in runs {
        for (RegionLatencies { reads, transactions }, floor) in regions.into_iter().zip(FLOORS) {
            all_reads.extend(reads);
            beyond_floors.extend(transactions.into_iter().map(|wait| wait.saturating_sub(floor)));
        }
    }
    let p99 = |mut latencies: Vec<Duration>| {
        latencies.sort_unstable();
        latencies[latencies.len() * 99 / 100]
    };
    let p99s = (p99(all_reads), p99(beyond_floors));
    println!("{bug:?}: {p99s:?}");
    p99s
}

#[test]
fn reads_and_verdicts_route_around_the_stalls() {
    let (read, transaction) = p99s(None);
    assert!(read <= READ && transaction <= TRANSACTION);
}

#[test]
fn reads_would_be_late_if_they_were_not_hedged() {
    assert!(p99s(Some(Bug::NeverHedge)).0 > READ);
}

#[test]
fn verdicts_would_be_late_if_batches_were_not_held_back() {
    assert!(p99s(Some(Bug::NeverHoldBack)).1 > TRANSACTION);
}
