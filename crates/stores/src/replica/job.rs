//! The work that a replica asks its host to do on its store. All decoding and all IO happen here.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use meridian_flow::Usage;
use meridian_model::query::{Query, QueryAnswer, QueryBudget, QueryError};
use meridian_model::{
    Attributes, Buckets, LogTime, Peer, Position, RestoredHistory, StoreKind, codec, limits,
};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{FeedBatch, Watermark};
use meridian_protocol::{CorrelationId, Message};

use super::donor::{ChunkJob, ChunkResult, MAX_TRANSFERS};
use super::queries::WaitingQuery;
use super::recipient::RestoreProgress;
use super::replayer::{ReplayJob, ReplayOutcome};
use super::spool::{Segment, Spool, TransferHeader};
use super::spooler::{SpoolJob, SpoolOutcome};
use super::{apply_usage, feed};
use crate::engine_store::parts;
use crate::{
    AnswerError, AnswerResult, Chunk, QueryMeter, Recipes, Result, SaveUrgency, Store, StoreError,
};

/// Answers to one gateway share a message until it is this large.
const MESSAGE_BYTES: usize = 1 << 20;
const SMALL_APPLY_BYTES: usize = 192 << 10;
const SMALL_ANSWER_QUERIES: usize = 32;

/// Each class has its own threads: its jobs must never wait for those of another class.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum JobClass {
    /// Applies, imports, restores and replays.
    Apply,
    Save,
    /// See [`Store::compact`].
    Compact,
    /// Light gets, which transactions wait for, and events. No get waits for the disk here.
    Urgent,
    /// The gets that must wait for the disk, one to a job.
    Disk,
    /// Light searches, histories and scans.
    Query,
    /// Queries of any kind that have needed this budget.
    Costly(QueryBudget),
    /// Reads of the whole store, which may take minutes.
    Digest,
    /// Reads a checkpoint's chunks for a sibling.
    Checkpoint,
    /// Writes and reads the spool of a copy that is being seeded.
    Spool,
}

impl JobClass {
    pub const ALL: [Self; 12] = [
        Self::Apply,
        Self::Save,
        Self::Compact,
        Self::Urgent,
        Self::Disk,
        Self::Query,
        Self::Costly(QueryBudget::Medium),
        Self::Costly(QueryBudget::Heavy),
        Self::Costly(QueryBudget::Unlimited),
        Self::Digest,
        Self::Checkpoint,
        Self::Spool,
    ];

    /// The most jobs that ever run at once, and so the most threads worth having.
    pub fn width(self) -> usize {
        match self {
            // Enough to keep a solid-state disk busy.
            Self::Disk => 32,
            Self::Urgent => 4,
            Self::Query
            | Self::Costly(QueryBudget::Medium | QueryBudget::Unlimited)
            | Self::Digest => 2,
            Self::Checkpoint => MAX_TRANSFERS,
            Self::Apply | Self::Save | Self::Compact | Self::Costly(_) | Self::Spool => 1,
        }
    }
}

pub struct StoreJob(pub(super) JobKind);

pub(super) enum JobKind {
    /// The records that come next after what the store has applied.
    Apply {
        records: Vec<Bytes>,
        kind: StoreKind,
        importer: Arc<Importer>,
        attributes: Arc<Attributes>,
    },
    SetDisputed(bool),
    Save,
    /// With the retention.
    Compact(Option<Duration>, LogTime),
    Answer {
        class: JobClass,
        requests: Vec<WaitingQuery>,
        usage: Usage,
    },
    /// One query, which the replica can monitor and cancel.
    AnswerCostly {
        request: QueuedQuery,
        usage: Usage,
        meter: Arc<QueryMeter>,
    },
    Digest {
        at: Position,
        query: Query,
        meter: Arc<QueryMeter>,
    },
    ReadChunk(ChunkJob),
    Restore {
        transfer: u64,
        source: RestoreSource,
    },
    Replay(Box<ReplayJob>),
    Spool(Box<SpoolJob>),
}

pub(super) enum RestoreSource {
    Arrived(Chunk),
    Spool(Arc<Spool>, Vec<Segment>, Box<TransferHeader>),
}

/// Call it before a seeding shows a position, which the log may have lost since it was sent.
pub(super) fn close_until_confirmed(store: &dyn Store) -> Result<()> {
    if store.is_disputed() == Some(false) { store.set_disputed(true) } else { Ok(()) }
}

impl RestoreSource {
    /// Returns whether the restore is complete.
    fn restore(self, store: &dyn Store) -> Result<bool> {
        let restore = |chunk: &Chunk| {
            if chunk.last {
                close_until_confirmed(store)?;
            }
            store.restore(chunk).map(|()| chunk.last)
        };
        match self {
            Self::Arrived(chunk) => restore(&chunk),
            Self::Spool(spool, segments, header) => {
                segments.iter().try_fold(false, |_, segment| {
                    spool
                        .chunks(segment, *header)?
                        .iter()
                        .try_fold(false, |_, chunk| restore(chunk))
                })
            }
        }
    }
}

#[derive(Clone)]
pub(super) struct QueuedQuery {
    pub(super) from: Peer,
    pub(super) id: CorrelationId,
    pub(super) at: Position,
    pub(super) budget: QueryBudget,
    pub(super) holder: u32,
    pub(super) query: Query,
}

pub(super) type QueryResponse = Result<QueryAnswer, QueryError>;

pub struct JobDone {
    /// The host sets this for a [`JobClass::Apply`]. It tells the store's capacity.
    pub processor_time: Option<Duration>,
    pub(super) outcome: JobOutcome,
    replies: Vec<(Peer, Message)>,
}

pub(super) enum JobOutcome {
    /// Unless it is `complete`, the job stopped at a record that is malformed, or `is_foreign`: from
    /// another branch of the log.
    Applied {
        mark: Watermark,
        complete: bool,
        is_foreign: bool,
        /// Or at the restore of a history that the store lacks.
        lacks: Option<RestoredHistory>,
        work: f64,
        urgency: SaveUrgency,
        wants_compaction: bool,
    },
    DisputeSet(bool),
    Saved {
        mark: Watermark,
        urgency: SaveUrgency,
    },
    Compacted {
        has_more: bool,
    },
    /// It needs a file that cannot be read just now, for this reason.
    CompactionBlocked(String),
    /// With the gets that were deferred to [`JobClass::Disk`].
    Answered(JobClass, Vec<WaitingQuery>),
    AnsweredCostly(Arc<QueryMeter>),
    Digested(Arc<QueryMeter>, QueryResponse),
    ChunkRead(ChunkResult),
    Spooled(SpoolOutcome),
    Restored {
        transfer: u64,
        progress: RestoreProgress,
        applied: Watermark,
        saved: Watermark,
        is_disputed: Option<bool>,
    },
    /// With no outcome if the replay was abandoned.
    Replayed {
        outcome: Option<Box<ReplayOutcome>>,
        applied: Watermark,
        saved: Watermark,
        urgency: SaveUrgency,
        is_disputed: Option<bool>,
    },
}

impl JobDone {
    /// A host may send these from the thread that ran the job, which spares a get one hand-off.
    /// The replica sends any that are left.
    pub fn replies(&mut self) -> impl Iterator<Item = (Peer, Message)> + '_ {
        self.replies.drain(..)
    }
}

impl StoreJob {
    pub fn job_class(&self) -> JobClass {
        match &self.0 {
            JobKind::Apply { .. }
            | JobKind::SetDisputed(_)
            | JobKind::Restore { .. }
            | JobKind::Replay(_) => JobClass::Apply,
            JobKind::Save => JobClass::Save,
            JobKind::Compact(..) => JobClass::Compact,
            JobKind::Answer { class, .. } => *class,
            JobKind::AnswerCostly { request, .. } => JobClass::Costly(request.budget),
            JobKind::Digest { .. } => JobClass::Digest,
            JobKind::ReadChunk(_) => JobClass::Checkpoint,
            JobKind::Spool(_) => JobClass::Spool,
        }
    }

    /// Whether the job is only a few urgent queries, or a few records to apply.
    pub fn is_small(&self) -> bool {
        match &self.0 {
            JobKind::Apply { records, .. } => {
                records.iter().map(Bytes::len).sum::<usize>() <= SMALL_APPLY_BYTES
            }
            JobKind::Answer { class, requests, .. } => {
                *class == JobClass::Urgent && requests.len() <= SMALL_ANSWER_QUERIES
            }
            _ => false,
        }
    }

    /// Makes a digest call `pause` often, at points where it blocks nobody.
    pub fn throttle(&self, pause: impl Fn() + Send + Sync + 'static) {
        if let JobKind::Digest { meter, .. } = &self.0 {
            meter.throttle(pause);
        }
    }

    /// After an error, drop the replica and its store, and do what the error says.
    pub fn run(self, store: &dyn Store) -> Result<JobDone> {
        let mut replies = Vec::new();
        let outcome = match self.0 {
            JobKind::Apply { records, kind, importer, attributes } => {
                let before = store.applied().fold;
                let batches = apply(store, kind, &records, &importer)?;
                let (complete, work) = (
                    batches.len() == records.len(),
                    apply_usage::work_in(&batches, kind, &attributes),
                );
                let (mark, urgency) = (store.applied(), store.save_urgency());
                let next = records.get((mark.fold - before) as usize);
                let next = next.and_then(|record| feed::decode(record, kind));
                let restore = next.as_ref().and_then(FeedBatch::restore);
                let is_foreign =
                    next.is_some_and(|it| parts::rest(it, mark.position).parent != mark.hash);
                let lacks = restore.filter(|_| !is_foreign).map(|restore| restore.history);
                let wants_compaction = store.wants_compaction();
                JobOutcome::Applied {
                    mark,
                    complete,
                    is_foreign,
                    lacks,
                    work,
                    urgency,
                    wants_compaction,
                }
            }
            JobKind::SetDisputed(is_disputed) => {
                store.set_disputed(is_disputed)?;
                JobOutcome::DisputeSet(is_disputed)
            }
            JobKind::Save => {
                store.save()?;
                JobOutcome::Saved { mark: store.saved(), urgency: store.save_urgency() }
            }
            JobKind::Compact(retention, confirmed) => {
                store.limit_ageing(confirmed);
                match store.compact(retention) {
                    Err(StoreError::Unreadable(why)) => JobOutcome::CompactionBlocked(why),
                    stepped => JobOutcome::Compacted { has_more: stepped? },
                }
            }
            JobKind::Answer { class, requests, usage } => {
                let mut left = Vec::new();
                replies = answer(store, (class, usage), requests, &mut left)?;
                JobOutcome::Answered(class, left)
            }
            JobKind::AnswerCostly { request, usage, meter } => {
                let QueuedQuery { from, id, at, query, .. } = request;
                let response = for_client(store.answer_under(&meter, at, &query))?;
                let answers = vec![(id, response)];
                if !meter.is_abandoned() {
                    let applied = store.applied().point();
                    replies.push((from, Message::Answers { applied, usage, answers }));
                }
                JobOutcome::AnsweredCostly(meter)
            }
            JobKind::Digest { at, query, meter } => {
                let response = for_client(store.answer_under(&meter, at, &query))?;
                JobOutcome::Digested(meter, response)
            }
            JobKind::ReadChunk(job) => JobOutcome::ChunkRead(job.run(store)?),
            JobKind::Spool(job) => JobOutcome::Spooled(job.run()?),
            JobKind::Replay(job) => {
                let outcome = job.run(store)?.map(Box::new);
                let (applied, saved) = (store.applied(), store.saved());
                let (urgency, is_disputed) = (store.save_urgency(), store.is_disputed());
                JobOutcome::Replayed { outcome, applied, saved, urgency, is_disputed }
            }
            JobKind::Restore { transfer, source } => {
                let progress = match source.restore(store) {
                    Ok(true) => RestoreProgress::Finished,
                    Ok(false) => RestoreProgress::Taken,
                    Err(StoreError::Diverged) => RestoreProgress::Diverged,
                    Err(StoreError::BadCheckpoint) => RestoreProgress::Refused,
                    Err(failure) => return Err(failure),
                };
                let (applied, saved) = (store.applied(), store.saved());
                let is_disputed = store.is_disputed();
                JobOutcome::Restored { transfer, progress, applied, saved, is_disputed }
            }
        };
        Ok(JobDone { processor_time: None, outcome, replies })
    }
}

/// Returns the records that it applied.
fn apply(
    store: &dyn Store,
    kind: StoreKind,
    records: &[Bytes],
    importer: &Importer,
) -> Result<Vec<FeedBatch>> {
    let Watermark { position: mut reached, mut hash, .. } = store.applied();
    let decode = |record: &Bytes| {
        let batch = parts::rest(feed::decode(record, kind)?, reached);
        let batch = Some(batch).filter(|it| it.parent == hash && is_well_formed(reached, it))?;
        (reached, hash) = (batch.through, batch.hash);
        Some(batch)
    };
    let mut batches: Vec<FeedBatch> = records.iter().map_while(decode).collect();
    if Bug::ApplyTwice.is_planted() {
        batches.iter_mut().for_each(|batch| batch.entries.extend_from_within(..));
    }
    for batch in batches.iter_mut().filter(|_| Bug::SkipAfterGap.is_planted()) {
        let first = batch.hash.timeline.floor().next();
        batch.entries.retain(|entry| entry.position != first);
    }
    let mut applied = 0;
    for run in batches.chunk_by(|_, next| next.import.is_none()) {
        if let Some(restore) = run[0].restore() {
            if kind != StoreKind::Stream && store.staged() != Some(restore.history) {
                break;
            }
        } else if let Some(recipe) = &run[0].import {
            importer.import(store, recipe)?;
        }
        store.apply(store.applied().fold.next(), run)?;
        applied += run.len();
    }
    batches.truncate(applied);
    Ok(batches)
}

/// A store panics on a batch that does not follow, and nothing from the network may cause a panic.
fn is_well_formed(reached: Position, batch: &FeedBatch) -> bool {
    let positions = batch.entries.iter().map(|entry| entry.position);
    let bounded = [batch.after].into_iter().chain(positions).chain([batch.through.next()]);
    let mut writes = batch.entries.iter().flat_map(|entry| &entry.writes);
    batch.after == reached
        && bounded.is_sorted_by(|earlier, later| earlier < later)
        && (batch.import.is_none() || reached == Position::ZERO)
        && writes.all(|write| write.entity.len() <= limits::KEY_BYTES)
}

/// Separates the errors that go to the client from those that go to the host.
fn for_client(result: AnswerResult) -> Result<QueryResponse> {
    match result {
        Ok(answer) => Ok(Ok(answer)),
        Err(AnswerError::Query(error)) => Ok(Err(error)),
        Err(AnswerError::Store(StoreError::Unreadable(_))) => Ok(Err(QueryError::Unavailable)),
        Err(AnswerError::Store(failure)) => Err(failure),
    }
}

fn answer(
    store: &dyn Store,
    (class, usage): (JobClass, Usage),
    requests: Vec<WaitingQuery>,
    left: &mut Vec<WaitingQuery>,
) -> Result<Vec<(Peer, Message)>> {
    let mut replies = Vec::new();
    let mut gathered = BTreeMap::<Peer, (Vec<_>, usize)>::new();
    let message = |answers| Message::Answers { applied: store.applied().point(), usage, answers };
    for waiting in requests {
        let QueuedQuery { from, id, at, budget, ref query, .. } = waiting.request;
        let meter = QueryMeter::new(budget);
        let meter = if class == JobClass::Urgent { meter.without_waiting() } else { meter };
        let result = match for_client(store.answer_under(&meter, at, query)) {
            Err(StoreError::WouldBlock) => {
                left.push(waiting);
                continue;
            }
            result => result?,
        };
        let (answers, bytes) = gathered.entry(from).or_default();
        *bytes += codec::encoded_len(&result);
        answers.push((id, result));
        if *bytes >= MESSAGE_BYTES {
            replies.extend(gathered.remove(&from).map(|(answers, _)| (from, message(answers))));
        }
    }
    replies.extend(gathered.into_iter().map(|(to, (answers, _))| (to, message(answers))));
    Ok(replies)
}

/// Runs an import, and reports its progress to the replica meanwhile.
pub(super) struct Importer {
    recipes: Recipes,
    buckets: Buckets,
    done: AtomicU64,
    /// 0 unless an import is under way.
    of: AtomicU64,
}

impl Importer {
    pub(super) fn new(recipes: Recipes, buckets: Buckets) -> Self {
        Self { recipes, buckets, done: AtomicU64::new(0), of: AtomicU64::new(0) }
    }

    pub(super) fn progress(&self) -> Option<(u64, u64)> {
        let of = self.of.load(Relaxed);
        (of > 0).then(|| (self.done.load(Relaxed).min(of), of))
    }

    fn import(&self, store: &dyn Store, recipe: &str) -> Result<()> {
        let refusal = |why| StoreError::Import(format!("{recipe:?}: {why}"));
        let dataset = self.recipes.open(recipe).map_err(refusal)?;
        self.of.store(dataset.estimate(self.buckets).max(1), Relaxed);
        store.import(&*dataset, &self.done)?;
        self.of.store(0, Relaxed);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ValueRef;

    use super::*;
    use crate::{Medium, MemoryDisk, Tuning, common};

    /// One fold of 1.6 MB, in which each of ten entities is described twice.
    fn large_fold() -> Bytes {
        let entry = |nth: u64| {
            let text = format!("word{nth} {}", "fish ".repeat(16_000));
            let write =
                common::set(&(nth % 10).to_string(), "description", ValueRef::String(&text));
            common::entry(Position(2 * nth), vec![write])
        };
        let entries = (1..=20).map(entry).collect();
        codec::encode(&FeedBatch { through: Position(41), entries, ..FeedBatch::default() })
    }

    #[test]
    fn an_index_that_crashes_in_the_middle_of_a_fold_takes_the_rest_of_it() {
        let mut tuning = Tuning::tiny();
        // So that the fold overflows, and each part of it is saved.
        (tuning.index.recent_bytes, tuning.save_bytes) = (1 << 10, 64);
        let spec = common::spec(StoreKind::Index, tuning);
        let open = |disk: &MemoryDisk| crate::open(&spec, Medium::Memory(disk)).unwrap();
        let (fold, importer) = ([large_fold()], Importer::new(Recipes::default(), Buckets::ALL));
        let state = |store: &dyn Store| {
            let digest = store.answer(Position(41), &Query::digest(Position::ZERO));
            (store.applied(), digest.unwrap())
        };
        let unharmed = open(&MemoryDisk::default());
        assert_eq!(apply(&*unharmed, spec.kind, &fold, &importer).unwrap().len(), 1);

        let mut resumed_at = Vec::new();
        for steps in 0.. {
            let disk = MemoryDisk::default();
            let store = open(&disk);
            disk.fail_after(steps);
            if apply(&*store, spec.kind, &fold, &importer).is_ok() {
                break;
            }
            disk.repair();
            let store = open(&disk);
            resumed_at.push(store.applied().position.0);
            if store.applied().fold != unharmed.applied().fold {
                assert_eq!(apply(&*store, spec.kind, &fold, &importer).unwrap().len(), 1);
            }
            assert_eq!(state(&*store), state(&*unharmed));
        }
        resumed_at.dedup();
        assert_eq!(resumed_at, [0, 14, 28, 41]);
    }
}
