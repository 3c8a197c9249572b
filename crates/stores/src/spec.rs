//! A store's identity and settings.

use std::time::Duration;

use meridian_model::cluster::RoleName;
use meridian_model::durations::Scaled;
use meridian_model::{Attributes, Buckets, Cluster, Format, Name, Position, Shard, StoreKind};
use meridian_storage::engine::{EngineTuning, RESERVED};

use crate::{IndexTuning, SaveUrgency};

/// How long a snapshot can be read, and followed by a watch, whatever the cluster's retention.
const SNAPSHOT_LIFE: Duration = Duration::from_secs(5 * 60);

#[derive(Clone, Debug)]
pub struct StoreSpec {
    pub kind: StoreKind,
    pub buckets: Buckets,
    pub attributes: Attributes,
    /// Their names, in the cluster file's order.
    pub regions: Vec<Name>,
    /// That of its [set](meridian_model::cluster::ShardSet).
    pub purged_through: Position,
    pub tuning: Tuning,
}

impl StoreSpec {
    pub fn new(cluster: &Cluster, kind: StoreKind, shard: Shard, tuning: Tuning) -> Self {
        let buckets = cluster.shard_buckets(kind, shard);
        let regions = cluster.regions().map(|region| cluster.region_name(region).into()).collect();
        let index =
            cluster.set_of(RoleName::Store(kind, shard)).filter(|_| kind == StoreKind::Index);
        let attributes = index.map_or(cluster.attributes(), |set| &set.attributes).clone();
        let purged_through = cluster.purge_of(RoleName::Store(kind, shard));
        Self { kind, buckets, attributes, regions, purged_through, tuning }
    }

    pub(crate) fn format(&self) -> Format {
        Format::Store(self.kind)
    }
}

/// Copies of a shard may differ in all of these. Durations are in log time.
#[derive(Clone, Copy, Debug)]
pub struct Tuning {
    /// A position stays readable for at least this long after the log has passed it. The index may
    /// keep less: see [`IndexTuning`].
    pub retention: Duration,
    /// A tombstone is kept for at least this long, and never for less than `retention`.
    pub removals: Duration,
    /// The stream keeps an entry for this long, in place of `retention`, if `stream_bytes` allows.
    pub stream_retention: Duration,
    /// The most that the stream's entries may take.
    pub stream_bytes: u64,
    /// The saved watermark lags by at most this much, so that the log can be trimmed.
    pub save_every: Duration,
    /// An archive renews the base from which it replays at most this often.
    pub base_every: Duration,
    /// Unsaved data is worth saving at this size. A store holds up to three times as much.
    pub save_bytes: usize,
    /// Memory for caches. An engine's filters and indexes take about 2% of the size of its files.
    pub cache_bytes: usize,
    /// The target size of an SST, before compression.
    pub table_bytes: usize,
    pub chunk_bytes: usize,
    /// A key-value copy gives each attribute of a larger entity a row of its own.
    pub split_bytes: usize,
    /// Each time that such an entity has lost attributes of this weight, about two thousand of them,
    /// some of those that are left are copied to where a whole read need not pass the tombstones.
    pub live_view_bytes: usize,
    /// A scan that has passed this many removed entities in a row leaps the rest, if an earlier one has walked them.
    pub empty_range_entities: usize,
    /// Seeds random choices, so that no client can predict them.
    pub seed: u64,
    /// See [`EngineTuning::append_only_from`].
    pub append_only_from: u8,
    pub index: IndexTuning,
}

impl Tuning {
    /// For one copy of one shard that may take about `memory` bytes.
    pub fn within(memory: usize) -> Self {
        Self {
            retention: SNAPSHOT_LIFE,
            removals: Duration::from_secs(60 * 60),
            stream_retention: Duration::from_secs(24 * 60 * 60),
            stream_bytes: 1 << 30,
            save_every: Duration::from_secs(20),
            base_every: Duration::from_secs(24 * 60 * 60),
            save_bytes: (memory / 6).clamp(1 << 20, 64 << 20),
            cache_bytes: memory / 4,
            table_bytes: (memory / 12).clamp(8 << 20, 32 << 20),
            chunk_bytes: 512 << 10,
            split_bytes: 64 << 10,
            live_view_bytes: 256 << 10,
            empty_range_entities: 128,
            seed: 0,
            append_only_from: RESERVED,
            index: IndexTuning::within(memory),
        }
    }

    /// Adds jitter, so that saves come up to a quarter sooner. All the copies of a shard see the
    /// same writes, and would otherwise flush and compact at the same instant.
    #[must_use]
    pub fn scattered(self, random: u64) -> Self {
        let fraction = 1.0 - (random % 256) as f64 / 1024.0;
        let save_bytes = (self.save_bytes as f64 * fraction) as usize;
        Self { save_bytes, save_every: self.save_every.scaled(fraction), seed: random, ..self }
    }

    /// For a cluster that keeps no history older than `max_age`.
    pub(crate) fn limited_to(self, max_age: Option<Duration>) -> Self {
        let most = max_age.map_or(Duration::MAX, |age| age.max(SNAPSHOT_LIFE));
        Self { retention: self.retention.min(most), ..self }
    }

    /// For a store with `bytes` unsaved, whose last save began `age` ago. An import is saved at
    /// once, since it is too costly to repeat.
    pub(crate) fn urgency(&self, bytes: usize, age: Duration, imported: bool) -> SaveUrgency {
        if bytes >= self.full_bytes() {
            SaveUrgency::Full
        } else if bytes >= self.save_bytes || age >= self.save_every || imported {
            SaveUrgency::Due
        } else {
            SaveUrgency::NotNeeded
        }
    }

    /// With this much unsaved, a store applies nothing more until it has saved.
    pub(crate) fn full_bytes(&self) -> usize {
        2 * self.save_bytes
    }

    pub(crate) fn engine(&self) -> EngineTuning {
        let Self { save_bytes, table_bytes, append_only_from, .. } = *self;
        EngineTuning { save_bytes, table_bytes, append_only_from }
    }

    /// Makes rare events common, for tests and the simulator.
    pub fn tiny() -> Self {
        Self {
            retention: Duration::from_secs(4),
            removals: Duration::from_secs(8),
            stream_retention: Duration::from_secs(4),
            stream_bytes: 64 << 20,
            save_every: Duration::from_millis(500),
            base_every: Duration::from_secs(24 * 60 * 60),
            save_bytes: 8 << 10,
            cache_bytes: 1 << 20,
            table_bytes: 4 << 10,
            chunk_bytes: 512,
            split_bytes: 256,
            // Any less, and whole reads of small entities would leave out tombstones.
            live_view_bytes: 256 << 10,
            empty_range_entities: 1,
            seed: 0,
            append_only_from: RESERVED,
            index: IndexTuning::tiny(),
        }
    }
}

impl Default for Tuning {
    fn default() -> Self {
        Self::within(256 << 20)
    }
}
