//! The contract of every kind of store, for one copy of one shard.
//!
//! A store has no log of its own: the global log is its write-ahead log. A save makes its data and
//! its watermark durable atomically. After a crash it resumes from the saved watermark, and so
//! neither skips nor repeats an entry.

use std::collections::BTreeSet;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use meridian_model::codec::DecodeError;
use meridian_model::query::{Query, QueryAnswer, QueryError};
use meridian_model::{Buckets, FoldNumber, Key, LogTime, Position, RestoredHistory, Write};
use meridian_protocol::records::{FeedBatch, Watermark};

use crate::{
    Dataset, QueryMeter, ReplayTarget, ReplayedHistory, Result, ScrubThrottle, StoreError,
};

/// One thread at a time calls `import`, `apply` or `restore`. Meanwhile one more may `save`, and
/// any number may do the rest.
pub trait Store: Send + Sync {
    /// Loads this shard's part of `dataset` as the initial state, counting entities in `done`. The
    /// store must be at position 0. A crash before the next save undoes it.
    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<()>;

    /// Applies the batches of consecutive folds, starting at `first`, and ignores their `import`.
    /// It waits for no save, except that the index may save in the middle of a large fold. Panics
    /// if it would skip or repeat: see [`assert_follows`].
    ///
    /// A [`Replay`](crate::Replay) gives one batch at a time, as fold 0, and then an empty one as the
    /// fold that it has come to.
    fn apply(&self, first: FoldNumber, batches: &[FeedBatch]) -> Result<()>;

    fn applied(&self) -> Watermark;

    /// Where the store would resume after a crash. The position may be inside the next fold.
    fn saved(&self) -> Watermark;

    fn save_urgency(&self) -> SaveUrgency;

    /// Atomically makes everything applied before the call durable, together with its watermark.
    fn save(&self) -> Result<()>;

    /// Whether applies have left work for [`Self::compact`]. An archive has some after every save.
    fn wants_compaction(&self) -> bool {
        false
    }

    /// Does one short step of the work that applies and saves have left, beside any other call.
    /// Returns whether there may be more.
    ///
    /// An archive forgets the history that is older than `retention`, by the log's dates. A stream
    /// does so from now on, as it applies.
    fn compact(&self, _retention: Option<Duration>) -> Result<bool> {
        Ok(false)
    }

    /// The retention may have been lifted after this time, so nothing ages any further. It waits for
    /// nothing.
    fn limit_ageing(&self, _through: LogTime) {}

    /// Whether it is closed to those who read it directly, as SQL does. `None` if nobody can.
    fn is_disputed(&self) -> Option<bool> {
        None
    }

    /// Closes it to them, durably, since its log may not have what it applies; or reopens it.
    fn set_disputed(&self, _is_disputed: bool) -> Result<()> {
        Ok(())
    }

    /// Has a stream keep the entries after this position, even beyond its budget. What it no longer
    /// keeps is deleted by the next save, which is then due. A key-value store or an index keeps
    /// the position itself readable, beyond its usual time, unless it is in PostgreSQL.
    /// It waits for nothing.
    fn retain_after(&self, _position: Option<Position>) {}

    /// It waits for nothing.
    fn retention(&self) -> Retention {
        Retention::default()
    }

    /// Answers as of `at`. A position that is not applied yet is `Unavailable`.
    fn answer(&self, at: Position, query: &Query) -> AnswerResult {
        self.answer_under(&QueryMeter::default(), at, query)
    }

    /// Charges `meter` for its work and its answer as it goes, and stops when the meter says so.
    ///
    /// A digest reports its progress to `meter`, and may take any time: it keeps the snapshot that
    /// it needs, even after the horizon passes `at`, and blocks nothing but a restore.
    fn answer_under(&self, meter: &QueryMeter, at: Position, query: &Query) -> AnswerResult;

    /// A snapshot of the store as it is now, or as it was saved. `None` while the store is
    /// importing or restoring.
    fn checkpoint(&self) -> Result<Option<Box<dyn Checkpoint>>>;

    /// The same, for a sibling that has saved through `after`. An archive leaves that much out, and
    /// the sibling then saves each part as it comes.
    fn checkpoint_after(&self, _after: Position) -> Result<Option<Box<dyn Checkpoint>>> {
        self.checkpoint()
    }

    /// The same, for a backup that may have [part of a base](crate::backup::ShardWriter::is_inside_base).
    fn backup_after(
        &self,
        after: Position,
        _is_inside_base: bool,
    ) -> Result<Option<Box<dyn Checkpoint>>> {
        self.checkpoint_after(after)
    }

    /// An archive's saved writes to `buckets` after a position, for a [`Replay`](crate::Replay). After 0
    /// they begin with the import. `None` if it has not saved that far, or as far as the target is
    /// purged; or if it is no archive.
    fn replay_after(
        &self,
        _after: Position,
        _buckets: Buckets,
        _into: ReplayTarget,
    ) -> Result<Option<Box<dyn Checkpoint>>> {
        Ok(None)
    }

    /// Begins a search of an archive's saved writes, for keys of the ledger of erasures and for entities
    /// that were removed with the marker. `None` if it has not saved this far, or is no archive.
    fn lookalikes(&self, _through: Position) -> Result<Option<KeySearch>> {
        Ok(None)
    }

    /// What a replay gives an archive, in place of [`Self::apply`]. `span` has no entries.
    fn inherit(&self, _span: &FeedBatch, _history: &ReplayedHistory) {
        unreachable!("only an archive inherits a history")
    }

    /// Takes the next chunk of a sibling's checkpoint; number 0 starts over. After the last, the
    /// store is saved at the checkpoint's watermark. Until then it may be `Unavailable`, and a
    /// crash leaves it either empty or as it was; or, if it is an archive, at a watermark between.
    fn restore(&self, chunk: &Chunk) -> Result<()>;

    /// Takes the next chunk of a backup, while the log is empty; number 0 starts over. Nothing of it
    /// shows until the [restore](meridian_model::Restore) is applied. Only an archive takes any.
    fn stage(&self, _history: RestoredHistory, _chunk: &Chunk) -> Result<()> {
        Err(StoreError::BadCheckpoint)
    }

    /// The backup that it has been given the whole of. It waits for nothing.
    fn staged(&self) -> Option<RestoredHistory> {
        None
    }

    /// Verifies the checksums of every saved file, to find corruption that no query has met.
    fn scrub(&self, throttle: ScrubThrottle<'_>) -> Result<()>;
}

/// What history a store keeps.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Retention {
    /// No reader before this position can be served.
    pub floor: Position,
    /// It keeps more than usual, for a reader.
    pub is_over_budget: bool,
}

/// How urgently a store needs a save.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum SaveUrgency {
    #[default]
    NotNeeded,
    /// Enough is unsaved, or the saved watermark is old.
    Due,
    /// Applying more before a save has finished would break its memory budget.
    Full,
}

pub trait Checkpoint: Send {
    fn mark(&self) -> Watermark;

    /// The next chunk, of about [`crate::Tuning::chunk_bytes`]. Not called after the last.
    fn next_chunk(&mut self) -> Result<Chunk>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunk {
    /// Counts from 0.
    pub number: u64,
    pub data: Bytes,
    pub last: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AnswerError {
    /// For the client.
    #[error(transparent)]
    Query(#[from] QueryError),
    /// For the store's host.
    #[error(transparent)]
    Store(#[from] StoreError),
}

pub type AnswerResult<T = QueryAnswer> = Result<T, AnswerError>;

impl From<DecodeError> for AnswerError {
    fn from(error: DecodeError) -> Self {
        Self::Store(error.into())
    }
}

/// The watermark after `batch`. Panics unless `batch` directly follows `applied`.
pub fn assert_follows(applied: Watermark, fold: FoldNumber, batch: &FeedBatch) -> Watermark {
    // A replay applies its batches as fold zero, and then an empty one that names its last fold.
    let ends_a_replay = applied.fold == FoldNumber::ZERO && batch.after == batch.through;
    let is_replayed = fold == FoldNumber::ZERO || ends_a_replay;
    let next = if is_replayed { fold } else { applied.fold.next() };
    assert_eq!(
        (fold, batch.after),
        (next, applied.position),
        "a store must neither skip nor repeat"
    );
    Watermark { fold, position: batch.through, hash: batch.hash }
}

pub(crate) fn writes_of(batch: &FeedBatch) -> impl Iterator<Item = (Position, &Write)> + Clone {
    batch.entries.iter().flat_map(|entry| entry.writes.iter().map(|write| (entry.position, write)))
}

/// Each call takes a short step, and the last gives what was found.
pub type KeySearch = Box<dyn FnMut() -> Result<Option<BTreeSet<Key>>> + Send>;
