//! The one layout: hubs, and **cells** of workers.
//!
//! A cell has one worker for each replica of a stripe. Its workers also hold the stores that its
//! stripes feed, so no feed leaves its machine. The hubs have machines of their own, or share the
//! first cell's.
//!
//! Cores follow the frames between machines, and every gateway talks to every stripe and key-value
//! store. So a region has as few of each as its load allows. Machines **outside** the cells take the
//! gateways that those have no room for, and stores too if there can be no more cells.

use std::cmp::Reverse;

use meridian_model::cluster::{RoleName, Shards};
use meridian_model::{Bucket, Shard, StoreKind, Stripe};

use crate::machines::Machines;
use crate::shortage::{BUSIEST_CORES, BUSIEST_THREAD};
use crate::{Assignment, Demand, MachineSize, PlanInput, Resource, RoleCounts, RoleKind};

/// The interval between folds grows with the number of machines that a hub sends each fold to. So a
/// region has no more cells than this, and no more gateways for transactions.
const MOST_FOLD_PEERS: usize = 16;
const MOST_STRIPES: u16 = 256;
/// A hub has no use for more cores than this, so larger machines are better spent as workers.
const HUB_CORES: u16 = 4;
/// With this many machines, some machine stalls often enough that reads need a second copy.
const MACHINES_FOR_TWO_COPIES: usize = 6;
/// Where gateways are of two kinds, each kind has at least this many, so that one may fail.
const FEWEST_OF_A_KIND: u16 = 2;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Layout<'a> {
    input: &'a PlanInput,
    regions: usize,
    /// Machines that run a hub and nothing else: one for each replica, or none.
    dedicated_hubs: usize,
    /// The other machines that it may use, whether in cells or outside them.
    workers: usize,
    most_cells: usize,
    copies: u8,
}

impl<'a> Layout<'a> {
    /// The possible layouts of this many `machines`: first with dedicated hubs, then with shared
    /// ones.
    pub(crate) fn both(input: &'a PlanInput, regions: usize, machines: usize) -> Vec<Self> {
        let usual = if machines >= MACHINES_FOR_TWO_COPIES { 2 } else { 1 };
        let layout = |dedicated_hubs| {
            let workers = machines.checked_sub(dedicated_hubs)?;
            let layout = Self {
                input,
                regions,
                dedicated_hubs,
                workers,
                most_cells: MOST_FOLD_PEERS,
                copies: 1,
            };
            Some(layout.with_copies(usual)).filter(|it| it.cells() > 0)
        };
        [input.replicas.into(), 0].into_iter().filter_map(layout).collect()
    }

    /// Sets the copies of each key-value shard, unless the input fixes them.
    pub(crate) fn with_copies(self, copies: u8) -> Self {
        Self { copies: self.input.copies.unwrap_or(copies).max(self.fewest_copies()), ..self }
    }

    /// The same machines with one cell, with two, and so on.
    pub(crate) fn growing(self) -> impl Iterator<Item = Self> {
        (1..=self.cells()).map(move |most_cells| Self { most_cells, ..self })
    }

    /// The fewest stripes, shards and gateways that leave no thread too busy. Every cell has as many
    /// stripes and shards as the others, and each shard fits a machine of the `least` size.
    pub(crate) fn shape(&self, least: MachineSize) -> RoleCounts {
        let cells = self.cells() as u16;
        let with = |stripes: u16| RoleCounts {
            regions: self.regions,
            stripes,
            shards: Shards::each(stripes),
            copies: self.copies,
            express: 0,
            ordinary: 1,
        };
        let is_too_large = |shape, kind| self.overload(shape, kind, least) > 1.0;
        let mut shape = with(self.input.fewest_stripes.max(1).next_multiple_of(cells));
        while is_too_large(shape, RoleKind::Stripe) && shape.stripes + cells <= MOST_STRIPES {
            shape = with(shape.stripes + cells);
        }
        for kind in StoreKind::ALL {
            while is_too_large(shape, RoleKind::Store(kind))
                && shape.shards.of(kind) + shape.stripes <= Bucket::COUNT
            {
                let Shards { kv, index, archive, stream } = &mut shape.shards;
                *[kv, index, archive, stream][kind as usize] += shape.stripes;
            }
        }
        self.with_gateways(shape, least)
    }

    /// How many times too much one role has to do for its thread, or for a machine to itself.
    /// The second matters only for a role that may be given a machine outside the cells.
    fn overload(&self, shape: RoleCounts, kind: RoleKind, least: MachineSize) -> f64 {
        let demand = self.input.demand(shape, kind);
        let alone = Assignment { size: least, roles: Vec::new(), demand };
        let may_leave = match kind {
            RoleKind::Store(_) => self.cells() == MOST_FOLD_PEERS,
            other => other != RoleKind::Stripe,
        };
        let limits: &[Resource] = if may_leave { &Resource::ALL } else { &[Resource::Thread] };
        limits.iter().map(|resource| alone.utilization(*resource)).fold(0.0, f64::max)
    }

    /// Several cells reserve a few gateways for transactions, so that each frame to a hub or a store
    /// carries more of them. A machine runs one gateway at most.
    ///
    /// A gateway and its packets leave half of a machine idle, for the clients of slower machines.
    fn with_gateways(&self, mut shape: RoleCounts, least: MachineSize) -> RoleCounts {
        let is_too_large = |shape, kind| {
            let Demand { cores, network, .. } = self.input.demand(shape, kind);
            self.overload(shape, kind, least) > 1.0
                || cores + network > BUSIEST_CORES * f64::from(least.cores)
        };
        let workers = self.workers as u16;
        shape.ordinary = self.cell_size() as u16;
        if self.cells() > 1 && workers >= 2 * FEWEST_OF_A_KIND {
            (shape.express, shape.ordinary) = (FEWEST_OF_A_KIND, FEWEST_OF_A_KIND);
            let most = (MOST_FOLD_PEERS as u16).min(workers / 2);
            while is_too_large(shape, RoleKind::Express) && shape.express < most {
                shape.express += 1;
            }
        }
        while is_too_large(shape, RoleKind::Gateway) && shape.express + shape.ordinary < workers {
            shape.ordinary += 1;
        }
        shape
    }

    /// The shape with one more ordinary gateway, if those are busier than other roles may be.
    pub(crate) fn with_another_gateway(&self, shape: RoleCounts) -> Option<RoleCounts> {
        let is_busy = self.input.demand(shape, RoleKind::Gateway).gateway_thread > BUSIEST_THREAD;
        let has_host = usize::from(shape.express + shape.ordinary) < self.workers;
        (is_busy && has_host).then_some(RoleCounts { ordinary: shape.ordinary + 1, ..shape })
    }

    /// One assignment for each of a region's machines, in their order. Unneeded machines get no
    /// roles.
    pub(crate) fn place(&self, shape: RoleCounts, sizes: &[MachineSize]) -> Vec<Assignment> {
        let (hubs, workers) = self.choose(sizes);
        let (size, cells) = (self.cell_size(), self.cells());
        let (inside, outside) = workers[..self.workers].split_at(cells * size);
        // Each cell begins one machine further on, so that no zone has all the roles of one seat.
        let seated = |cell: usize, seat: usize| inside[cell * size + (seat + cell) % size];
        let mut machines = Machines::new(self.input, shape, sizes);

        for hub in hubs {
            machines.give([hub], RoleName::Hub, RoleKind::Hub);
        }
        for stripe in 0..shape.stripes {
            for seat in 0..self.input.replicas.into() {
                let worker = seated(usize::from(stripe) % cells, seat);
                machines.give([worker], RoleName::Stripe(Stripe(stripe)), RoleKind::Stripe);
            }
        }
        let give_gateways = |machines: &mut Machines<'_>| {
            // The first two seats have the key-value copies, so gateways there read some of it locally.
            let kinds =
                [(RoleKind::Express, shape.express, 0), (RoleKind::Gateway, shape.ordinary, 1)];
            for (kind, count, first) in kinds {
                // Each seat begins one cell further on, so that three gateways in two cells are in three zones.
                let of_seat = |nth| (0..cells).map(move |it| ((it + nth) % cells, first + nth));
                let seats = (0..size).flat_map(of_seat);
                let hosts =
                    seats.map(|(cell, seat)| seated(cell, seat)).chain(outside.iter().copied());
                (0..count).for_each(|_| machines.give(hosts.clone(), RoleName::Gateway, kind));
            }
        };
        // If nothing can go outside, the stores make way for the gateways. Otherwise they choose first.
        if outside.is_empty() {
            give_gateways(&mut machines);
        }
        let has_most_cells = cells == MOST_FOLD_PEERS || outside.len() < size;
        let overflow = outside.iter().copied().filter(|_| has_most_cells);
        let shards = StoreKind::ALL.into_iter().flat_map(|kind| {
            let each = shape.shards.of(kind) / shape.stripes;
            (0..each).map(move |nth| (kind, each, nth))
        });
        for (turn, (kind, each, nth)) in shards.enumerate() {
            let copies = if kind == StoreKind::Kv { shape.copies } else { self.fewest_copies() };
            for stripe in 0..shape.stripes {
                let cell = usize::from(stripe) % cells;
                let first = match (shape.copies, kind) {
                    (1, _) => (turn * usize::from(shape.stripes) + usize::from(stripe)) / cells,
                    (_, StoreKind::Kv) => 0,
                    (copies, _) => copies.into(),
                };
                for first in first..first + usize::from(copies) {
                    let own = (first..first + size).map(|seat| seated(cell, seat));
                    let role = RoleName::Store(kind, Shard(stripe * each + nth));
                    machines.give(own.chain(overflow.clone()), role, RoleKind::Store(kind));
                }
            }
        }
        if !outside.is_empty() {
            give_gateways(&mut machines);
        }
        machines.into_assignments()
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

    fn cell_size(&self) -> usize {
        self.input.replicas.max(self.copies).into()
    }

    fn cells(&self) -> usize {
        (self.workers / self.cell_size()).min(self.most_cells)
    }

    /// With no other region to turn to, a lone copy would stop reads whenever its machine did.
    fn fewest_copies(&self) -> u8 {
        if self.regions == 1 { self.input.replicas.min(2) } else { 1 }
    }
}
