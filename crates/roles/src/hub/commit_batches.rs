//! Splits each verdict batch into a commit batch for each stripe, and serves those to the stripes.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use meridian_model::{Cluster, FoldNumber, Index, Instant, Peer, Stripe, Write, codec};
use meridian_protocol::Effect;
use meridian_protocol::disk::TapeId;
use meridian_protocol::records::{self, FoldLayout, Verdict, VerdictBatch};
use meridian_protocol::work::Work;
use meridian_replication::{CommittedTape, Publisher, RecordSource};

/// The latest verdict batches are kept split, since every stripe is about to want them.
const SPLIT_VERDICT_BATCHES: usize = 16;
pub(crate) const SPLIT_BYTES: usize = 8 << 20;

pub(super) struct CommitBatchPublisher {
    cluster: Arc<Cluster>,
    pub(super) publisher: Publisher,
    split: VecDeque<(FoldNumber, Vec<Bytes>)>,
    split_bytes: usize,
}

impl CommitBatchPublisher {
    pub(super) fn new(cluster: Arc<Cluster>) -> Self {
        let publisher = Publisher::new(TapeId::CommitBatches);
        Self { cluster, publisher, split: VecDeque::new(), split_bytes: 0 }
    }

    pub(super) fn learn(&mut self, fold: FoldNumber, batch: &VerdictBatch) {
        Work::VerdictsLearned.count(batch.verdicts.len());
        let weight =
            |commit_batches: &[Bytes]| commit_batches.iter().map(Bytes::len).sum::<usize>();
        let commit_batches = split(&self.cluster, batch);
        self.split_bytes += weight(&commit_batches);
        while (self.split.len() == SPLIT_VERDICT_BATCHES || self.split_bytes > SPLIT_BYTES)
            && let Some((_, oldest)) = self.split.pop_front()
        {
            self.split_bytes -= weight(&oldest);
        }
        self.split.push_back((fold, commit_batches));
    }

    pub(super) fn tick(
        &mut self,
        now: Instant,
        verdict_batches: CommittedTape<'_>,
        effects: &mut Vec<Effect>,
    ) {
        let mut source =
            CommitBatchSource { cluster: &self.cluster, split: &self.split, verdict_batches };
        self.publisher.tick(now, &mut source, effects);
    }
}

struct CommitBatchSource<'a> {
    cluster: &'a Cluster,
    split: &'a VecDeque<(FoldNumber, Vec<Bytes>)>,
    verdict_batches: CommittedTape<'a>,
}

impl RecordSource for CommitBatchSource<'_> {
    fn extent(&self) -> (Index, Index) {
        self.verdict_batches.extent()
    }

    fn read_for(&mut self, reader: Peer, first: Index, max_bytes: usize) -> Vec<Bytes> {
        let Peer::Stripe { stripe, .. } = reader else {
            unreachable!("only stripes follow commit batches")
        };
        let part_of = |(fold, batch): (u64, &Bytes)| {
            let cached = self.split.iter().rfind(|(split, _)| split.0 == fold);
            let uncached =
                || split(self.cluster, &records::read(batch)).swap_remove(stripe.index());
            cached.map_or_else(uncached, |(_, parts)| parts[stripe.index()].clone())
        };
        let verdict_batches = { self.verdict_batches }.read_for(reader, first, max_bytes);
        (first.0..).zip(&verdict_batches).map(part_of).collect()
    }
}

/// Encodes each stripe's [`CommitBatch`](records::CommitBatch). Every transactional write passes
/// through here, so none is cloned. The test compares this with the obvious way.
fn split(cluster: &Cluster, batch: &VerdictBatch) -> Vec<Bytes> {
    let VerdictBatch { layout, horizon, verdicts, import, date } = batch;
    Work::VerdictsSplit.count(verdicts.len());
    let mut parts: Vec<Vec<(&Verdict, &Write)>> = vec![Vec::new(); cluster.stripes().len()];
    for verdict in verdicts {
        for write in &verdict.writes {
            parts[cluster.stripe_of(&write.entity).index()].push((verdict, write));
        }
    }
    let mut buffer = Vec::new();
    let commit_batch = |(stripe, part): (Stripe, Vec<(&Verdict, &Write)>)| {
        let runs = Vec::from_iter(layout.runs.iter().filter(|run| run.growth.stripe == stripe));
        let entries = part.chunk_by(|a, b| a.0.position == b.0.position);
        let FoldLayout { after, through, parent, hash, time, .. } = layout;
        let start = (after, through, parent, hash, time, horizon, runs);
        buffer.clear();
        // A list is encoded as its length, and then its items.
        codec::encode_into(&(start, entries.clone().count()), &mut buffer);
        for writes in entries {
            let Verdict { position, origin, idempotency_key, .. } = writes[0].0;
            let header = (position, origin, idempotency_key.id.public(), writes.len());
            codec::encode_into(&header, &mut buffer);
            writes.iter().for_each(|(_, write)| codec::encode_into(write, &mut buffer));
        }
        codec::encode_into(&(import, date), &mut buffer);
        Bytes::copy_from_slice(&buffer)
    };
    cluster.stripes().zip(parts).map(commit_batch).collect()
}

#[cfg(test)]
mod tests {
    use meridian_model::api::IdempotencyKey;
    use meridian_model::cluster::ClusterFile;
    use meridian_model::{ClusterId, Date, Entry, Origin, Outcome, Position, Region, RequestId};
    use meridian_protocol::CorrelationId;
    use meridian_protocol::records::{
        BatchRun, CommitBatch, LogHash, ReplyTo, StripeGrowth, Watermark,
    };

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
        };
        for (stripe, commit_batch) in cluster.stripes().zip(split(&cluster, &batch)) {
            let entry = |Verdict { position, origin, idempotency_key, mut writes, .. }| {
                writes.retain(|write| cluster.stripe_of(&write.entity) == stripe);
                let id = idempotency_key.id.public();
                (!writes.is_empty()).then_some(Entry { position, origin, id, writes })
            };
            let VerdictBatch { layout, horizon, verdicts, import, date } = batch.clone();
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
