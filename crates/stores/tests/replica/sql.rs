//! What a copy shows to those who read it directly, as SQL reads one in PostgreSQL.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use meridian_model::query::Query;
use meridian_model::{FoldNumber, Position};
use meridian_protocol::records::{FeedBatch, Watermark};
use meridian_stores::{
    AnswerResult, Checkpoint, Chunk, Dataset, QueryMeter, Result, SaveUrgency, ScrubThrottle, Store,
};

pub(crate) struct SqlStore {
    pub(crate) inner: Arc<dyn Store>,
    /// It outlasts a restart.
    pub(crate) is_closed: Arc<AtomicBool>,
}

impl Store for SqlStore {
    fn is_disputed(&self) -> Option<bool> {
        Some(self.is_closed.load(Relaxed))
    }

    fn set_disputed(&self, is_disputed: bool) -> Result<()> {
        self.is_closed.store(is_disputed, Relaxed);
        Ok(())
    }

    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<()> {
        self.inner.import(dataset, done)
    }

    fn apply(&self, first: FoldNumber, batches: &[FeedBatch]) -> Result<()> {
        self.inner.apply(first, batches)
    }

    fn applied(&self) -> Watermark {
        self.inner.applied()
    }

    fn saved(&self) -> Watermark {
        self.inner.saved()
    }

    fn save_urgency(&self) -> SaveUrgency {
        self.inner.save_urgency()
    }

    fn save(&self) -> Result<()> {
        self.inner.save()
    }

    fn answer_under(&self, meter: &QueryMeter, at: Position, query: &Query) -> AnswerResult {
        self.inner.answer_under(meter, at, query)
    }

    fn checkpoint(&self) -> Result<Option<Box<dyn Checkpoint>>> {
        self.inner.checkpoint()
    }

    fn restore(&self, chunk: &Chunk) -> Result<()> {
        self.inner.restore(chunk)
    }

    fn scrub(&self, throttle: ScrubThrottle<'_>) -> Result<()> {
        self.inner.scrub(throttle)
    }
}
