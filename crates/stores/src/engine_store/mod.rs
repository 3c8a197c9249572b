//! A [`Store`] made of an [`Engine`] and a [`Schema`].
//!
//! The schema says how entries become rows, and rows answers. This module does the rest:
//! - A save is cut between two batches, or two [`parts`] of one, and the engine's note holds the
//!   mark of that cut.
//! - Sweeps use the horizon that is *saved*, so a store that resumes keeps what it claims to.
//! - The note says when an import or a restore is under way. Rows found with such a note are
//!   thrown away.

pub(crate) mod parts;
pub(crate) mod transfer;

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, RwLock, RwLockReadGuard};

use meridian_model::query::{Answer, Query, QueryError};
use meridian_model::{FoldNumber, LogTime, Position, codec};
use meridian_protocol::records::{FeedBatch, Mark};
use meridian_storage::engine::{Engine, Sweeper};
use serde::{Deserialize, Serialize};
use transfer::Incoming;
pub(crate) use transfer::Outgoing;

use crate::{
    AnswerError, Checkpoint, Chunk, Dataset, Gauge, Pace, Spec, Store, StoreError, Timeline,
    Tuning, Urge, assert_follows,
};

/// How one kind of store lays itself out in rows.
///
/// `import`, `apply` and `seal` never overlap each other. `answer` overlaps all but `import`.
pub trait Schema: Sized + Send + Sync + 'static {
    /// If rows may be far larger than their writes: the size of the [`parts`] that it takes a fold in.
    const PART_BYTES: Option<usize> = None;

    /// Takes up the rows that `engine` holds, which are none or those of a save.
    fn open(engine: Arc<dyn Engine>, spec: &Spec) -> Result<Self, StoreError>;

    /// Fills an empty engine. To bound its memory it may call [`Engine::load`].
    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<(), StoreError>;

    /// Answers at earlier positions must not change, even half way through. `horizon` is the one
    /// that readers are already held to.
    fn apply(&self, batch: &FeedBatch, horizon: Horizon) -> Result<(), StoreError>;

    /// Writes to the engine whatever it has buffered, ahead of a save or a checkpoint.
    fn seal(&self) -> Result<(), StoreError> {
        Ok(())
    }

    /// The memory that `seal` would give to the engine.
    fn buffered_bytes(&self) -> usize {
        0
    }

    /// The oldest position that it can answer at, if it forgets for reasons other than age.
    fn floor(&self) -> Position {
        Position::ZERO
    }

    /// Something to drop the rows that no answer within `horizon` needs.
    fn sweeper(&self, horizon: Horizon) -> Option<Sweeper>;

    /// Asked after `seal`: the [rising](crate::Tuning::rising_from) keys before this one may go once
    /// that save, and with it `horizon`, is durable.
    fn spent_before(&self, _horizon: Horizon) -> Option<Vec<u8>> {
        None
    }

    /// `view.at` was kept when the call began. Call [`View::check`] after the last read has been
    /// started, in case it no longer is.
    fn answer(&self, view: &View<'_>, query: &Query) -> Result<Answer, AnswerError>;
}

/// What a store may forget.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Horizon {
    /// Nobody may ask about a position before this.
    pub oldest: Position,
    /// Removals at or before this may lose their versions. It is never past `oldest`.
    pub removals_after: Position,
}

/// A query's position, and its window on what the store keeps.
pub struct View<'a> {
    pub at: Position,
    pub gauge: &'a Gauge,
    standing: &'a Mutex<Standing>,
}

impl View<'_> {
    pub fn newest(&self) -> Position {
        lock(self.standing).applied.position
    }

    /// The horizon as it is now, or `TooOld` if it has passed `position`.
    pub fn check(&self, position: Position) -> Result<Horizon, QueryError> {
        let Standing { horizon, applied, .. } = *lock(self.standing);
        if position < horizon.oldest {
            return Err(QueryError::TooOld { oldest: horizon.oldest, newest: applied.position });
        }
        Ok(horizon)
    }
}

/// Where a store stands, and what it may forget. It is saved with the rows, as the engine's note.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Header {
    /// False from the start of an import or a restore until the first save after it.
    whole: bool,
    mark: Mark,
    time: LogTime,
    versions: Timeline,
    removals: Timeline,
    floor: Position,
}

impl Header {
    /// Panics if `batch` is not the next.
    pub fn advance(&mut self, fold: FoldNumber, batch: &FeedBatch, tuning: &Tuning) {
        self.mark = assert_follows(self.mark, fold, batch);
        self.time = self.time.max(batch.time);
        self.versions.advance(self.time, batch.through, tuning.retention);
        self.removals.advance(self.time, batch.through, tuning.removals);
    }

    pub fn mark(&self) -> Mark {
        self.mark
    }

    pub fn horizon(&self) -> Horizon {
        let oldest = self.versions.horizon().max(self.floor);
        Horizon { oldest, removals_after: self.removals.horizon().min(oldest) }
    }
}

/// What holds once a save is durable.
struct Cut {
    mark: Mark,
    horizon: Horizon,
    spent_before: Option<Vec<u8>>,
}

/// What other threads may know without waiting for the writer.
#[derive(Clone, Copy, Default)]
struct Standing {
    applied: Mark,
    horizon: Horizon,
    saved: Mark,
    urge: Urge,
}

#[derive(Default)]
struct Writer {
    header: Header,
    sealed_at: LogTime,
    incoming: Option<Incoming>,
}

/// Locks are taken in the order of the fields.
pub struct EngineStore<S> {
    engine: Arc<dyn Engine>,
    spec: Spec,
    saving: Mutex<()>,
    writer: Mutex<Writer>,
    /// `None` while the rows are being replaced.
    schema: RwLock<Option<S>>,
    standing: Mutex<Standing>,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl<S: Schema> EngineStore<S> {
    pub fn open(engine: Arc<dyn Engine>, spec: &Spec) -> Result<Self, StoreError> {
        let note = engine.recovered_note();
        let header: Header =
            note.map_or(Ok(Header::default()), |note| codec::unseal(spec.format(), &note))?;
        if !header.whole {
            engine.clear(&codec::seal(spec.format(), &header))?;
        }
        let store = Self {
            engine,
            spec: spec.clone(),
            saving: Mutex::default(),
            writer: Mutex::default(),
            schema: RwLock::new(None),
            standing: Mutex::default(),
        };
        store.resume(&mut lock(&store.writer), header)?;
        Ok(store)
    }

    pub(crate) fn header(&self) -> Header {
        lock(&self.writer).header.clone()
    }

    fn schema(&self) -> RwLockReadGuard<'_, Option<S>> {
        self.schema.read().expect("no writer panics")
    }

    fn set_schema(&self, schema: Option<S>) {
        *self.schema.write().expect("no writer panics") = schema;
    }

    /// Starts serving rows that are saved with `header`.
    fn resume(&self, writer: &mut Writer, header: Header) -> Result<(), StoreError> {
        let schema = S::open(Arc::clone(&self.engine), &self.spec)?;
        let (mark, horizon) = (header.mark, header.horizon());
        schema.sweeper(horizon).into_iter().for_each(|sweeper| self.engine.sweep_with(sweeper));
        *lock(&self.standing) =
            Standing { applied: mark, horizon, saved: mark, urge: Urge::Content };
        let header = Header { whole: true, ..header };
        *writer = Writer { sealed_at: header.time, header, incoming: None };
        self.set_schema(Some(schema));
        Ok(())
    }

    /// Stops serving and drops every row. A crash will now resume at `mark`, which is position 0.
    fn empty(&self, mark: Mark) -> Result<(), StoreError> {
        self.set_schema(None);
        self.engine
            .clear(&codec::seal(self.spec.format(), &Header { mark, ..Header::default() }))?;
        *lock(&self.standing) = Standing { applied: mark, saved: mark, ..Standing::default() };
        Ok(())
    }

    fn urge_of(&self, writer: &Writer, schema: &S) -> Urge {
        let tuning = &self.spec.tuning;
        let bytes = self.engine.unsealed_bytes() + schema.buffered_bytes();
        if bytes >= 2 * tuning.save_bytes {
            Urge::Full
        } else if bytes >= tuning.save_bytes
            || writer.header.time - writer.sealed_at >= tuning.save_every
        {
            Urge::Due
        } else {
            Urge::Content
        }
    }

    /// Unless the last batch `ends_fold`, that fold is still to come.
    fn apply_at_once(
        &self,
        first: FoldNumber,
        batches: &[FeedBatch],
        ends_fold: bool,
    ) -> Result<(), StoreError> {
        let (mut writer, schema) = (lock(&self.writer), self.schema());
        let schema = schema.as_ref().expect("nothing is applied half way through a restore");
        let (tuning, horizon) = (&self.spec.tuning, writer.header.horizon());
        for (batch, nth) in batches.iter().zip(0..) {
            writer.header.advance(first + nth, batch, tuning);
            schema.apply(batch, horizon)?;
        }
        if !ends_fold {
            writer.header.mark.fold = writer.header.mark.fold.previous();
        }
        writer.header.floor = writer.header.floor.max(schema.floor());
        // An import is too costly to risk doing twice.
        let imported = batches.iter().any(|batch| batch.import.is_some());
        let urge =
            self.urge_of(&writer, schema).max(if imported { Urge::Due } else { Urge::Content });
        let mut standing = lock(&self.standing);
        (standing.applied, standing.horizon) = (writer.header.mark, writer.header.horizon());
        standing.urge = standing.urge.max(urge);
        Ok(())
    }

    /// Cuts the next save.
    fn seal(&self) -> Result<Option<Cut>, StoreError> {
        let mut writer = lock(&self.writer);
        let Some(schema) = &*self.schema() else { return Ok(None) };
        schema.seal()?;
        self.engine.seal(&codec::seal(self.spec.format(), &writer.header));
        writer.sealed_at = writer.header.time;
        lock(&self.standing).urge = Urge::Content;
        let (mark, horizon) = (writer.header.mark, writer.header.horizon());
        Ok(Some(Cut { mark, horizon, spent_before: schema.spent_before(horizon) }))
    }
}

impl<S: Schema> Store for EngineStore<S> {
    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<(), StoreError> {
        let (_saving, writer) = (lock(&self.saving), lock(&self.writer));
        assert_eq!(writer.header.mark.position, Position::ZERO, "only an empty log imports");
        done.store(0, Ordering::Relaxed);
        self.empty(writer.header.mark)?;
        let schema = S::open(Arc::clone(&self.engine), &self.spec)?;
        schema.import(dataset, done)?;
        self.set_schema(Some(schema));
        Ok(())
    }

    fn apply(&self, first: FoldNumber, batches: &[FeedBatch]) -> Result<(), StoreError> {
        let has_large = |bytes: &usize| batches.iter().any(|batch| parts::is_over(batch, *bytes));
        let Some(bytes) = S::PART_BYTES.filter(has_large) else {
            return self.apply_at_once(first, batches, true);
        };
        for (batch, nth) in batches.iter().zip(0..) {
            for part in parts::split(batch, bytes) {
                let ends_fold = part.through == batch.through;
                self.apply_at_once(first + nth, &[part], ends_fold)?;
                if self.urge() == Urge::Full {
                    self.save()?;
                }
            }
        }
        Ok(())
    }

    fn applied(&self) -> Mark {
        lock(&self.standing).applied
    }

    fn saved(&self) -> Mark {
        lock(&self.standing).saved
    }

    fn urge(&self) -> Urge {
        lock(&self.standing).urge
    }

    fn save(&self) -> Result<(), StoreError> {
        let _saving = lock(&self.saving);
        let Some(Cut { mark, horizon, spent_before }) = self.seal()? else { return Ok(()) };
        self.engine.save()?;
        lock(&self.standing).saved = mark;
        let Some(schema) = &*self.schema() else { return Ok(()) };
        schema.sweeper(horizon).into_iter().for_each(|sweeper| self.engine.sweep_with(sweeper));
        spent_before
            .map_or(Ok(()), |end| self.engine.discard(&[self.spec.tuning.rising_from], &end))
    }

    fn answer_under(
        &self,
        gauge: &Gauge,
        at: Position,
        query: &Query,
    ) -> Result<Answer, AnswerError> {
        // The lock is contended only when the rows are about to be replaced.
        let schema = self.schema.try_read().map_err(|_| QueryError::Unavailable)?;
        let view = View { at, gauge, standing: &self.standing };
        let schema = schema.as_ref().filter(|_| at <= view.newest());
        let schema = schema.ok_or(QueryError::Unavailable)?;
        view.check(at)?;
        schema.answer(&view, query)
    }

    fn checkpoint(&self) -> Result<Option<Box<dyn Checkpoint>>, StoreError> {
        // Do not queue behind an import.
        if self.schema().is_none() {
            return Ok(None);
        }
        let writer = lock(&self.writer);
        let Some(schema) = &*self.schema() else { return Ok(None) };
        schema.seal()?;
        let (header, rows) = (writer.header.clone(), self.engine.snapshot());
        Ok(Some(Box::new(Outgoing::new(
            self.spec.format(),
            header,
            rows,
            self.spec.tuning.chunk_bytes,
        ))))
    }

    fn restore(&self, chunk: &Chunk) -> Result<(), StoreError> {
        let (_saving, mut writer) = (lock(&self.saving), lock(&self.writer));
        let incoming =
            if chunk.number == 0 { Some(Incoming::default()) } else { writer.incoming.take() };
        let mut incoming = incoming.ok_or(StoreError::BadCheckpoint)?;
        let header = incoming.take(self.spec.format(), chunk)?;
        if chunk.number == 0 {
            self.empty(Mark::default())?;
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

    fn scrub(&self, pace: Pace<'_>) -> Result<(), StoreError> {
        self.engine.scrub(pace)
    }
}
