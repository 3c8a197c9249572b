//! Serves each store shard its committed entries, in position order.
//!
//! The feed is not stored. It is put together on demand from the shares and the batches, so a
//! store that is twenty minutes behind reads the same records as one that is level.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::{Buckets, Cluster, FoldNumber, Index, Instant, Peer, StoreKind};
use meridian_protocol::disk::TapeId;
use meridian_protocol::timing::{BEAT, HEARTBEAT};
use meridian_protocol::{Effect, Flow};
use meridian_replication::{Decided, Publisher, Reel};

use super::Batches;
use super::splice::splice;

/// The latest records are kept, since shards of different kinds often cover the same buckets.
const CACHED: usize = 32;
pub(crate) const CACHED_BYTES: usize = 8 << 20;
/// What an empty record counts for against the size of one read.
const RECORD_BYTES: usize = 512;

type Cache = VecDeque<((Index, Buckets), Bytes)>;

pub(super) struct Feed {
    cluster: Arc<Cluster>,
    publisher: Publisher,
    cache: Cache,
}

impl Feed {
    pub(super) fn new(cluster: Arc<Cluster>) -> Self {
        Self { cluster, publisher: Publisher::new(TapeId::Feed), cache: Cache::new() }
    }

    pub(super) fn requested(&mut self, now: Instant, from: Peer, flow: &Flow) {
        self.publisher.requested(now, from, flow);
    }

    pub(super) fn hurry(&mut self, reader: Peer) {
        self.publisher.hurry(reader);
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        shares: Decided<'_>,
        fed: FoldNumber,
        batches: &Batches,
        effects: &mut Vec<Effect>,
    ) {
        let (cluster, cache) = (&*self.cluster, &mut self.cache);
        self.publisher.tick(now, &mut FeedReel { cluster, cache, shares, fed, batches }, effects);
    }

    pub(super) fn is_strained(&self) -> bool {
        self.publisher.strained().any(is_urgent)
    }

    pub(super) fn wake_at(&self) -> Instant {
        self.publisher.wake_at()
    }
}

fn is_urgent(reader: Peer) -> bool {
    matches!(reader, Peer::Store { kind: StoreKind::Kv, .. })
}

struct FeedReel<'a> {
    cluster: &'a Cluster,
    cache: &'a mut Cache,
    shares: Decided<'a>,
    fed: FoldNumber,
    batches: &'a Batches,
}

impl Reel for FeedReel<'_> {
    fn extent(&self) -> (Index, Index) {
        (self.shares.base(), self.fed.into())
    }

    /// Transactions read the key-value store. The others are fed less often, and so more cheaply,
    /// unless they say that a query is waiting.
    fn pace(&self, reader: Peer) -> Duration {
        match reader {
            Peer::Store { kind: StoreKind::Kv, .. } => Duration::ZERO,
            Peer::Store { kind: StoreKind::Archive, .. } => HEARTBEAT,
            _ => 2 * BEAT,
        }
    }

    fn read_for(&mut self, reader: Peer, first: Index, max_bytes: usize) -> Vec<Bytes> {
        let Peer::Store { kind, shard, .. } = reader else { unreachable!("only stores are fed") };
        let buckets = self.cluster.shard_buckets(kind, shard);
        let is_whole_stripe = self.cluster.shards(kind).len() == self.cluster.stripes().len();
        let buckets = if is_whole_stripe { Buckets::ALL } else { buckets };
        let (mut records, mut bytes) = (Vec::new(), 0);
        for fold in (first.0..=self.fed.0).map(Index) {
            let record = self.record(fold, buckets);
            bytes += record.len() + RECORD_BYTES;
            records.push(record);
            if bytes >= max_bytes {
                break;
            }
        }
        records
    }
}

impl FeedReel<'_> {
    fn record(&mut self, fold: Index, buckets: Buckets) -> Bytes {
        if let Some((_, record)) = self.cache.iter().rfind(|(key, _)| *key == (fold, buckets)) {
            return record.clone();
        }
        let share = self.shares.get(fold).expect("the feed lies within the shares");
        let record = splice(&share, |run| self.batches.in_run(run).collect(), buckets);
        let mut bytes = record.len() + self.cache.iter().map(|(_, it)| it.len()).sum::<usize>();
        while (self.cache.len() == CACHED || bytes > CACHED_BYTES)
            && let Some((_, oldest)) = self.cache.pop_front()
        {
            bytes -= oldest.len();
        }
        self.cache.push_back(((fold, buckets), record.clone()));
        record
    }
}
