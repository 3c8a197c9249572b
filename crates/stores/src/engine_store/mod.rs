//! A [`Store`] built from an [`Engine`] and a [`Schema`].
//!
//! The schema maps entries to rows, and rows to answers. This module does the rest:
//!
//! - A save is taken between two batches, or two [`parts`] of one, and its watermark is stored in
//!   the engine's metadata.
//! - Compaction uses the *saved* horizon, so a store that restarts still has every version it
//!   claims.
//! - The metadata records an import or a restore in progress. Rows found in that state are
//!   discarded.

pub(crate) mod parts;
pub(crate) mod transfer;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, RwLock};
use std::time::Duration;

use meridian_model::query::{Query, QueryError};
use meridian_model::{FoldNumber, LogTime, Position, StoreKind, codec};
use meridian_protocol::records::{FeedBatch, Watermark};
use meridian_storage::engine::{CompactionFilterFactory, Engine, RESERVED, Slice};
use serde::{Deserialize, Serialize};
pub(crate) use transfer::EngineExport;
use transfer::EngineRestore;

use crate::time_index::LogTimeGain;
use crate::{
    AnswerResult, Checkpoint, Chunk, Dataset, QueryMeter, Result, Retention, SaveUrgency,
    ScrubThrottle, Store, StoreError, StoreSpec, TimeIndex, Tuning, assert_follows, lock, read,
    write,
};

/// Gives the value of a key, among rows that have yet to be opened.
pub(crate) type RowLookup<'a> = &'a dyn Fn(&[u8]) -> Result<Option<Slice>>;

/// How one kind of store lays itself out in rows.
///
/// `import`, `apply`, `commit_compaction` and `seal` never overlap each other. `answer` and `compact`
/// overlap all but `import`.
pub trait Schema: Sized + Send + Sync + 'static {
    /// If rows may be far larger than their writes: the size of the parts to apply a fold in.
    const PART_BYTES: Option<usize> = None;

    /// Refuses a save or a checkpoint that must not be served. It may look only at the first few keys.
    fn vet(_row: RowLookup<'_>) -> Result<()> {
        Ok(())
    }

    /// `engine` is empty, or holds the rows of a save.
    fn open(engine: Arc<dyn Engine>, spec: &StoreSpec) -> Result<Self>;

    /// Follows `open`, with the ages of the positions that the rows were saved with.
    fn recall_ages(&mut self, _ages: &TimeIndex) {}

    /// Fills an empty engine. To bound its memory it may call [`Engine::load`].
    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<()>;

    /// Must not change answers at earlier positions, even half way through. Readers are already
    /// limited to `horizon`.
    fn apply(&self, batch: &FeedBatch, horizon: Horizon) -> Result<()>;

    /// Whether there is work for [`Self::compact`].
    fn wants_compaction(&self) -> bool {
        false
    }

    /// Does a short step of the work that applies have left. It may only read the engine.
    fn compact(&self) -> Result<()> {
        Ok(())
    }

    /// Writes the rows that [`Self::compact`] has prepared.
    fn commit_compaction(&self) {}

    /// Writes any buffered rows to the engine, before a save or a checkpoint.
    fn seal(&self) -> Result<()> {
        Ok(())
    }

    /// The size of what `seal` would write.
    fn buffered_bytes(&self) -> usize {
        0
    }

    /// The oldest position that can be read, if history is dropped for reasons other than age.
    fn floor(&self) -> Position {
        Position::ZERO
    }

    /// Its own part of [`Store::retention`], beside the horizon. Its floor may rise with no
    /// `apply`.
    fn retention(&self) -> Option<Retention> {
        None
    }

    /// See [`Store::retain_after`]. It overlaps everything. Returns whether the floor has risen.
    fn retain_after(&self, _position: Option<Position>) -> bool {
        false
    }

    /// Whether a reader may hold the horizon back. Asked before each `apply`.
    fn can_hold_horizon(&self) -> bool {
        true
    }

    /// If a checkpoint leaves out the oldest history: its floor, and the key that it starts at.
    fn checkpoint_start(&self) -> Option<(Position, Vec<u8>)> {
        None
    }

    /// A filter that drops the rows that no answer within `horizon` needs.
    fn compaction_filter(&self, _horizon: Horizon) -> Option<CompactionFilterFactory> {
        None
    }

    /// Called after `seal`. The [append-only](crate::Tuning::append_only_from) keys before the
    /// result are discarded once that save, and with it `horizon`, is durable.
    fn expired_before(&self, _horizon: Horizon) -> Option<Vec<u8>> {
        None
    }

    /// `view.at` was within the horizon when the call began. Call [`QueryView::check`] after
    /// starting the last read, in case the horizon has passed it since.
    fn answer(&self, view: &QueryView<'_>, query: &Query) -> AnswerResult;
}

/// The MVCC garbage-collection horizon.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    /// The oldest position that may be read.
    pub oldest: Position,
    /// Tombstones at or before this may be dropped. It is never past `oldest`.
    pub removals_after: Position,
}

/// A query's position and meter, with access to the store's current horizon.
pub struct QueryView<'a> {
    pub at: Position,
    pub meter: &'a QueryMeter,
    progress: &'a Mutex<SharedProgress>,
}

impl QueryView<'_> {
    pub fn newest(&self) -> Position {
        lock(self.progress).applied.position
    }

    /// The horizon as it is now, or `TooOld` if it has passed `position`.
    pub fn check(&self, position: Position) -> Result<Horizon, QueryError> {
        let SharedProgress { horizon, applied, .. } = *lock(self.progress);
        if position < horizon.oldest {
            return Err(QueryError::TooOld { oldest: horizon.oldest, newest: applied.position });
        }
        Ok(horizon)
    }
}

/// A store's watermark and horizon. It is saved with the rows, as the engine's metadata.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StoreHeader {
    /// False from the start of an import or a restore until the first save after it.
    is_valid: bool,
    mark: Watermark,
    time: LogTime,
    versions: TimeIndex,
    removals: TimeIndex,
    floor: Position,
}

impl StoreHeader {
    /// Panics if `batch` is not the next in the log. The horizon does not pass `held`.
    pub fn advance(
        &mut self,
        fold: FoldNumber,
        batch: &FeedBatch,
        tuning: &Tuning,
        held: Option<Position>,
    ) {
        self.mark = assert_follows(self.mark, fold, batch);
        self.time = self.time.max(batch.time);
        // Only a stream applies a restore, and it is given none of that history.
        let restored = batch.restore().map_or(Position::ZERO, |restore| restore.history.through);
        self.floor = self.floor.max(batch.floor).max(restored);
        self.versions.advance(self.time, batch.through, tuning.retention, held);
        self.removals.advance(self.time, batch.through, tuning.removals, None);
    }

    /// Gives up every position before this one, unless that has yet to be applied.
    #[cfg(feature = "postgres")]
    pub(crate) fn raise_floor(&mut self, floor: Position) {
        self.floor = self.floor.max(floor.min(self.mark.position));
    }

    /// That of a store whose history is limited only by its age.
    pub(crate) fn retention(&self, tuning: &Tuning) -> Retention {
        let is_over_budget = self.versions.is_held(self.time, tuning.retention);
        Retention { floor: self.horizon().oldest, is_over_budget }
    }

    pub fn mark(&self) -> Watermark {
        self.mark
    }

    pub fn horizon(&self) -> Horizon {
        let oldest = self.versions.horizon().max(self.floor);
        Horizon { oldest, removals_after: self.removals.horizon().min(oldest) }
    }
}

/// What becomes true once a save is durable.
struct SavePoint {
    mark: Watermark,
    horizon: Horizon,
    expired_before: Option<Vec<u8>>,
}

/// What other threads can read without waiting for the writer.
#[derive(Clone, Copy, Default)]
struct SharedProgress {
    applied: Watermark,
    horizon: Horizon,
    saved: Watermark,
    urgency: SaveUrgency,
    retention: Retention,
    /// See [`Store::retain_after`].
    held: Option<Position>,
    /// The cluster's retention, as of the last [`Store::compact`].
    max_age: Option<Duration>,
    /// See [`Store::limit_ageing`].
    ages_through: Option<LogTime>,
}

#[derive(Default)]
struct StoreWriter {
    header: StoreHeader,
    sealed_at: LogTime,
    gain: LogTimeGain,
    incoming: Option<EngineRestore>,
}

/// Locks are taken in the order of the fields.
pub struct EngineStore<S> {
    engine: Arc<dyn Engine>,
    spec: StoreSpec,
    saving: Mutex<()>,
    writer: Mutex<StoreWriter>,
    /// `None` while the rows are being replaced.
    schema: RwLock<Option<S>>,
    progress: Mutex<SharedProgress>,
}

impl<S: Schema> EngineStore<S> {
    pub fn open(engine: Arc<dyn Engine>, spec: &StoreSpec) -> Result<Self> {
        let metadata = engine.recovered_metadata();
        let header = metadata.map(|sealed| codec::unseal(spec.format(), &sealed)).transpose()?;
        let header: StoreHeader = header.unwrap_or_default();
        if !header.is_valid {
            engine.clear(&codec::seal(spec.format(), &header))?;
        }
        S::vet(&|key| engine.get(key))?;
        let (saving, writer, schema, progress) = Default::default();
        let store = Self { engine, spec: spec.clone(), saving, writer, schema, progress };
        store.resume(&mut lock(&store.writer), header)?;
        Ok(store)
    }

    pub(crate) fn header(&self) -> StoreHeader {
        lock(&self.writer).header.clone()
    }

    /// Starts serving rows that are saved with `header`.
    fn resume(&self, writer: &mut StoreWriter, header: StoreHeader) -> Result<()> {
        let mut schema = S::open(Arc::clone(&self.engine), &self.spec)?;
        schema.recall_ages(&header.versions);
        let (mark, horizon) = (header.mark, header.horizon());
        if let Some(factory) = schema.compaction_filter(horizon) {
            self.engine.set_compaction_filter(factory);
        }
        let retention = header.retention(&self.spec.tuning);
        *lock(&self.progress) =
            SharedProgress { applied: mark, horizon, saved: mark, retention, ..Default::default() };
        let header = StoreHeader { is_valid: true, ..header };
        *writer = StoreWriter { sealed_at: header.time, header, ..StoreWriter::default() };
        *write(&self.schema) = Some(schema);
        Ok(())
    }

    /// Stops serving and drops every row. A restart will now resume at `mark`, whose position is 0.
    fn empty(&self, mark: Watermark) -> Result<()> {
        *write(&self.schema) = None;
        let header = StoreHeader { mark, ..StoreHeader::default() };
        self.engine.clear(&codec::seal(self.spec.format(), &header))?;
        *lock(&self.progress) =
            SharedProgress { applied: mark, saved: mark, ..SharedProgress::default() };
        Ok(())
    }

    /// Unless `ends_fold`, the last batch is only a part, and its fold does not count as applied.
    fn apply_step(&self, first: FoldNumber, batches: &[FeedBatch], ends_fold: bool) -> Result<()> {
        let (mut writer, schema) = (lock(&self.writer), read(&self.schema));
        let schema = schema.as_ref().expect("nothing is applied half way through a restore");
        let SharedProgress { held, max_age, ages_through, .. } = *lock(&self.progress);
        let now = batches.iter().map(|batch| batch.time).fold(writer.header.time, LogTime::max);
        let max_age = max_age.map(|age| age.saturating_add(now - ages_through.unwrap_or(now)));
        let (tuning, horizon) = (&self.spec.tuning.limited_to(max_age), writer.header.horizon());
        let held = held.filter(|_| schema.can_hold_horizon());
        // A replay's floor may be ahead of it.
        let horizon =
            Horizon { oldest: horizon.oldest.min(writer.header.mark.position), ..horizon };
        for (batch, nth) in batches.iter().zip(0..) {
            // A stream's entries must be old by the date too. A replay's log times are too coarse to compare.
            let is_aged_by_both = self.spec.kind == StoreKind::Stream && first > FoldNumber::ZERO;
            if let Some(date) = batch.date.filter(|_| is_aged_by_both) {
                let gain = writer.gain.take(batch.time, date);
                writer.header.versions.postpone(gain);
            }
            writer.header.advance(first + nth, batch, tuning, held);
            schema.apply(batch, horizon)?;
        }
        if !ends_fold {
            writer.header.mark.fold = writer.header.mark.fold.previous();
        }
        writer.header.floor = writer.header.floor.max(schema.floor());

        self.raise_urgency(&writer, schema, batches.iter().any(|batch| batch.import.is_some()));
        let mut progress = lock(&self.progress);
        (progress.applied, progress.horizon) = (writer.header.mark, writer.header.horizon());
        progress.retention = writer.header.retention(tuning);
        Ok(())
    }

    fn raise_urgency(&self, writer: &StoreWriter, schema: &S, imported: bool) {
        let bytes = self.engine.unsealed_bytes() + schema.buffered_bytes();
        let age = writer.header.time - writer.sealed_at;
        let mut progress = lock(&self.progress);
        progress.urgency = progress.urgency.max(self.spec.tuning.urgency(bytes, age, imported));
    }

    /// Fixes the contents of the next save.
    fn seal(&self) -> Result<Option<SavePoint>> {
        let mut writer = lock(&self.writer);
        let Some(schema) = &*read(&self.schema) else { return Ok(None) };
        // First, so that a floor that rises too late for this save makes another due.
        lock(&self.progress).urgency = SaveUrgency::NotNeeded;
        writer.header.floor = writer.header.floor.max(schema.retention().unwrap_or_default().floor);
        lock(&self.progress).horizon = writer.header.horizon();
        schema.seal()?;
        self.engine.seal(&codec::seal(self.spec.format(), &writer.header));
        writer.sealed_at = writer.header.time;
        let (mark, horizon) = (writer.header.mark, writer.header.horizon());
        Ok(Some(SavePoint { mark, horizon, expired_before: schema.expired_before(horizon) }))
    }
}

impl<S: Schema> Store for EngineStore<S> {
    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<()> {
        let (_saving, writer) = (lock(&self.saving), lock(&self.writer));
        assert_eq!(writer.header.mark.position, Position::ZERO, "only an empty log imports");
        done.store(0, Ordering::Relaxed);
        self.empty(writer.header.mark)?;
        let schema = S::open(Arc::clone(&self.engine), &self.spec)?;
        schema.import(dataset, done)?;
        *write(&self.schema) = Some(schema);
        Ok(())
    }

    fn apply(&self, first: FoldNumber, batches: &[FeedBatch]) -> Result<()> {
        let has_large = |bytes: &usize| batches.iter().any(|batch| parts::is_over(batch, *bytes));
        let Some(bytes) = S::PART_BYTES.filter(has_large) else {
            return self.apply_step(first, batches, true);
        };
        for (batch, nth) in batches.iter().zip(0..) {
            for part in parts::split(batch, bytes) {
                let ends_fold = part.through == batch.through;
                self.apply_step(first + nth, &[part], ends_fold)?;
                if self.save_urgency() == SaveUrgency::Full {
                    self.save()?;
                }
            }
        }
        Ok(())
    }

    fn applied(&self) -> Watermark {
        lock(&self.progress).applied
    }

    fn saved(&self) -> Watermark {
        lock(&self.progress).saved
    }

    fn save_urgency(&self) -> SaveUrgency {
        lock(&self.progress).urgency
    }

    fn save(&self) -> Result<()> {
        let _saving = lock(&self.saving);
        let Some(SavePoint { mark, horizon, expired_before }) = self.seal()? else { return Ok(()) };
        self.engine.save()?;
        lock(&self.progress).saved = mark;
        let Some(schema) = &*read(&self.schema) else { return Ok(()) };
        if let Some(factory) = schema.compaction_filter(horizon) {
            self.engine.set_compaction_filter(factory);
        }
        expired_before
            .map_or(Ok(()), |end| self.engine.discard(&[self.spec.tuning.append_only_from], &end))
    }

    /// The room that is left once a save is due is for applies, which would otherwise have to wait.
    fn wants_compaction(&self) -> bool {
        self.save_urgency() == SaveUrgency::NotNeeded
            && read(&self.schema).as_ref().is_some_and(S::wants_compaction)
    }

    fn limit_ageing(&self, through: LogTime) {
        lock(&self.progress).ages_through = Some(through);
    }

    fn compact(&self, retention: Option<Duration>) -> Result<bool> {
        lock(&self.progress).max_age = retention;
        if !self.wants_compaction() {
            return Ok(false);
        }
        read(&self.schema).as_ref().map_or(Ok(()), S::compact)?;
        let writer = lock(&self.writer);
        if let Some(schema) = &*read(&self.schema) {
            schema.commit_compaction();
            self.raise_urgency(&writer, schema, false);
        }
        Ok(self.wants_compaction())
    }

    fn retain_after(&self, position: Option<Position>) {
        lock(&self.progress).held = position;
        let Ok(schema) = self.schema.try_read() else { return };
        if schema.as_ref().is_some_and(|schema| schema.retain_after(position)) {
            let mut progress = lock(&self.progress);
            progress.urgency = progress.urgency.max(SaveUrgency::Due);
        }
    }

    fn retention(&self) -> Retention {
        let schema = self.schema.try_read().ok();
        let own = schema.and_then(|schema| schema.as_ref()?.retention()).unwrap_or_default();
        let by_age = lock(&self.progress).retention;
        Retention {
            floor: own.floor.max(by_age.floor),
            is_over_budget: own.is_over_budget || by_age.is_over_budget,
        }
    }

    fn answer_under(&self, meter: &QueryMeter, at: Position, query: &Query) -> AnswerResult {
        // The lock is contended only when the rows are about to be replaced.
        let schema = self.schema.try_read().map_err(|_| QueryError::Unavailable)?;
        let view = QueryView { at, meter, progress: &self.progress };
        let schema = schema.as_ref().filter(|_| at <= view.newest());
        let schema = schema.ok_or(QueryError::Unavailable)?;
        view.check(at)?;
        schema.answer(&view, query)
    }

    fn checkpoint(&self) -> Result<Option<Box<dyn Checkpoint>>> {
        // Do not queue behind an import.
        if read(&self.schema).is_none() {
            return Ok(None);
        }
        let writer = lock(&self.writer);
        let Some(schema) = &*read(&self.schema) else { return Ok(None) };
        schema.seal()?;
        let (floor, start) = schema.checkpoint_start().unwrap_or_default();
        let header = StoreHeader { floor: writer.header.floor.max(floor), ..writer.header.clone() };
        let rows = self.engine.range(&start, &[RESERVED]);
        Ok(Some(Box::new(EngineExport::new(self.spec.format(), header, rows, &self.spec.tuning))))
    }

    fn restore(&self, chunk: &Chunk) -> Result<()> {
        let (_saving, mut writer) = (lock(&self.saving), lock(&self.writer));
        let incoming =
            if chunk.number == 0 { Some(EngineRestore::default()) } else { writer.incoming.take() };
        let mut incoming = incoming.ok_or(StoreError::BadCheckpoint)?;
        let header = incoming.take(self.spec.format(), chunk)?;
        if chunk.number == 0 {
            S::vet(&|key| Ok(incoming.get(key))).or(Err(StoreError::BadCheckpoint))?;
            self.empty(Watermark::default())?;
            // If the rest never comes, an import may begin it again.
            writer.header = StoreHeader { is_valid: true, ..StoreHeader::default() };
        }
        if chunk.last || incoming.bytes() >= self.spec.tuning.save_bytes / 2 {
            self.engine.load(&mut incoming.drain())?;
        }
        let Some(header) = header else {
            writer.incoming = Some(incoming);
            return Ok(());
        };
        self.engine.seal(&codec::seal(self.spec.format(), &header));
        self.engine.save()?;
        self.resume(&mut writer, header)
    }

    fn scrub(&self, throttle: ScrubThrottle<'_>) -> Result<()> {
        self.engine.scrub(throttle)
    }
}
