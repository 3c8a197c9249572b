//! No role's messages or memory may grow with the cluster.

use std::sync::Mutex;
use std::time::Duration;

use cap::Cap;
use meridian_model::cluster::{ClusterFile, RoleName::Gateway};
use meridian_model::{Attributes, Cluster, ClusterId, StoreKind};
use meridian_planner::{ExpectedLoad, MachineSize, PlanInput, RoleKind, plan_for_size};
use meridian_sim::census::{self, Census, eleven_per_region, thousand_nodes};
use mimalloc::MiMalloc;

#[global_allocator]
static ALLOCATOR: Cap<MiMalloc> = Cap::new(MiMalloc, usize::MAX);

/// Memory is counted for the whole process, so only one census is taken at a time.
fn take(cluster: Cluster, load: ExpectedLoad, local_round_trip_us: u64) -> Census {
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock();
    let round_trip = Duration::from_micros(local_round_trip_us);
    let census = census::take(cluster, load, round_trip, || ALLOCATOR.allocated());
    println!("{census:#.1?}");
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
    let cluster = thousand_nodes();
    assert!(cluster.nodes().len() >= 1_000);
    let census = take(cluster, load, 2_500);
    for (kind, row) in &census.rows {
        let (messages, batched, megabytes) = match kind {
            RoleKind::Hub => (25_000.0, 25_000.0, 64),
            RoleKind::Express => (12_500.0, 1_500.0, 1),
            RoleKind::Stripe => (6_250.0, 6_250.0, 16),
            RoleKind::Store(StoreKind::Kv) => (3_000.0, 500.0, 16),
            RoleKind::Store(_) => (1_000.0, 250.0, 16),
            RoleKind::Gateway => (9_000.0, 1_500.0, 1),
        };
        assert!(row.messages <= messages && row.batched <= batched, "{kind}");
        assert!(row.peers <= 250 && row.memory <= megabytes << 20, "{kind}");
    }
    for (p99, floor) in census.transactions_p99.into_iter().zip([40, 40, 80]) {
        assert!(p99 <= Duration::from_millis(floor + 60));
    }
}

/// A write waits for one beat of 20 ms, and not for one at each stage. No plain write touches what a
/// transaction reads, so a screen is asked only if some block has gone without its keys.
#[test]
fn on_eleven_nodes_a_region_writes_keep_the_beat_and_screens_are_not_asked() {
    let census = take(eleven_per_region(), ExpectedLoad::PEAK.scaled(0.1), 200);
    assert!(census.packets <= 100_000.0 && census.screen_packets < 100.0);
    assert!(census.folds <= 180.0 && census.syncs <= 7_700.0);
    for (p99, floor) in census.writes_p99.into_iter().zip([40, 40, 80]) {
        assert!(p99 <= Duration::from_millis(2 * floor + 45));
    }
}

/// With a block and a fold every 3 ms, this was 333 folds, 55,000 packets and 8,100 syncs a second.
#[test]
fn busy_regions_of_three_nodes_seal_and_fold_once_in_a_round() {
    let mut file = ClusterFile::example(ClusterId(1), &["east", "central", "west"], 3, 3);
    file.nodes.iter_mut().for_each(|node| node.cores = Some(4));
    let census = take(Cluster::new(file).unwrap(), ExpectedLoad::PEAK.scaled(0.07), 200);
    assert!(census.folds <= 180.0 && census.blocks.iter().all(|blocks| *blocks <= 180.0));
    assert!(census.packets <= 47_000.0 && census.syncs <= 6_600.0);
    for (nth, floor) in [40, 40, 80].into_iter().enumerate() {
        assert!(census.transactions_p50[nth] <= Duration::from_millis(floor + 15));
        assert!(census.transactions_p99[nth] <= Duration::from_millis(floor + 20));
    }
    assert!(census.writes_p99[2] <= Duration::from_millis(165), "west's writes are held too long");
}

/// Stores are sent their queries from afar, but their feeds, which are far larger, stay on their machines.
#[test]
fn the_cluster_that_is_advised_for_the_peak_sends_its_stores_few_bytes() {
    let (input, size) = (PlanInput::new(ExpectedLoad::PEAK), MachineSize { cores: 4, disk_gb: 22 });
    let plan = plan_for_size(ClusterId(1), &input, &["east", "central", "west"], size).unwrap();
    let cluster = plan.with_attributes(Attributes::freight()).cluster;
    let census = take(cluster, ExpectedLoad::PEAK.scaled(0.1), 200);
    assert!(census.bytes_to_stores < census.bytes / 10.0);
}

/// A census of the whole peak on the cluster that is advised for four cores and large disks, with
/// only its first so many ordinary gateways in each region.
fn of_the_whole_peak(most_gateways: usize) -> Census {
    let size = MachineSize { cores: 4, disk_gb: 200 };
    let input = PlanInput::new(ExpectedLoad::PEAK);
    let plan = plan_for_size(ClusterId(1), &input, &["east", "central", "west"], size).unwrap();
    let mut file = plan.with_attributes(Attributes::freight()).cluster.file().clone();
    for region in file.nodes.chunk_by_mut(|a, b| a.region == b.region) {
        let ordinary = region.iter_mut().filter(|it| it.roles.contains(&Gateway) && !it.express);
        ordinary.skip(most_gateways).for_each(|node| node.roles.retain(|role| *role != Gateway));
    }
    let attributes = ExpectedLoad::PEAK.writes();
    let load = ExpectedLoad { attributes, attributes_per_write: 1.0, ..ExpectedLoad::PEAK };
    take(Cluster::new(file).unwrap(), load, 200)
}

/// With small disks the peak needs more cells than its work does, and so more packets.
#[test]
fn the_whole_peak_takes_a_quarter_of_a_million_packets_on_machines_of_four_cores() {
    let census = of_the_whole_peak(usize::MAX);
    assert!(census.packets <= 250_000.0 && census.query_packets <= 170_000.0);
}

/// Seven gateways are the fewest that the peak needs. Each further one has fewer gets to batch.
// Known issue: two-aims-hold-only-on-average.
#[test]
#[should_panic(expected = "just over the aim")]
fn the_queries_of_the_whole_peak_share_packets() {
    let packets = of_the_whole_peak(7).query_packets;
    assert!(packets <= 145_000.0, "more than chance explains");
    assert!(packets <= 140_000.0, "just over the aim");
}

/// The limits of several tests would be too easy for a smaller layout.
#[test]
fn eleven_per_region_is_three_hubs_and_eight_like_workers() {
    let cluster = eleven_per_region();
    let roles = Vec::from_iter(cluster.nodes().iter().map(|node| node.roles.len()));
    assert_eq!((cluster.stripes().len(), roles), (8, [1, 1, 1, 9, 9, 9, 9, 9, 9, 9, 9].repeat(3)));
}
