//! Many machines on crowded hosts, of which some are always slow.
//!
//! Every machine loses its core to a neighbour for 30 to 70% of the time, and its packets are held up
//! as often, at other moments. Workers' links are a few milliseconds late, and two workers in each
//! region are much later still. None of that depends on the load, so refusing work cannot shorten it.

use std::cell::Cell;
use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::cluster::{ClusterFile, NodeConfig, RoleName, Shards};
use meridian_model::durations::Scaled;
use meridian_model::{Peer, Shard, StoreKind, Stripe};

use super::nodes;
use crate::plan::{REGIONS, SimPlan, complete, demo_file};
use crate::tasks::Sim;
use crate::world::{NodeIndex, Prices, World};

const STRIPES: u16 = 11;
const WORKERS: u16 = 3 * STRIPES;
/// Hubs grant every gateway a few hundred writes a second whatever happens. With few gateways, a load
/// that is quick to simulate can exceed that.
const WORKERS_PER_GATEWAY: u16 = 11;

/// The share of its time that a machine loses, and for how many milliseconds at once.
const LOST_SHARE: RangeInclusive<f64> = 0.3..=0.7;
const SLICE_MS: RangeInclusive<u64> = 5..=80;
/// What is added to each packet that a worker sends, and to each that a slow worker sends.
const LATE: Duration = Duration::from_millis(3);
const MUCH_LATER: Duration = Duration::from_millis(70);
const SLOW_WORKERS: usize = 2;

/// Three hubs and 33 workers in each region. Each worker has a stripe replica and two stores, which
/// another machine feeds.
pub(super) fn plan() -> SimPlan {
    let worker = |nth: u16| {
        let fed = (nth + 3) % WORKERS;
        let others = [StoreKind::Index, StoreKind::Archive, StoreKind::Stream];
        let mut roles = vec![
            RoleName::Stripe(Stripe(nth / 3)),
            RoleName::Store(StoreKind::Kv, Shard(fed)),
            RoleName::Store(others[usize::from(fed % 3)], Shard(fed / 3)),
        ];
        roles.extend(nth.is_multiple_of(WORKERS_PER_GATEWAY).then_some(RoleName::Gateway));
        roles
    };
    let in_region = |region: &'static str| {
        let hosted = vec![vec![RoleName::Hub]; 3].into_iter().chain((0..WORKERS).map(worker));
        (1..).zip(hosted).map(move |(number, roles)| NodeConfig {
            name: format!("{region}-{number}"),
            region: region.to_owned(),
            roles,
            ..NodeConfig::default()
        })
    };
    SimPlan::quiet(complete(ClusterFile {
        shards: Shards { kv: WORKERS, ..Shards::each(STRIPES) },
        nodes: REGIONS.into_iter().flat_map(in_region).collect(),
        ..demo_file(STRIPES)
    }))
}

/// The noise on every machine of a running cluster, in any layout whose hubs have machines of their own.
pub(super) struct Noise {
    sim: Sim,
    is_on: Rc<Cell<bool>>,
    late_senders: Vec<(NodeIndex, Duration)>,
}

impl Noise {
    /// Gives each machine one core, on which work costs these `prices`.
    pub(super) fn start(sim: &Sim, prices: Prices) -> Self {
        Self::start_milder(sim, prices, 1.0, SLOW_WORKERS)
    }

    /// Machines lose only this `part` of what they usually do, and each region has so many slow workers.
    pub(super) fn start_milder(sim: &Sim, prices: Prices, part: f64, slow_workers: usize) -> Self {
        let (cluster, mut rng) = (&sim.plan.cluster, sim.rng());
        let mut late_senders = Vec::new();
        for region in cluster.regions() {
            let workers = nodes(sim, |it| it.region() == region && !matches!(it, Peer::Hub { .. }));
            late_senders.extend(workers.iter().map(|worker| (*worker, LATE)));
            let mut rest = workers;
            for _ in 0..slow_workers {
                late_senders.push((rest.swap_remove(rng.below(rest.len())), MUCH_LATER));
            }
        }
        let noise = Self { sim: sim.clone(), is_on: Rc::new(Cell::new(true)), late_senders };
        noise.late_links().for_each(|(from, to, delay)| sim.world().network.slow(from, to, delay));

        let machines = cluster.nodes().len();
        for node in 0..machines {
            let roles = Vec::from_iter(cluster.hosted_by(node));
            let lost =
                LOST_SHARE.start() + (LOST_SHARE.end() - LOST_SHARE.start()) * rng.fraction();
            let lost = lost * part;
            sim.world().add_core(roles.clone(), prices);
            noise.repeat(lost, move |world, slice| world.take_core_away(roles[0], slice));
            noise.repeat(lost, move |world, slice| {
                let until = world.now() + slice;
                (0..machines).for_each(|to| world.network.jam(node, to, until));
            });
        }
        noise
    }

    pub(super) fn stop(self) {
        self.is_on.set(false);
        let mut world = self.sim.world();
        self.late_links().for_each(|(from, to, delay)| world.network.speed_up(from, to, delay));
    }

    fn late_links(&self) -> impl Iterator<Item = (NodeIndex, NodeIndex, Duration)> {
        let machines = self.sim.plan.cluster.nodes().len();
        let from = move |&(from, delay)| (0..machines).map(move |to| (from, to, delay));
        self.late_senders.iter().flat_map(from)
    }

    /// Begins a `stall` again and again, so that stalls fill this `share` of the time.
    fn repeat(&self, share: f64, stall: impl Fn(&mut World, Duration) + 'static) {
        let (sim, is_on, mut rng) = (self.sim.clone(), self.is_on.clone(), self.sim.rng());
        self.sim.spawn(async move {
            while is_on.get() {
                let gap = rng.millis(0..=SLICE_MS.start() + SLICE_MS.end());
                sim.sleep(gap.scaled((1.0 - share) / share)).await;
                let slice = rng.millis(SLICE_MS);
                stall(&mut sim.world(), slice);
                sim.sleep(slice).await;
            }
        });
    }
}
