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

use meridian_model::cluster::RoleName;
use meridian_model::query::KeyFilter;
use meridian_model::{Instant, Position, Shard, StoreKind};

use super::Stores;
use super::plans::shards_passing;

/// Far shorter than a stream remembers a subscriber, so that a lost message does no harm.
const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct ReaderPositions {
    /// For each shard, since the last announcement.
    oldest: BTreeMap<(StoreKind, Shard), Position>,
    /// Where the snapshots that have had a page since then will be followed from. Each is announced,
    /// since a stream may have dropped the oldest, and would then ignore it.
    snapshots: BTreeSet<((StoreKind, Shard), Position)>,
    announce_at: Instant,
}

impl ReaderPositions {
    fn hold(&mut self, shard: (StoreKind, Shard), position: Position) {
        let oldest = self.oldest.entry(shard).or_insert(position);
        *oldest = position.min(*oldest);
    }
}

impl Stores {
    /// Has the stream keep the changes that a subscriber has yet to read. Not for one that may have
    /// fallen out: streams would ignore it, and not hear of the rest.
    pub(crate) fn keep_changes(&mut self, filter: &KeyFilter, after: Position) {
        for shard in shards_passing(self.cluster.serving(StoreKind::Stream), filter) {
            self.readers.hold((StoreKind::Stream, shard), after);
        }
    }

    /// Has the stream keep the changes after a snapshot that a subscriber is still reading.
    pub(crate) fn keep_changes_after_snapshot(&mut self, filter: &KeyFilter, at: Position) {
        let shards = shards_passing(self.cluster.serving(StoreKind::Stream), filter);
        self.readers.snapshots.extend(shards.map(|shard| ((StoreKind::Stream, shard), at)));
    }

    /// Has the key-value store keep a position at which pages are being read. Not for a first page,
    /// since most callers never ask for a second.
    pub(crate) fn keep_values(&mut self, at: Position) {
        let shards = self.cluster.serving(StoreKind::Kv).shards();
        shards.for_each(|shard| self.readers.hold((StoreKind::Kv, shard), at));
    }

    /// The same for the index that has this shard.
    pub(crate) fn keep_index(&mut self, shard: Shard, at: Position) {
        if let Some(set) = self.cluster.set_of(RoleName::Store(StoreKind::Index, shard)) {
            set.shards().for_each(|shard| self.readers.hold((StoreKind::Index, shard), at));
        }
    }

    /// Call it every heartbeat, with the subscribers that wait at the head but not on the tail.
    pub(crate) fn announce_readers<'a>(
        &mut self,
        now: Instant,
        waiting: impl Iterator<Item = (&'a KeyFilter, Position)>,
    ) {
        if now < self.readers.announce_at {
            return;
        }
        self.readers.announce_at = now + ANNOUNCE_EVERY;
        waiting.for_each(|(filter, after)| self.keep_changes(filter, after));
        for (shard, through) in self.tail.awaited() {
            self.readers.hold((StoreKind::Stream, shard), through);
        }
        let snapshots = std::mem::take(&mut self.readers.snapshots);
        for (shard, after) in std::mem::take(&mut self.readers.oldest).into_iter().chain(snapshots)
        {
            self.router.announce_watch(shard, after);
        }
    }
}
