//! Counts what every role of a large cluster sends, receives and holds under a full load.
//!
//! There are no faults and no oracle: the seeded runs cover those. The roles are the real ones.
//! Their machines charge CPU only for messages, bytes and syncs, so the latencies show what
//! messaging alone costs, and a real machine can only be slower.

mod count;
mod host;
mod traffic;

use std::time::Duration;

pub use count::{Census, CensusRow};
use host::CensusHost;
use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName, Shards};
use meridian_model::{Cluster, Shard, StoreKind, Stripe};
use meridian_planner::ExpectedLoad;

pub use crate::plan::eleven_per_region;
use crate::plan::{REGIONS, complete, demo_file};

/// Long enough for the far region's first verdicts, and for the bursts that follow them.
const WARM_UP: Duration = Duration::from_millis(400);
/// A whole number of heartbeats, so that periodic messages are counted fairly.
const SPAN: Duration = Duration::from_millis(200);

/// `allocated` gives the bytes that this process holds: a role's memory is what dropping it frees.
pub fn take(
    cluster: Cluster,
    load: ExpectedLoad,
    local_round_trip: Duration,
    allocated: impl Fn() -> usize,
) -> Census {
    let mut host = CensusHost::new(cluster, load, local_round_trip);
    host.bootstrap();
    host.start_load();
    host.run_for(WARM_UP);
    host.start_counting();
    host.run_for(SPAN);
    host.finish(allocated)
}

/// 1,005 machines with one role each, which is far finer than the peak needs.
pub fn thousand_nodes() -> Cluster {
    const STRIPES: u16 = 16;
    const EXPRESS: usize = 16;
    const ORDINARY: usize = 60;
    let shards = Shards { kv: 96, index: 32, archive: 64, stream: 16 };
    let stripes = (0..STRIPES).flat_map(|stripe| [RoleName::Stripe(Stripe(stripe)); 3]);
    let stores = StoreKind::ALL
        .into_iter()
        .flat_map(|kind| (0..shards.of(kind)).map(move |it| RoleName::Store(kind, Shard(it))));
    let small = stripes.chain(stores).chain([RoleName::Gateway; ORDINARY]).map(|role| (role, 1));
    let large = [(RoleName::Hub, 4); 3].into_iter().chain([(RoleName::Gateway, 2); EXPRESS]);
    let roles: Vec<(RoleName, u16)> = large.chain(small).collect();
    let nodes = REGIONS.into_iter().flat_map(|region| {
        (1..).zip(&roles).map(move |(number, (role, cores))| NodeConfig {
            name: format!("{region}-{number}"),
            region: region.to_owned(),
            cores: Some(*cores),
            roles: vec![*role],
            express: *role == RoleName::Gateway && *cores > 1,
            ..NodeConfig::default()
        })
    });
    complete(ClusterFile { shards, nodes: nodes.collect(), ..demo_file(STRIPES) })
}
