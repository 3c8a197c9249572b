//! What each role costs, once it is known how many there are of each.
//!
//! A role's CPU is its share of the work, which sharding divides, plus a fixed overhead (its
//! rounds), which sharding multiplies. So the cheapest cluster that holds a load has the fewest
//! roles.

use std::iter::Sum;
use std::time::Duration;

use meridian_model::StoreKind;
use meridian_model::cluster::Shards;
use serde::Serialize;

use crate::PlanInput;

const MICROS: f64 = 1e-6;
/// A log may keep this share of its disk for readers that are away.
const RETAINED_SHARE: f64 = 0.4;
/// What the key-value store keeps of every write, besides a second copy of its data before a
/// compaction.
const KV_VERSIONS: Duration = Duration::from_secs(5 * 60);
/// Hubs and streams trim to what they are given; this much serves them.
const HUB_DISK: f64 = 1.5e9;
const STREAM_DISK: f64 = 0.5e9;
const ROLE_MEMORY: f64 = 150e6;

/// How many of each role a region has, and how many regions there are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct RoleCounts {
    pub regions: usize,
    pub stripes: u16,
    pub shards: Shards,
    /// Of each key-value shard.
    pub copies: u8,
    pub express: u16,
    pub ordinary: u16,
}

/// Roles of one kind cost the same. `Express` is a gateway reserved for transactions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum RoleKind {
    Hub,
    Express,
    Stripe,
    Store(StoreKind),
    Gateway,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Demand {
    pub cores: f64,
    /// `cores` without the fixed overhead; and the most of that which falls on a single thread.
    pub work: f64,
    pub thread: f64,
    /// In bytes: for data, and for the log that an outage leaves waiting.
    pub disk: f64,
    pub backlog: f64,
    pub memory: f64,
}

impl Sum for Demand {
    /// For roles on one machine.
    fn sum<I: Iterator<Item = Self>>(roles: I) -> Self {
        roles.fold(Self::default(), |sum, role| Self {
            cores: sum.cores + role.cores,
            work: sum.work + role.work,
            thread: sum.thread.max(role.thread),
            disk: sum.disk + role.disk,
            backlog: sum.backlog + role.backlog,
            memory: sum.memory + role.memory,
        })
    }
}

impl PlanInput {
    /// The demand of one role, in the busiest region.
    pub fn demand(&self, shape: RoleCounts, role: RoleKind) -> Demand {
        let Self { load, costs, .. } = self;
        let rounds = match role {
            RoleKind::Hub => costs.hub_rounds,
            RoleKind::Stripe => costs.stripe_rounds,
            RoleKind::Express | RoleKind::Gateway => costs.gateway_rounds,
            RoleKind::Store(_) => costs.store_rounds,
        };
        let changes = load.writes() + load.transactions;
        let (own_us, other_us) = self.work_us(shape, role);
        let work = (own_us + other_us) * MICROS;
        Demand {
            cores: work + rounds * changes / (changes + costs.half_busy_per_s),
            work,
            thread: own_us * MICROS,
            disk: self.disk(shape, role),
            backlog: if role == RoleKind::Stripe { self.backlog(shape) } else { 0.0 },
            memory: self.memory(shape, role),
        }
    }

    /// Microseconds of CPU a second: on the role's own thread, and on its worker threads.
    fn work_us(&self, shape: RoleCounts, role: RoleKind) -> (f64, f64) {
        let Self { load, costs, .. } = self;
        // A region serves its share of the calls, and applies the writes of all regions.
        let share = load.busiest_share.max(1.0 / shape.regions as f64);
        let calls_us = |calls: f64, gateways: u16| {
            share * calls * costs.gateway_call_us / f64::from(gateways.max(1))
        };
        let transacting = 2.0 * load.transactions;
        let others = load.writes() + load.gets + load.searches + load.histories;
        let kind = match role {
            RoleKind::Hub => return (load.transactions * costs.hub_transaction_us, 0.0),
            RoleKind::Stripe => {
                return (load.writes() * costs.stripe_write_us / f64::from(shape.stripes), 0.0);
            }
            RoleKind::Express => return (calls_us(transacting, shape.express), 0.0),
            RoleKind::Gateway if shape.express > 0 => {
                return (calls_us(others, shape.ordinary), 0.0);
            }
            RoleKind::Gateway => return (calls_us(transacting + others, shape.ordinary), 0.0),
            RoleKind::Store(kind) => kind,
        };
        let writes = load.writes() + load.transaction_writes();
        let (own, other) = match kind {
            StoreKind::Kv => {
                let gets = load.gets + load.transactions * load.entities_per_transaction;
                let gets = share * gets / f64::from(shape.copies);
                (writes * costs.kv_write_us + gets * costs.kv_get_us, 0.0)
            }
            // An index is charged only for plain writes, since transactions seldom touch indexed
            // attributes.
            StoreKind::Index => {
                let searched = share * load.searches * load.entities / 1e6;
                (load.writes() * costs.index_write_us, searched * costs.index_search_us)
            }
            StoreKind::Archive => {
                (writes * costs.archive_write_us, share * load.histories * costs.archive_history_us)
            }
            StoreKind::Stream => (writes * costs.stream_write_us, 0.0),
        };
        let shards = f64::from(shape.shards.of(kind));
        (own / shards, other / shards)
    }

    fn disk(&self, shape: RoleCounts, role: RoleKind) -> f64 {
        let Self { load, costs, .. } = self;
        let RoleKind::Store(kind) = role else {
            return if role == RoleKind::Hub { HUB_DISK } else { 0.0 };
        };
        let imported = load.entities * load.attributes_per_entity * load.value_bytes;
        let written = |time: Duration| {
            (load.attributes + load.transaction_writes()) * load.value_bytes * time.as_secs_f64()
        };
        let bytes = match kind {
            StoreKind::Kv => {
                let imported = imported * costs.kv_import_bytes;
                let most = 2.0 * (imported + written(KV_VERSIONS) * costs.kv_write_bytes);
                (imported + written(load.span) * costs.kv_write_bytes).min(most)
            }
            StoreKind::Index => load.entities * costs.index_disk_bytes,
            StoreKind::Archive => {
                imported * costs.archive_import_bytes
                    + written(load.span) * costs.archive_write_bytes
            }
            StoreKind::Stream => return STREAM_DISK,
        };
        bytes / f64::from(shape.shards.of(kind))
    }

    /// The other regions keep all that they write for the one that is away.
    fn backlog(&self, shape: RoleCounts) -> f64 {
        let Self { load, costs, .. } = self;
        let logged = load.attributes * load.value_bytes * costs.log_bytes
            + load.transaction_writes() * costs.transaction_write_bytes;
        let kept = logged * (1.0 - 1.0 / shape.regions as f64).max(0.5);
        kept * load.outage.as_secs_f64() / RETAINED_SHARE / f64::from(shape.stripes)
    }

    fn memory(&self, shape: RoleCounts, role: RoleKind) -> f64 {
        let Self { load, costs, .. } = self;
        let RoleKind::Store(StoreKind::Index) = role else { return ROLE_MEMORY };
        let whole =
            load.entities * costs.index_memory_bytes + load.writes() * costs.index_recent_bytes;
        ROLE_MEMORY + whole / f64::from(shape.shards.index)
    }
}
