//! Chains hold on machines that stall, with callers who think and a hot set that moves.

use std::cell::Cell;
use std::rc::Rc;
use std::thread;

use super::noisy_fleet::Noise;
use super::*;
use crate::contention::{self, Contention, ContentionResult, RetryPolicy};
use crate::world::Prices;

/// `testing/workloads/hot.toml`, on machines that lose about a seventh of their time. A link then takes
/// far longer than the 5 ms between the busiest container's callers, so unless they rehearse, not all of them
/// can commit. Returns each region's commits on the busiest containers.
fn assert_commits(seed: u64, rehearses: bool, least_percent: u64) -> [u64; 3] {
    let storm = Contention {
        per_s: 1_870.0,
        containers: 10_000,
        length: Duration::from_secs(6),
        retry_policy: RetryPolicy::Pipelined { vanishing_percent: 0, rehearses },
        think: Duration::from_millis(5),
        gateways_per_region: 8,
        moves_every: Duration::from_secs(3),
        reports: 0,
        fault: None,
    };
    let busiest = Rc::new(Cell::new([0; 3]));
    let found = busiest.clone();
    tell(seed, SimPlan::eleven_per_region(), async move |sim| {
        let noise = Noise::start_milder(sim, Prices::default(), 0.3, 0);
        let result = contention::run(sim, storm).await;
        noise.stop();
        println!("{result:?}");
        assert!(100 * result.committed() >= least_percent * result.offered, "{result:?}");
        assert!(10 * result.attempts <= 14 * result.committed(), "{result:?}");
        found.set(result.busiest_commits);
    });
    busiest.get()
}

// Known issue: two-aims-hold-only-on-average.
#[test]
#[should_panic(expected = "unfair shares")]
fn chains_on_stalling_machines_commit_most_of_a_storm_and_share_it_among_the_regions() {
    assert_commits_are_shared(false, 80, 0.28);
}

/// Most of those that fail do so while a container is turning hot, when the nearest regions win the races.
#[test]
fn nine_tenths_commit_if_callers_rehearse() {
    assert_commits_are_shared(true, 90, 0.25);
}

fn assert_commits_are_shared(rehearses: bool, least_percent: u64, least_share: f64) {
    let runs = thread::scope(|scope| {
        [1, 2, 3]
            .map(|seed| scope.spawn(move || assert_commits(seed, rehearses, least_percent)))
            .map(|it| it.join().unwrap())
    });
    let shares = runs.map(ContentionResult::shares);
    assert!(shares.iter().flatten().all(|share| *share >= 0.24), "more than chance explains");
    assert!(
        shares.iter().flatten().all(|share| *share >= least_share),
        "unfair shares: {shares:?}"
    );
}

/// The `unknown` answers in a storm on three containers, with no fault. Regions are 200 ms apart, and a
/// caller has a second.
fn unknown_answers(rehearses: bool) -> u64 {
    let mut plan = SimPlan::demo();
    plan.round_trips.1.fill(Duration::from_millis(200));
    let storm = Contention {
        per_s: 150.0,
        containers: 3,
        length: Duration::from_secs(5),
        retry_policy: RetryPolicy::Pipelined { vanishing_percent: 0, rehearses },
        think: Duration::from_millis(5),
        gateways_per_region: 3,
        moves_every: Duration::MAX,
        reports: 0,
        fault: None,
    };
    let unknown = Rc::new(Cell::new(0));
    let found = unknown.clone();
    tell(1, plan, async move |sim| {
        contention::run(sim, storm).await;
        found.set(sim.world().coverage.get("error: unknown"));
    });
    unknown.get()
}

/// Without a rehearsal, a caller for whom the chain has no room is refused.
// Known issue: overload-wastes-calls.
#[test]
#[should_panic(expected = "links that were held ended as unknown")]
fn rehearsing_leaves_few_more_outcomes_unknown_on_a_slow_cluster() {
    let [without, with] = [false, true].map(unknown_answers);
    assert!(
        with <= 50 + 2 * without,
        "links that were held ended as unknown: {with}, against {without}"
    );
}
