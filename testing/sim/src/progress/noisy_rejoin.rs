//! A region returns from a long cut to a fleet with [noise](super::noisy_fleet) on every machine.

use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{Shard, StoreKind};

use super::noisy_fleet::Noise;
use super::*;
use crate::plan::{REGIONS, complete, demo_file};
use crate::world::Prices;
use crate::{Bottleneck, rejoin};

/// A third of the cut, as on quiet machines.
const MERGED_WITHIN: Duration = Duration::from_secs(10);

/// One stripe, and a machine for every role.
fn plan() -> SimPlan {
    let stores = [StoreKind::Kv, StoreKind::Index, StoreKind::Archive, StoreKind::Stream];
    let replicas = [RoleName::Hub, RoleName::Stripe(Stripe(0))].map(|role| [role; 3]).concat();
    let others = stores.map(|kind| RoleName::Store(kind, Shard(0))).into_iter();
    let roles = Vec::from_iter(replicas.into_iter().chain(others).chain([RoleName::Gateway]));
    let in_region = |region: &'static str| {
        (1..).zip(roles.clone()).map(move |(number, role)| NodeConfig {
            name: format!("{region}-{number}"),
            region: region.to_owned(),
            roles: vec![role],
            ..NodeConfig::default()
        })
    };
    let nodes = REGIONS.into_iter().flat_map(in_region).collect();
    SimPlan::quiet(complete(ClusterFile { nodes, ..demo_file(1) }))
}

#[test]
fn a_noisy_fleet_merges_a_backlog_in_a_third_of_the_length_of_its_cut() {
    std::thread::scope(|scope| {
        for seed in 1..=4 {
            scope.spawn(move || {
                tell(seed, plan(), async move |sim| {
                    let noise = Noise::start(sim, Prices::default());
                    let result = rejoin::run(sim, Bottleneck::None).await;
                    noise.stop();
                    let merged_in = result.merged_in;
                    assert!(merged_in <= MERGED_WITHIN, "seed {seed}: merged in {merged_in:.1?}");
                });
            });
        }
    });
}
