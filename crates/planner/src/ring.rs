//! The one layout: hubs, and a ring of **workers** that all have the same work.
//!
//! A stripe's replicas are neighbours in the ring, and the middle one has the stores that the stripe
//! feeds. Every worker has a gateway. The hubs have machines of their own, or share the first workers'.
//!
//! Each worker costs packets, since every gateway talks to every stripe and key-value store. So a ring
//! may **set apart** the stores that no transaction waits for, on machines outside it, and be smaller.

use std::cmp::Reverse;

use meridian_model::cluster::{RoleName, Shards};
use meridian_model::{Bucket, Shard, StoreKind, Stripe};

use crate::shortage::BUSIEST_THREAD;
use crate::{Assignment, MachineSize, PlanInput, RoleCounts, RoleKind};

/// The interval between folds grows with the number of stripes and of gateways that take
/// transactions. So a larger ring still has only this many of each, and reserves those gateways for
/// transactions (*express* gateways).
const MOST_FOLD_PEERS: usize = 16;
const MOST_STRIPES: u16 = 256;
/// A hub has no use for more cores than this, so larger machines are better spent as workers.
const HUB_CORES: u16 = 4;
/// With this many machines, some machine stalls often enough that reads need a second copy.
const MACHINES_FOR_TWO_COPIES: usize = 6;
/// The stores that take much disk and memory, and that no transaction waits for.
const SET_APART: [StoreKind; 2] = [StoreKind::Index, StoreKind::Archive];

#[derive(Clone, Copy, Debug)]
pub(crate) struct Ring<'a> {
    input: &'a PlanInput,
    regions: usize,
    /// Machines that run a hub and nothing else: one for each replica, or none.
    dedicated_hubs: usize,
    workers: usize,
    copies: u8,
    sets_apart: bool,
}

impl<'a> Ring<'a> {
    /// The possible rings on this many `machines`: first with dedicated hubs, then with shared
    /// ones.
    pub(crate) fn both(input: &'a PlanInput, regions: usize, machines: usize) -> Vec<Self> {
        let usual = if machines >= MACHINES_FOR_TWO_COPIES { 2 } else { 1 };
        let ring = |dedicated_hubs| {
            let workers = machines.checked_sub(dedicated_hubs)?;
            let ring =
                Self { input, regions, dedicated_hubs, workers, copies: 1, sets_apart: false };
            (workers >= input.fewest_machines()).then(|| ring.with_copies(usual))
        };
        [input.replicas.into(), 0].into_iter().filter_map(ring).collect()
    }

    /// Sets the copies of each key-value shard, unless the input fixes them.
    pub(crate) fn with_copies(self, copies: u8) -> Self {
        Self { copies: self.input.copies.unwrap_or(copies).max(self.fewest_copies()), ..self }
    }

    /// With a worker on each of these `machines` that is not a hub's.
    pub(crate) fn filling(self, machines: usize) -> Self {
        Self { workers: machines - self.dedicated_hubs, ..self }
    }

    /// The smaller rings that set stores apart, smallest first. Each leaves machines for those.
    pub(crate) fn smaller(self) -> impl Iterator<Item = Self> {
        let most = self.workers.saturating_sub(self.fewest_copies().into());
        (self.input.fewest_machines().max(self.copies.into())..=most).map(move |workers| Self {
            workers,
            sets_apart: true,
            ..self
        })
    }

    pub(crate) fn has_dedicated_hubs(&self) -> bool {
        self.dedicated_hubs > 0
    }

    /// The fewest stripes and shards that divide evenly among the workers, and leave no thread too
    /// busy. A shard that is set apart must fit a machine of the `least` size.
    pub(crate) fn shape(&self, least: MachineSize) -> RoleCounts {
        let stride = self.stride();
        // In the smallest ring every worker has a replica of every stripe, however few there are.
        let is_smallest = self.workers == usize::from(self.input.replicas);
        let step = if is_smallest { 1 } else { (self.workers / stride) as u16 };
        let express = if stride > 1 { step } else { 0 };
        let shards = |stripes: u16| {
            let even = Shards::each((step * stride as u16).next_multiple_of(stripes));
            if self.sets_apart { Shards { kv: even.kv, ..Shards::each(stripes) } } else { even }
        };
        let with = |stripes: u16| RoleCounts {
            regions: self.regions,
            stripes,
            shards: shards(stripes),
            copies: self.copies,
            express,
            ordinary: self.workers as u16 - express,
        };
        let is_too_busy = |shape, kind| {
            let demand = self.input.demand(shape, kind);
            let alone = Assignment { size: least, roles: Vec::new(), demand };
            demand.thread > BUSIEST_THREAD || (self.is_apart(kind) && !alone.fits())
        };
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

    /// One assignment for each of a region's machines, in their order. Unneeded machines get no
    /// roles.
    pub(crate) fn place(&self, shape: RoleCounts, machines: &[MachineSize]) -> Vec<Assignment> {
        let (hubs, mut workers) = self.choose(machines);
        let outside = workers.split_off(self.workers);
        let mut roles = vec![Vec::new(); machines.len()];
        hubs.iter().for_each(|machine| roles[*machine].push((RoleName::Hub, RoleKind::Hub)));
        let mut outside = outside.iter().cycle();
        let mut give = |nth: usize, role, kind| {
            let apart = if self.is_apart(kind) { outside.next() } else { None };
            roles[*apart.unwrap_or(&workers[nth % workers.len()])].push((role, kind));
        };

        let (replicas, stride) = (usize::from(self.input.replicas), self.stride());
        for nth in 0..self.workers {
            let is_express = nth % stride == stride / 2 && nth / stride < shape.express.into();
            let kind = if is_express { RoleKind::Express } else { RoleKind::Gateway };
            give(nth, RoleName::Gateway, kind);
        }
        for stripe in 0..shape.stripes {
            let leftmost = usize::from(stripe) * stride + self.workers - replicas / 2;
            for nth in leftmost..leftmost + replicas {
                give(nth, RoleName::Stripe(Stripe(stripe)), RoleKind::Stripe);
            }
        }
        let shards = StoreKind::ALL.into_iter().flat_map(|kind| {
            let each = shape.shards.of(kind) / shape.stripes;
            (0..each).map(move |nth| (kind, each, nth))
        });
        for (turn, (kind, each, nth)) in shards.enumerate() {
            let copies = if kind == StoreKind::Kv { shape.copies } else { self.fewest_copies() };
            for stripe in 0..shape.stripes {
                for copy in 0..usize::from(copies) {
                    let worker = self.worker_of_store(shape, stripe, turn, copy);
                    give(
                        worker,
                        RoleName::Store(kind, Shard(stripe * each + nth)),
                        RoleKind::Store(kind),
                    );
                }
            }
        }
        let assignment = |(size, roles): (&MachineSize, Vec<(RoleName, RoleKind)>)| {
            let demand = roles.iter().map(|(_, kind)| self.input.demand(shape, *kind)).sum();
            Assignment { size: *size, roles, demand }
        };
        machines.iter().zip(roles).map(assignment).collect()
    }

    /// The worker that gets one copy of a stripe's store, after the stripe has placed `turn` others.
    fn worker_of_store(&self, shape: RoleCounts, stripe: u16, turn: usize, copy: usize) -> usize {
        let (replicas, stride) = (usize::from(self.input.replicas), self.stride());
        if (2..=replicas).contains(&stride) {
            // The stripe's replicas take turns, so that no feed leaves its machine.
            let leftmost = usize::from(stripe) * stride + self.workers - replicas / 2;
            leftmost + (turn % stride + copy) % replicas
        } else {
            // All workers take turns. With a stride of one, that puts a shard beside its stripe. With
            // more workers than replicas to a stripe, most have no replica to be beside.
            turn * usize::from(shape.stripes) + usize::from(stripe) + copy
        }
    }

    /// The hubs' machines, and the others, largest first. Of machines that are alike, the first listed go first.
    fn choose(&self, machines: &[MachineSize]) -> (Vec<usize>, Vec<usize>) {
        let mut hubs = Vec::from_iter(0..machines.len());
        hubs.sort_by_key(|at| (Reverse(machines[*at].cores.min(HUB_CORES)), machines[*at]));
        let mut workers = hubs.split_off(self.dedicated_hubs);
        workers.sort_by_key(|at| (Reverse(machines[*at]), *at));
        if hubs.is_empty() {
            hubs.extend(&workers[..self.input.replicas.into()]);
        }
        (hubs, workers)
    }

    fn is_apart(&self, role: RoleKind) -> bool {
        self.sets_apart && SET_APART.map(RoleKind::Store).contains(&role)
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
