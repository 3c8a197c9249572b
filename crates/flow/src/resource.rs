//! What calls compete for, and which of them go first.

use std::fmt;
use std::time::Duration;

use meridian_model::{Cluster, Shard, StoreKind};
use serde::{Deserialize, Serialize};

use crate::Profile;

/// In order of priority. Catching up has [what these leave](crate::Allocator::spare_share).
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
    /// The threads of the hubs that lead.
    Hubs,
    /// The threads of the stripes' leaders.
    Stripes,
    /// The slowest key-value shard, as it applies the log.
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
    pub const ALL: [Self; 7] = [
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

    /// The queueing delay to aim for when it is the bottleneck.
    pub fn target_delay(self) -> Duration {
        Duration::from_millis(match self {
            Self::ConflictWindow => 0,
            Self::KvApply => 30,
            Self::Hubs | Self::Stripes | Self::BulkLink => 50,
            Self::IndexApply => 120,
            Self::Link => 400,
        })
    }

    /// The starting rates are a few times what the planner gives one thread.
    pub(crate) fn profile(self, cluster: &Cluster) -> Profile {
        let (stripes, shards) = (cluster.stripes().len(), |kind| cluster.shards(kind).len());
        let (start, least) = match self {
            Self::Hubs => (200e3, 100.0),
            Self::Stripes => (200e3 * stripes as f64, 100.0),
            Self::KvApply => (200e3 * shards(StoreKind::Kv) as f64, 100.0),
            Self::IndexApply => (150e3 * shards(StoreKind::Index) as f64, 25.0),
            Self::ConflictWindow => (u32::MAX.into(), 16e3),
            Self::Link => (4e6 * stripes as f64, 64e3),
            Self::BulkLink => (16e6, 2e6),
        };
        let profile = Profile::new(self.target_delay(), start, least);
        if self.is_regional() { profile.known_by_its_queue() } else { profile }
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
    InFlight(Option<u8>),
    /// A gateway's memory for calls. No call waits for it, since that takes memory too.
    Memory,
    /// Room on the log's disks. No call waits for it, since another region may have some.
    Disk,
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
        self != Self::Shared(Shared::BulkLink) || class == Class::Bulk
    }
}

/// Its name in errors and metrics.
impl fmt::Display for Resource {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(match self {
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
        })
    }
}
