//! Serves each store shard its committed entries, in position order.
//!
//! The feed is not stored. It is joined on demand from the commit batches and the batches, so a
//! store that is twenty minutes behind reads the same records as one that has caught up.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use meridian_flow::Usage;
use meridian_model::{Buckets, Cluster, FoldNumber, Index, Instant, Peer, Region, StoreKind};
use meridian_protocol::disk::TapeId;
use meridian_protocol::timing::{BEAT, HEARTBEAT};
use meridian_protocol::{Effect, FlowMessage, Message, SendTo, TapeMessage};
use meridian_replication::{CommittedTape, Publisher, RecordSource};

use super::splice::splice;
use super::{ADVANCE_BYTES, RegionBatches};
use crate::hubs_of;

/// The records that were made last are kept, for the stores that are a little behind their first reader.
const CACHED: usize = 512;
/// A record is also made for any reader that has acked one of this many folds before it.
const NEAR_FOLDS: u64 = 128;
pub(crate) const CACHED_BYTES: usize = 8 << 20;
/// What an empty record counts for against the size of one read.
const RECORD_BYTES: usize = 512;

#[derive(Default)]
struct FeedCache {
    records: BTreeMap<(Index, Buckets), Bytes>,
    /// Their keys, in the order that they were made.
    order: VecDeque<(Index, Buckets)>,
    bytes: usize,
}

pub(super) struct Feed {
    pub(super) cluster: Arc<Cluster>,
    pub(super) publisher: Publisher,
    /// The buckets of each reader, and the last fold that it has acked.
    readers: BTreeMap<Peer, (Buckets, Index)>,
    cache: FeedCache,
    /// What each store last said of its applying.
    pub(super) usages: BTreeMap<Peer, Usage>,
    /// The log is over its budget, so stores are fed faster. The owner updates this.
    pub(super) is_pressed: bool,
}

impl Feed {
    pub(super) fn new(cluster: Arc<Cluster>) -> Self {
        let (readers, cache, usages, is_pressed) = Default::default();
        Self {
            cluster,
            publisher: Publisher::new(TapeId::Feed),
            readers,
            cache,
            usages,
            is_pressed,
        }
    }

    pub(super) fn requested(&mut self, now: Instant, from: Peer, message: &TapeMessage) {
        self.publisher.requested(now, from, message);
        match *message {
            TapeMessage::Follow { after, .. } => {
                self.readers.insert(from, (buckets_of(&self.cluster, from), after))
            }
            _ => self.readers.remove(&from),
        };
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        commit_batches: CommittedTape<'_>,
        (base, fed): (FoldNumber, FoldNumber),
        batches: &RegionBatches,
        effects: &mut Vec<Effect>,
    ) {
        let Self { ref cluster, ref readers, ref mut cache, is_pressed, .. } = *self;
        let mut source =
            FeedSource { cluster, readers, cache, commit_batches, base, fed, batches, is_pressed };
        self.publisher.tick(now, &mut source, effects);
    }

    /// Tells the region's hubs of each store, with its queue as that is seen from here, which includes
    /// the sockets. No writer waits for a copy in PostgreSQL.
    pub(super) fn report_usages(&self, region: Region, effects: &mut Vec<Effect>) {
        let own =
            self.publisher.queues().filter(|(store, _)| self.cluster.postgres(*store).is_none());
        let with_queue =
            |(store, queue)| Some((store, Usage { queue, ..*self.usages.get(&store)? }));
        let all = Vec::from_iter(own.filter_map(with_queue));
        for hub in hubs_of(&self.cluster, region).filter(|_| !all.is_empty()) {
            effects.send(hub, Message::Flow(FlowMessage::Stores(all.clone())));
        }
    }
}

fn is_urgent(reader: Peer) -> bool {
    matches!(reader, Peer::Store { kind: StoreKind::Kv, .. })
}

struct FeedSource<'a> {
    cluster: &'a Cluster,
    readers: &'a BTreeMap<Peer, (Buckets, Index)>,
    cache: &'a mut FeedCache,
    commit_batches: CommittedTape<'a>,
    base: FoldNumber,
    fed: FoldNumber,
    batches: &'a RegionBatches,
    is_pressed: bool,
}

impl RecordSource for FeedSource<'_> {
    fn extent(&self) -> (Index, Index) {
        (self.base.into(), self.fed.into())
    }

    fn growth_bytes(&self) -> usize {
        ADVANCE_BYTES as usize
    }

    /// Transactions read the key-value store. The others are fed less often, and so more cheaply,
    /// unless they say that a query is waiting.
    fn interval(&self, reader: Peer) -> Duration {
        match reader {
            Peer::Store { kind: StoreKind::Kv, .. } => Duration::ZERO,
            _ if self.is_pressed => BEAT,
            Peer::Store { kind: StoreKind::Archive, .. } => HEARTBEAT,
            _ => 2 * BEAT,
        }
    }

    /// Any store that waited might be left behind by a log that is over its budget.
    fn is_urgent(&self, reader: Peer) -> Option<bool> {
        Some(is_urgent(reader) || self.is_pressed)
    }

    fn read_for(&mut self, reader: Peer, first: Index, max_bytes: usize) -> Vec<Bytes> {
        let buckets = buckets_of(self.cluster, reader);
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

impl FeedSource<'_> {
    fn record(&mut self, fold: Index, buckets: Buckets) -> Bytes {
        if let Some(record) = self.cache.records.get(&(fold, buckets)) {
            return record.clone();
        }
        let near = self.readers.values().filter(|(_, it)| (1..=NEAR_FOLDS).contains(&(fold - *it)));
        let is_wanted =
            |it: &Buckets| *it != buckets && !self.cache.records.contains_key(&(fold, *it));
        let others = BTreeSet::from_iter(near.map(|(other, _)| *other).filter(is_wanted));
        let shards = Vec::from_iter([buckets].into_iter().chain(others));
        let commit_batch =
            self.commit_batches.get(fold).expect("the feed lies within the commit batches");
        let batches = |run: &_| self.batches.in_run(run).collect();
        let records = splice(&commit_batch, batches, &shards, CACHED_BYTES);
        let wanted = records[0].clone();
        shards.into_iter().zip(records).for_each(|(shard, it)| self.cache.keep(fold, shard, it));
        wanted
    }
}

impl FeedCache {
    fn keep(&mut self, fold: Index, shard: Buckets, record: Bytes) {
        self.bytes += record.len();
        self.records.insert((fold, shard), record);
        self.order.push_back((fold, shard));
        while (self.records.len() > CACHED || self.bytes > CACHED_BYTES)
            && let Some(oldest) = self.order.pop_front()
        {
            self.bytes -= self.records.remove(&oldest).expect("a record is kept only once").len();
        }
    }
}

/// Which of its stripe's writes a store takes.
fn buckets_of(cluster: &Cluster, reader: Peer) -> Buckets {
    let Peer::Store { kind, shard, .. } = reader else { unreachable!("only stores are fed") };
    let is_whole_stripe =
        cluster.set_of(reader).is_some_and(|it| it.count == cluster.file().stripes);
    if is_whole_stripe { Buckets::ALL } else { cluster.shard_buckets(kind, shard) }
}
