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
    /// `cores` without the fixed overhead.
    pub work: f64,
    /// The most of that which falls on a single thread: a gateway's, and any other role's.
    pub gateway_thread: f64,
    pub thread: f64,
    /// The cores that the packets of its calls take, besides `cores`.
    pub network: f64,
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
            gateway_thread: sum.gateway_thread.max(role.gateway_thread),
            thread: sum.thread.max(role.thread),
            network: sum.network + role.network,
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
        let is_gateway = matches!(role, RoleKind::Express | RoleKind::Gateway);
        let work = (own_us + other_us) * MICROS;
        Demand {
            cores: work + rounds * changes / (changes + costs.half_busy_per_s),
            work,
            gateway_thread: if is_gateway { own_us * MICROS } else { 0.0 },
            thread: if is_gateway { 0.0 } else { own_us * MICROS },
            network: self.packets(shape, role) * costs.packet_us * MICROS,
            disk: self.disk(shape, role),
            backlog: if role == RoleKind::Stripe { self.backlog(shape) } else { 0.0 },
            memory: self.memory(shape, role),
        }
    }

    /// The clients' calls that one role takes in a second, and the entities that those read.
    fn calls_and_reads(&self, shape: RoleCounts, role: RoleKind) -> [f64; 2] {
        let load = &self.load;
        let transacting = [2.0, load.entities_per_transaction].map(|it| it * load.transactions);
        let others = [load.writes() + load.gets + load.searches + load.histories, load.gets];
        let both = [0, 1].map(|at| transacting[at] + others[at]);
        let (all, roles) = match role {
            RoleKind::Express => (transacting, shape.express),
            RoleKind::Gateway if shape.express > 0 => (others, shape.ordinary),
            RoleKind::Gateway => (both, shape.ordinary),
            RoleKind::Store(StoreKind::Kv) => {
                ([0.0, both[1] / f64::from(shape.copies)], shape.shards.kv)
            }
            _ => ([0.0; 2], 1),
        };
        all.map(|count| self.share(shape) * count / f64::from(roles.max(1)))
    }

    /// A region serves this share of the calls, and applies the writes of all regions.
    fn share(&self, shape: RoleCounts) -> f64 {
        self.load.busiest_share.max(1.0 / shape.regions as f64)
    }

    /// Every call and every read is taken to be one packet each way, as it is where none share one.
    /// A hub's machine was measured to spend as much as one packet costs on each transaction.
    fn packets(&self, shape: RoleCounts, role: RoleKind) -> f64 {
        if role == RoleKind::Hub {
            return self.load.transactions;
        }
        2.0 * self.calls_and_reads(shape, role).iter().sum::<f64>()
    }

    /// Microseconds of CPU a second: on the role's own thread, and on its worker threads.
    fn work_us(&self, shape: RoleCounts, role: RoleKind) -> (f64, f64) {
        let Self { load, costs, .. } = self;
        let (share, [calls, reads]) = (self.share(shape), self.calls_and_reads(shape, role));
        let kind = match role {
            RoleKind::Hub => return (load.transactions * costs.hub_transaction_us, 0.0),
            RoleKind::Stripe => {
                return (load.writes() * costs.stripe_write_us / f64::from(shape.stripes), 0.0);
            }
            RoleKind::Express | RoleKind::Gateway => {
                return (calls * costs.gateway_call_us + reads * costs.gateway_read_us, 0.0);
            }
            RoleKind::Store(kind) => kind,
        };
        let writes = load.writes() + load.transaction_writes();
        let (own, other) = match kind {
            StoreKind::Kv => (writes * costs.kv_write_us, 0.0),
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
        (own / shards + reads * costs.kv_get_us, other / shards)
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
        let each = costs.index_memory_bytes + load.marks_per_entity * costs.index_mark_bytes;
        let whole = load.entities * each + load.writes() * costs.index_recent_bytes;
        ROLE_MEMORY + whole / f64::from(shape.shards.index)
    }
}
