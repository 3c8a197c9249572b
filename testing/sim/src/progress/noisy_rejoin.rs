//! A region returns from a long cut to a fleet with [noise](super::noisy_fleet) on every machine.

use std::thread;

use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{Shard, StoreKind};

use super::noisy_fleet::Noise;
use super::*;
use crate::plan::{REGIONS, complete, demo_file};
use crate::world::Prices;
use crate::{Bottleneck, rejoin};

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

/// Every packet that a key-value store sends is also `late`, whatever the load.
fn merges_within(limit: Duration, late: Duration, seed: u64) {
    tell(seed, plan(), async move |sim| {
        let noise = Noise::start(sim, Prices::default());
        let stores = nodes(sim, |it| matches!(it, Peer::Store { kind: StoreKind::Kv, .. }));
        for from in stores.into_iter().filter(|_| !late.is_zero()) {
            let machines = 0..sim.plan.cluster.nodes().len();
            machines.for_each(|to| sim.world().network.slow(from, to, late));
        }
        let merged_in = rejoin::run(sim, Bottleneck::None).await.merged_in;
        noise.stop();
        assert!(merged_in <= limit, "seed {seed}: merged in {merged_in:.1?}");
    });
}

#[test]
fn a_noisy_fleet_merges_a_backlog_in_a_third_of_the_length_of_its_cut() {
    thread::scope(|scope| {
        for seed in 1..=4 {
            scope.spawn(move || merges_within(Duration::from_secs(10), Duration::ZERO, seed));
        }
    });
}

/// The stores' queue is mostly over the one at which a backlog yields on quiet machines.
#[test]
fn a_backlog_does_not_yield_to_a_queue_that_stood_before_it_was_merged() {
    let (half_of_the_cut, late) = (Duration::from_secs(15), Duration::from_millis(70));
    thread::scope(|scope| {
        for seed in 1..=3 {
            scope.spawn(move || merges_within(half_of_the_cut, late, seed));
        }
    });
}
