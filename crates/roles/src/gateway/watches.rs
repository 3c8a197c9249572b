//! Tells every copy of the stream, in every region, how far back this gateway's subscribers are.
//!
//! A stream keeps what its subscribers have yet to read, but learns of them only from their queries.
//! One that waits at the head sends none, and one that fails over has sent none to its new region.
//! Nor has one that is still reading its snapshot.
//!
//! The key-value store and the index hear in the same way of a scan or a search that is being paged
//! through, and keep its position readable.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::api::{Call, Error};
use meridian_model::cluster::RoleName;
use meridian_model::query::KeyFilter;
use meridian_model::{Cluster, Instant, Position, Shard, StoreKind};

use super::reading::{self, ReadPlan};
use super::{Gateway, unavailable};

/// Far shorter than a stream remembers a subscriber, so that a lost message does no harm.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct WatchPositions {
    /// For each shard, since the last announcement.
    oldest: BTreeMap<(StoreKind, Shard), Position>,
    /// Where the snapshots that have had a page since then will be followed from. Each is announced,
    /// since a stream may have dropped the oldest, and would then ignore it.
    snapshots: BTreeSet<((StoreKind, Shard), Position)>,
    announce_at: Instant,
}

impl WatchPositions {
    /// Not for a subscriber that may have fallen out: streams would ignore it, and not hear of the rest.
    pub(super) fn record(&mut self, cluster: &Cluster, filter: &KeyFilter, after: Position) {
        for shard in reading::shards_passing(cluster.serving(StoreKind::Stream), filter) {
            self.hold((StoreKind::Stream, shard), after);
        }
    }

    /// Call it when a read at `at` has been answered. A first page holds only a watch's stream, since
    /// most callers never ask for a second.
    pub(super) fn record_page(
        &mut self,
        cluster: &Cluster,
        call: &Call,
        plan: &ReadPlan,
        at: Position,
    ) {
        if let Call::Scan { filter, for_watch: true, .. } = call
            && matches!(plan, ReadPlan::Whole | ReadPlan::ArchiveScan { .. })
        {
            let shards = reading::shards_passing(cluster.serving(StoreKind::Stream), filter);
            self.snapshots.extend(shards.map(|shard| ((StoreKind::Stream, shard), at)));
        }
        let values = Some(cluster.serving(StoreKind::Kv));
        let sets = match (call, plan) {
            (Call::Search { search, page: Some(_), .. }, ReadPlan::Search { first }) => [
                cluster.set_of(RoleName::Store(StoreKind::Index, *first)),
                values.filter(|_| !search.attributes.is_empty()),
            ],
            (Call::Scan { after: Some(_), .. }, ReadPlan::Whole) => [None, values],
            _ => return,
        };
        for set in sets.into_iter().flatten() {
            set.shards().for_each(|shard| self.hold((set.kind, shard), at));
        }
    }

    fn hold(&mut self, shard: (StoreKind, Shard), position: Position) {
        let oldest = self.oldest.entry(shard).or_insert(position);
        *oldest = position.min(*oldest);
    }
}

impl Gateway {
    /// Out of touch, a gateway cannot tell an idle log from one that has gone on without it.
    pub(super) fn require_in_touch(&self, now: Instant) -> Result<(), Error> {
        if self.is_isolated(now) {
            return Err(unavailable("this gateway is cut off from its region"));
        }
        self.view.require_open()
    }

    /// Call it every heartbeat.
    pub(super) fn announce_watches(&mut self, now: Instant) {
        if now < self.watches.announce_at {
            return;
        }
        self.watches.announce_at = now + ANNOUNCE_EVERY;
        for task in self.waiting.iter().filter_map(|id| self.tasks.get(id)) {
            if let Call::Events { filter, after: Some(after), .. } = &task.call
                && *after >= self.view.head()
            {
                self.watches.record(&self.cluster, filter, *after);
            }
        }
        for (shard, through) in self.tail.awaited() {
            self.watches.hold((StoreKind::Stream, shard), through);
        }
        let snapshots = std::mem::take(&mut self.watches.snapshots);
        for (shard, after) in std::mem::take(&mut self.watches.oldest).into_iter().chain(snapshots)
        {
            self.queries.announce_watch(shard, after);
        }
    }
}
