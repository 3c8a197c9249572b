//! Splits each verdict batch into a commit batch for each stripe, and serves those to the stripes.
//!
//! A batch is split as it is learned, and the parts are kept until every follower has been sent its
//! own. A stripe replica that is further behind than that copies from its peers, which store theirs.
//! If none can serve it, the hub splits old batches again: at a bounded pace, and once for all the
//! stripes that are that far behind.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use meridian_model::{Cluster, FoldNumber, Index, Instant, Peer, Stripe};
use meridian_protocol::Effect;
use meridian_protocol::disk::TapeId;
use meridian_protocol::flat::FlatVerdictBatch;
use meridian_replication::{CatchUpPace, CommittedTape, Publisher, RecordSource};

/// This many batches stay split after they have been sent, for a stripe that changes its source.
const SENT_BATCHES: usize = 16;
/// Past this size, the parts that were made first are dropped, sent or not.
pub(crate) const SPLIT_BYTES: usize = 8 << 20;
/// What a part takes in memory, beyond its bytes.
const PART_OVERHEAD: usize = 64;
/// Splitting a verdict batch takes this many times as long as reading it.
const SPLIT_COST: usize = 4;

pub(super) struct CommitBatchPublisher {
    cluster: Arc<Cluster>,
    pub(super) publisher: Publisher,
    split: SplitBatches,
    pace: CatchUpPace,
}

/// The commit batches of some folds, each by its stripe.
#[derive(Default)]
struct SplitBatches {
    parts: BTreeMap<Index, Vec<Bytes>>,
    /// The folds, in the order that they were split.
    order: VecDeque<Index>,
    bytes: usize,
}

impl SplitBatches {
    fn insert(&mut self, fold: Index, parts: Vec<Bytes>) {
        if self.parts.contains_key(&fold) {
            return;
        }
        self.bytes += weight(&parts);
        self.drop_first_while(|it, _| it.bytes > SPLIT_BYTES);
        self.parts.insert(fold, parts);
        self.order.push_back(fold);
    }

    fn drop_first_while(&mut self, is_spare: impl Fn(&Self, Index) -> bool) {
        while let Some(&fold) = self.order.front().filter(|fold| is_spare(self, **fold)) {
            self.order.pop_front();
            self.bytes -= weight(&self.parts.remove(&fold).expect("it is in the order"));
        }
    }
}

fn weight(parts: &[Bytes]) -> usize {
    parts.iter().map(|part| PART_OVERHEAD + part.len()).sum()
}

impl CommitBatchPublisher {
    pub(super) fn new(cluster: Arc<Cluster>) -> Self {
        let publisher = Publisher::new(TapeId::CommitBatches);
        Self { cluster, publisher, split: SplitBatches::default(), pace: CatchUpPace::default() }
    }

    pub(super) fn learn(&mut self, fold: FoldNumber, commit_batches: Vec<Bytes>) {
        self.split.insert(fold.into(), commit_batches);
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        verdict_batches: CommittedTape<'_>,
        effects: &mut Vec<Effect>,
    ) {
        let Self { cluster, publisher, split, pace } = self;
        let mut source = CommitBatchSource { now, cluster, split, pace, verdict_batches };
        publisher.tick(now, &mut source, effects);
        let sent = publisher.sent_to_all().unwrap_or(verdict_batches.head());
        split.drop_first_while(|it, fold| fold <= sent && it.order.len() > SENT_BATCHES);
    }
}

struct CommitBatchSource<'a> {
    now: Instant,
    cluster: &'a Cluster,
    split: &'a mut SplitBatches,
    pace: &'a mut CatchUpPace,
    verdict_batches: CommittedTape<'a>,
}

impl CommitBatchSource<'_> {
    /// Splits a portion of the verdict batches from `first` on, and returns this stripe's parts.
    fn split_again(&mut self, reader: Peer, stripe: Stripe, first: Index) -> Vec<Bytes> {
        let mut batches = self.verdict_batches.read_for(reader, first, CatchUpPace::PORTION_BYTES);
        if let Some((kept, _)) = self.split.parts.range(first..).next() {
            batches.truncate((*kept - first) as usize);
        }
        let cost = SPLIT_COST * weight(&batches);
        self.pace.spend(self.now, self.verdict_batches.head(), batches.len() as u64, cost);
        let own_part = |(fold, batch): (u64, &Bytes)| {
            let parts = FlatVerdictBatch::read(batch.clone()).commit_batches(self.cluster);
            let own = parts[stripe.index()].clone();
            self.split.insert(Index(fold), parts);
            own
        };
        (first.0..).zip(&batches).map(own_part).collect()
    }
}

impl RecordSource for CommitBatchSource<'_> {
    fn extent(&self) -> (Index, Index) {
        self.verdict_batches.extent()
    }

    fn load(&self, first: Index) -> bool {
        self.split.parts.contains_key(&first) || self.verdict_batches.load(first)
    }

    fn rationed_until(&self, first: Index) -> Option<Instant> {
        let is_split = self.split.parts.contains_key(&first);
        (!is_split).then(|| self.pace.opens_at(self.verdict_batches.head()))
    }

    fn read_for(&mut self, reader: Peer, first: Index, max_bytes: usize) -> Vec<Bytes> {
        let Peer::Stripe { stripe, .. } = reader else {
            unreachable!("only stripes follow commit batches")
        };
        if !self.split.parts.contains_key(&first) {
            return self.split_again(reader, stripe, first);
        }
        let folds = first.0..=self.verdict_batches.head().0;
        let mut parts =
            folds.map_while(|it| Some(&self.split.parts.get(&Index(it))?[stripe.index()]));
        let mut read = Vec::from_iter(parts.next().cloned());
        let mut bytes = weight(&read);
        let fits = |part: &&Bytes| {
            bytes += PART_OVERHEAD + part.len();
            bytes <= max_bytes
        };
        read.extend(parts.take_while(fits).cloned());
        read
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::api::IdempotencyKey;
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{ClusterId, Date, Entry, Origin, Outcome, Position, Region, RequestId};
    use meridian_model::{Lane, Write, codec};
    use meridian_protocol::disk::RecoveredDisk;
    use meridian_protocol::records::{
        self, BatchRun, CommitBatch, FoldLayout, LogHash, ReplyTo, StripeGrowth, Verdict,
        VerdictBatch, Watermark,
    };
    use meridian_protocol::work::Work;
    use meridian_protocol::{CorrelationId, Message, TapeMessage};
    use meridian_replication::{DiskQueue, Tape};

    use super::*;

    fn verdict(nth: u64) -> Verdict {
        let changes = [("slot", None)].into_iter().collect();
        let write = Write { entity: "".into(), removed: nth == 3, changes };
        let write = |part| Write { entity: format!("e/{nth}/{part}").into(), ..write.clone() };
        let client = ["desk", "\0gateway"][nth as usize % 2].into();
        Verdict {
            position: Position(nth),
            origin: Region(1),
            caller: ReplyTo { gateway: 0, correlation_id: CorrelationId(nth), turn_claim: None },
            idempotency_key: IdempotencyKey::new(RequestId { client, sequence: nth }, 0),
            result: Ok(Outcome::Committed { position: Position(nth) }),
            writes: (0..nth % 7).map(write).collect(),
        }
    }

    #[test]
    fn old_batches_are_split_once_for_stripes_that_are_behind_and_a_portion_in_each_turn() {
        let (stripes, folds, verdicts) = (5, 300, 40);
        let file = ClusterFile::example(ClusterId(1), &["east"], 1, stripes);
        let mut hub = CommitBatchPublisher::new(Arc::new(Cluster::new(file).unwrap()));
        let verdicts_in_a_fold = (0..verdicts as u64).map(verdict).collect();
        let batch =
            codec::encode(&VerdictBatch { verdicts: verdicts_in_a_fold, ..Default::default() });
        let portion = CatchUpPace::PORTION_BYTES / batch.len() * verdicts;
        let mut tape = Tape::open(TapeId::VerdictBatches, &RecoveredDisk::empty(), 0);
        tape.extend(vec![batch; folds], &mut DiskQueue::default());
        for stripe in (0..stripes).map(Stripe) {
            let (after, rewind) = (Index(u64::from(stripes - 1 - stripe.0) * 7), true);
            let replica = Peer::Stripe { region: Region(0), stripe, lane: Lane(0) };
            let follow = TapeMessage::Follow { after, done: after, rewind };
            hub.publisher.requested(Instant::ZERO, replica, &follow);
        }
        let (mut sent, mut split) = (Vec::new(), Vec::new());
        for millis in 0..900 {
            hub.tick(Instant::from_micros(millis * 1_000), tape.committed(), &mut sent);
            split.push(Work::VerdictsSplit.take());
        }
        assert!(split.iter().all(|in_a_turn| *in_a_turn <= portion), "{split:?}");
        assert_eq!(split.iter().sum::<usize>(), folds * verdicts);
        let records = |effect: &Effect| match effect {
            Effect::Send {
                message: Message::Tape(_, TapeMessage::Records { records, .. }),
                ..
            } => records.len(),
            other => panic!("{other:?}"),
        };
        assert_eq!(sent.iter().map(records).sum::<usize>(), 5 * folds - (7 + 14 + 21 + 28));
    }

    #[test]
    fn each_stripe_is_given_its_own_runs_and_writes() {
        let cluster = Cluster::new(ClusterFile::example(ClusterId(1), &["east"], 1, 3)).unwrap();
        let (from, to) = Default::default();
        let growth = StripeGrowth { stripe: Stripe(1), from, to };
        let run = BatchRun { origin: Origin::first(Region(0)), growth, first: Position(2) };
        let (after, through) = (Position(1), Position(400));
        let [parent, hash] = [5, 6].map(|value| LogHash { value, ..LogHash::default() });
        let batch = VerdictBatch {
            layout: FoldLayout {
                after,
                through,
                parent,
                hash,
                runs: vec![run],
                ..FoldLayout::default()
            },
            horizon: Watermark { fold: FoldNumber(7), position: after, ..Watermark::default() },
            verdicts: (2..=400).map(verdict).collect(),
            import: Some("recipe".into()),
            date: codec::Trailing(Some(Date::from_micros(9))),
            stated: codec::Trailing(Some(Default::default())),
        };
        let parts = FlatVerdictBatch::read(codec::encode(&batch)).commit_batches(&cluster);
        for (stripe, commit_batch) in cluster.stripes().zip(parts) {
            let entry = |Verdict { position, origin, idempotency_key, mut writes, .. }| {
                writes.retain(|write| cluster.stripe_of(&write.entity) == stripe);
                let id = idempotency_key.id.public();
                (!writes.is_empty()).then(|| Entry { position, origin, id, writes: writes.into() })
            };
            let VerdictBatch { layout, horizon, verdicts, import, date, .. } = batch.clone();
            let runs = Vec::from_iter((stripe == Stripe(1)).then_some(run));
            let entries = verdicts.into_iter().filter_map(entry).collect();
            let time = layout.time;
            let wanted = CommitBatch {
                after,
                through,
                parent,
                hash,
                time,
                horizon,
                runs,
                entries,
                import,
                date,
            };
            assert_eq!(records::read::<CommitBatch>(&commit_batch), wanted);
        }
    }
}
