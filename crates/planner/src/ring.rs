//! The one layout: hubs, and a ring of **workers** that all have the same work.
//!
//! A stripe's replicas are neighbours in the ring, and the middle one has the stores that the stripe
//! feeds. Every worker has a gateway. The hubs have machines of their own, or share the first workers'.

use std::cmp::Reverse;

use meridian_model::cluster::{RoleName, Shards};
use meridian_model::{Bucket, Shard, StoreKind, Stripe};

use crate::shortage::BUSIEST_THREAD;
use crate::{Assignment, MachineSize, PlanInput, RoleCounts, RoleKind};

/// Each stripe, and each gateway that takes transactions, spaces the folds further apart. So a ring
/// of more workers than this has only so many of each, and those gateways are express.
const MOST_FOLD_PEERS: usize = 16;
const MOST_STRIPES: u16 = 256;
/// A hub has no use for more cores than this, so larger machines are better spent as workers.
const HUB_CORES: u16 = 4;
/// From this many machines on, one of them is stalling so often that reads need a way round it.
const MACHINES_FOR_TWO_COPIES: usize = 6;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Ring<'a> {
    input: &'a PlanInput,
    regions: usize,
    /// Machines that run a hub and nothing else: one for each replica, or none.
    lone_hubs: usize,
    workers: usize,
    copies: u8,
}

impl<'a> Ring<'a> {
    /// On so many `machines`, with the hubs apart; and then with the hubs on workers.
    pub(crate) fn both(input: &'a PlanInput, regions: usize, machines: usize) -> Vec<Self> {
        let usual = if machines >= MACHINES_FOR_TWO_COPIES { 2 } else { 1 };
        let ring = |lone_hubs| {
            let workers = machines.checked_sub(lone_hubs)?;
            let ring = Self { input, regions, lone_hubs, workers, copies: 1 };
            (workers >= input.fewest_machines()).then(|| ring.with_copies(usual))
        };
        [input.replicas.into(), 0].into_iter().filter_map(ring).collect()
    }

    /// Of each key-value shard, unless the brief says how many.
    pub(crate) fn with_copies(self, copies: u8) -> Self {
        Self { copies: self.input.copies.unwrap_or(copies).max(self.fewest_copies()), ..self }
    }

    /// With a worker on each of these `machines` that is not a hub's.
    pub(crate) fn filling(self, machines: usize) -> Self {
        Self { workers: machines - self.lone_hubs, ..self }
    }

    pub(crate) fn has_lone_hubs(&self) -> bool {
        self.lone_hubs > 0
    }

    /// The fewest stripes and shards that go evenly round the workers, and leave no thread too busy.
    pub(crate) fn shape(&self) -> RoleCounts {
        let stride = self.stride();
        // In the smallest region every machine has a replica of every stripe, however few there are.
        let is_smallest = self.lone_hubs + self.workers == usize::from(self.input.replicas);
        let step = if is_smallest { 1 } else { (self.workers / stride) as u16 };
        let express = if stride > 1 { step } else { 0 };
        let with = |stripes: u16| RoleCounts {
            regions: self.regions,
            stripes,
            shards: Shards::each((step * stride as u16).next_multiple_of(stripes)),
            copies: self.copies,
            express,
            ordinary: self.workers as u16 - express,
        };
        let is_too_busy = |shape, part| self.input.demand(shape, part).thread > BUSIEST_THREAD;
        let mut shape = with(self.input.fewest_stripes.max(1).next_multiple_of(step));
        while is_too_busy(shape, RoleKind::Stripe) && shape.stripes + step <= MOST_STRIPES {
            shape = with(shape.stripes + step);
        }
        for kind in StoreKind::ALL {
            while is_too_busy(shape, RoleKind::Store(kind))
                && shape.shards.of(kind) + shape.stripes <= Bucket::COUNT
            {
                let Shards { kv, index, archive, stream } = &mut shape.shards;
                *[kv, index, archive, stream][kind as usize] += shape.stripes;
            }
        }
        shape
    }

    /// A hand for each of a region's machines, in their order. Those that are not needed are empty.
    pub(crate) fn place(&self, shape: RoleCounts, machines: &[MachineSize]) -> Vec<Assignment> {
        let (hubs, workers) = self.choose(machines);
        let mut roles = vec![Vec::new(); machines.len()];
        hubs.iter().for_each(|machine| roles[*machine].push((RoleName::Hub, RoleKind::Hub)));
        let mut give =
            |nth: usize, role, part| roles[workers[nth % workers.len()]].push((role, part));

        let (replicas, stride) = (usize::from(self.input.replicas), self.stride());
        for nth in 0..self.workers {
            let is_express = nth % stride == stride / 2 && nth / stride < shape.express.into();
            give(
                nth,
                RoleName::Gateway,
                if is_express { RoleKind::Express } else { RoleKind::Gateway },
            );
        }
        for stripe in 0..shape.stripes {
            let leftmost = usize::from(stripe) * stride + self.workers - replicas / 2;
            for nth in leftmost..leftmost + replicas {
                give(nth, RoleName::Stripe(Stripe(stripe)), RoleKind::Stripe);
            }
        }
        // One shard of each stripe in turn, so that the shards go round the ring in step with the stripes.
        let shards = StoreKind::ALL.into_iter().flat_map(|kind| {
            let each = shape.shards.of(kind) / shape.stripes;
            let round = move |nth| (0..shape.stripes).map(move |at| (kind, Shard(at * each + nth)));
            (0..each).flat_map(round)
        });
        for (nth, (kind, shard)) in shards.enumerate() {
            let copies = if kind == StoreKind::Kv { shape.copies } else { self.fewest_copies() };
            for copy in 0..usize::from(copies) {
                give(nth + copy, RoleName::Store(kind, shard), RoleKind::Store(kind));
            }
        }
        let hand = |(size, roles): (&MachineSize, Vec<(RoleName, RoleKind)>)| {
            let demand = roles.iter().map(|(_, part)| self.input.demand(shape, *part)).sum();
            Assignment { size: *size, roles, demand }
        };
        machines.iter().zip(roles).map(hand).collect()
    }

    /// The hubs' machines, and the workers. Of machines that are alike, the first listed go first.
    fn choose(&self, machines: &[MachineSize]) -> (Vec<usize>, Vec<usize>) {
        let mut hubs = Vec::from_iter(0..machines.len());
        hubs.sort_by_key(|at| (Reverse(machines[*at].cores.min(HUB_CORES)), machines[*at]));
        let mut workers = hubs.split_off(self.lone_hubs);
        workers.sort_by_key(|at| (Reverse(machines[*at]), *at));
        workers.truncate(self.workers);
        if hubs.is_empty() {
            hubs.extend(&workers[..self.input.replicas.into()]);
        }
        (hubs, workers)
    }

    /// How many workers there are to each stripe.
    fn stride(&self) -> usize {
        self.workers.div_ceil(MOST_FOLD_PEERS)
    }

    /// With no other region to turn to, a lone copy would stop reads whenever its machine did.
    fn fewest_copies(&self) -> u8 {
        if self.regions == 1 { self.input.replicas.min(2) } else { 1 }
    }
}
