//! What calls compete for, and which of them go first.

use std::fmt;
use std::time::Duration;

use meridian_model::{Cluster, Shard, StoreKind};
use serde::{Deserialize, Serialize};

use crate::Profile;

/// The usual [`Profile::floor`].
pub(crate) const CLASS_FLOOR: f64 = 0.05;

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Class {
    Transaction,
    Read,
    Write,
    /// Writes and transactions that are [heavy](meridian_model::cost::HEAVY_CHANGE).
    Bulk,
}

impl Class {
    pub const ALL: [Self; 4] = [Self::Transaction, Self::Read, Self::Write, Self::Bulk];
}

/// A resource that hubs share out among gateways. [`crate::work`] has the units.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Shared {
    /// The processors that gateways share with other roles. Only bulk changes wait for them.
    /// Other calls are [shed](crate::Shedder) instead.
    Cores,
    /// The threads of the hubs that lead.
    Hubs,
    /// The threads of the stripes' leaders.
    Stripes,
    /// The best copy of the slowest key-value shard, as it applies the log.
    KvApply,
    /// The slowest index shard, likewise.
    IndexApply,
    /// It must not fill before the furthest region's transactions have been logged.
    ConflictWindow,
    /// A region's way to the others, for writes that are acked before they have crossed it.
    Link,
    /// The same way for bulk changes, which may cause far less of a queue there.
    BulkLink,
}

impl Shared {
    pub const ALL: [Self; 8] = [
        Self::Cores,
        Self::Hubs,
        Self::Stripes,
        Self::KvApply,
        Self::IndexApply,
        Self::ConflictWindow,
        Self::Link,
        Self::BulkLink,
    ];

    /// Whether each region has its own. Otherwise every region's calls use it, in every region.
    pub fn is_regional(self) -> bool {
        matches!(self, Self::Link | Self::BulkLink)
    }

    /// Whether its usage is gathered from many machines or shards, each of which has a [`crate::StandingQueue`].
    pub fn has_many_machines(self) -> bool {
        matches!(self, Self::Cores | Self::Stripes | Self::KvApply | Self::IndexApply)
    }

    /// The queue that a class may cause. Each yields before those above it feel any limit.
    pub fn target_delay(self, class: Class) -> Duration {
        let by_class: [u64; Class::ALL.len()] = match self {
            Self::Cores => [200, 70, 35, 20],
            Self::Hubs => [120, 120, 80, 50],
            Self::Stripes | Self::KvApply => [120, 120, 50, 25],
            Self::IndexApply => [400, 400, 120, 100],
            Self::ConflictWindow => [0; _],
            Self::Link => [400; _],
            Self::BulkLink => [50; _],
        };
        Duration::from_millis(by_class[class as usize])
    }

    /// The starting rates are a few times what the planner gives one thread. The least are small parts
    /// of what any machine can do, so a queue that callers did not cause holds up no light load.
    pub(crate) fn profile(self, cluster: &Cluster, class: Class) -> Profile {
        let (stripes, shards) = (cluster.stripes().len(), |kind| cluster.shards(kind).len());
        let gateways = cluster.regions().map(|it| cluster.gateways(it).len()).sum::<usize>();
        let (start, least) = match self {
            Self::Cores => (1e6 * gateways as f64, 300.0 * gateways as f64),
            Self::Hubs => (200e3, 250.0),
            Self::Stripes => (200e3 * stripes as f64, 500.0),
            Self::KvApply => (200e3 * shards(StoreKind::Kv) as f64, 25.0),
            Self::IndexApply => (
                150e3 * shards(StoreKind::Index) as f64,
                if class == Class::Bulk { 2e3 } else { 1.0 },
            ),
            Self::ConflictWindow => (u32::MAX.into(), 16e3),
            Self::Link => (1e6 * stripes as f64, 64e3),
            Self::BulkLink => (16e6, 2e6),
        };
        let is_timed = !matches!(self, Self::Cores | Self::Hubs | Self::Stripes);
        let deepest_cut = if class < Class::Write { 0.5 } else { 0.25 };
        Profile {
            target: self.target_delay(class),
            start,
            least,
            floor: CLASS_FLOOR,
            deepest_cut,
            largest_step: crate::capacity::LARGEST_STEP,
            is_timed,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Resource {
    Shared(Shared),
    /// One shard's threads for light queries. Its answers bring its usage straight to the gateway.
    Reads(StoreKind, Shard),
    /// The bytes that a gateway has sent to the log, and has had no answer for. It bounds what an
    /// error in any capacity can let in. Each [size](meridian_model::cost::change_class) has its own.
    /// Plain writes have less of it [on saturated cores](crate::Scheduler::set_thread_busy).
    InFlight(Option<u8>),
    /// A gateway's memory for calls. No call waits for it, since that takes memory too.
    Memory,
    /// Room on the log's disks. No call waits for it, since another region may have some.
    Disk,
    /// Room for some shard of a store, in any of its copies.
    StoreDisk,
}

impl Resource {
    /// A call with much text is bulk for the index, however light it is for everything else.
    pub(crate) fn class_for(self, class: Class, amount: f64) -> Class {
        const BULK_TERMS: f64 = 32.0;
        if self == Self::Shared(Shared::IndexApply) && amount >= BULK_TERMS {
            Class::Bulk
        } else {
            class
        }
    }

    /// Whether calls of this class wait for it. Otherwise their use is only counted.
    pub(crate) fn holds_back(self, class: Class) -> bool {
        class == Class::Bulk || !matches!(self, Self::Shared(Shared::Cores | Shared::BulkLink))
    }
}

/// Its name in errors and metrics.
impl fmt::Display for Resource {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
            Self::Shared(Shared::Cores) => "cores",
            Self::Shared(Shared::Hubs) => "hubs",
            Self::Shared(Shared::Stripes) => "stripes",
            Self::Shared(Shared::KvApply) => "kv_apply",
            Self::Shared(Shared::IndexApply) => "index_apply",
            Self::Shared(Shared::ConflictWindow) => "conflict_window",
            Self::Shared(Shared::Link) => "link",
            Self::Shared(Shared::BulkLink) => "bulk_link",
            Self::Reads(kind, shard) => return write!(out, "{}_reads/{}", kind.name(), shard.0),
            Self::InFlight(_) => "in_flight",
            Self::Memory => "memory",
            Self::Disk => "disk",
            Self::StoreDisk => "store_disk",
        })
    }
}
