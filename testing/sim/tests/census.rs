//! No role's messages or memory may grow with the cluster.

use std::sync::Mutex;
use std::time::Duration;

use cap::Cap;
use meridian_model::{Cluster, StoreKind};
use meridian_planner::{ExpectedLoad, PlanInput, RoleKind};
use meridian_sim::census::{Census, CensusConfig, CpuCosts, Topology, spread_over, thousand_nodes};
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

/// Memory is counted for the whole process, so only one census is taken at a time.
fn take(cluster: Cluster, load: ExpectedLoad, site: Topology) -> Census {
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock();
    let (costs, span) = (CpuCosts::default(), Duration::from_millis(200));
    let survey = CensusConfig { cluster, load, costs, site, span };
    let census = survey.take(|| ALLOCATOR.allocated());
    assert_eq!(census.failures, 0, "{census}");
    census
}

/// At 80 µs a message, a core carries 12,500 a second. A hub has four, and an express gateway two.
#[test]
fn a_thousand_nodes_at_peak_keep_within_what_small_machines_can_do() {
    // Every call of the peak, but with small writes, which take less time to simulate.
    let load = ExpectedLoad {
        attributes: ExpectedLoad::PEAK.writes(),
        attributes_per_write: 1.0,
        ..ExpectedLoad::PEAK
    };
    let census = take(thousand_nodes(), load, Topology::default());
    assert!(census.nodes >= 1_000);
    for (part, row) in &census.rows {
        let (messages, in_rounds, megabytes) = match part {
            RoleKind::Hub => (25_000.0, 25_000.0, 64),
            RoleKind::Express => (12_500.0, 1_500.0, 1),
            RoleKind::Stripe => (6_250.0, 6_250.0, 16),
            RoleKind::Store(StoreKind::Kv) => (3_000.0, 500.0, 16),
            RoleKind::Store(_) => (1_000.0, 250.0, 16),
            RoleKind::Gateway => (9_000.0, 1_500.0, 1),
        };
        assert!(row.messages <= messages && row.rounds <= in_rounds, "{part}\n{census}");
        assert!(row.peers <= 250 && row.memory <= megabytes << 20, "{part}\n{census}");
    }
    for (p99, floor) in Census::percentile(&census.transactions, 99).into_iter().zip([40, 40, 80]) {
        assert!(p99 <= Duration::from_millis(floor + 60), "{census}");
    }
}

/// A write waits for one beat of 20 ms, and not for one at each stage. No plain write touches what a
/// transaction reads, so a screen is asked only if some block has gone without its keys.
#[test]
fn on_eleven_nodes_a_region_writes_keep_the_beat_and_screens_are_not_asked() {
    let load = ExpectedLoad::PEAK.scaled(0.1);
    let cluster = spread_over(11, &PlanInput::new(load)).unwrap().cluster;
    let census = take(
        cluster,
        load,
        Topology { round_trip: Duration::from_micros(200), ..Topology::default() },
    );
    assert!(census.packets.values().sum::<f64>() <= 115_000.0, "{census}");
    assert!(census.packets.get("screens").is_none_or(|rate| *rate < 100.0), "{census}");
    for (p99, floor) in Census::percentile(&census.writes, 99).into_iter().zip([40, 40, 80]) {
        assert!(p99 <= Duration::from_millis(2 * floor + 45), "{census}");
    }
}
