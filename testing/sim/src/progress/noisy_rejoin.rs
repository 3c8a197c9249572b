//! A region returns from a long cut to a fleet with [noise](super::noisy_fleet) on every machine.

use std::thread;

use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName};
use meridian_model::{Shard, StoreKind};

use super::noisy_fleet::Noise;
use super::*;
use crate::plan::{REGIONS, complete, demo_file};
use crate::world::Prices;
use crate::{Bottleneck, percentile, rejoin};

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
        println!("seed {seed}: merged in {merged_in:.1?}");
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

/// The other regions' stripes have cores and links for under five times what the west writes. Their hubs are idle.
/// The first window of each sender takes most of a second to cross at any pace, which is more than a p99 leaves out.
#[test]
fn a_backlog_leaves_room_for_verdicts_on_the_stripes_cores_and_links() {
    let story = async |sim: &Sim| {
        let is_short = |peer: Peer| is_replica(peer) && peer.region() != WEST;
        let prices = Prices { per_byte: Duration::from_nanos(40), ..Prices::default() };
        peers(sim, is_short).into_iter().for_each(|it| sim.world().add_core(vec![it], prices));
        let machines = nodes(sim, is_short);
        sim.world().network.limit_bandwidth(&both_ways(&machines, &machines), Some(6_000_000));
        let result = rejoin::run(sim, Bottleneck::None).await;
        let [before, p90] = [&result.before, &result.merging].map(|it| percentile(it, 90));
        let merged_in = result.merged_in;
        let figures = format!("merged in {merged_in:.1?}; p90 {before:.0?} and then {p90:.0?}");
        println!("{figures}");
        assert!(p90 <= 2 * before && merged_in <= Duration::from_secs(18), "{figures}");
    };
    thread::scope(|scope| {
        (1..=2).for_each(|seed| _ = scope.spawn(move || tell(seed, plan(), story)))
    });
}
