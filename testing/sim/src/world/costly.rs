//! Makes some queries costly, which none would be on the little data of a simulation.

use std::sync::atomic::AtomicU64;

use meridian_model::query::{Query, QueryAnswer, QueryBudget};
use meridian_model::{Buckets, FoldNumber, Position};
use meridian_protocol::records::{FeedBatch, Watermark};
use meridian_stores::{
    AnswerError, Checkpoint, Chunk, Dataset, QueryMeter, SaveUrgency, ScrubThrottle, Store,
    StoreError,
};

/// A store at some of whose positions every query needs more than a light budget.
pub(super) struct CostlyStore<'a>(pub(super) &'a dyn Store);

macro_rules! forward {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $name(&self, $($argument: $type),*) -> $result {
            self.0.$name($($argument),*)
        }
    )*};
}

impl Store for CostlyStore<'_> {
    fn answer_under(
        &self,
        meter: &QueryMeter,
        at: Position,
        query: &Query,
    ) -> Result<QueryAnswer, AnswerError> {
        let too_small = match at.0 % 64 {
            1..=4 => Some(QueryBudget::Light),
            5 => Some(QueryBudget::Medium),
            6 => Some(QueryBudget::Heavy),
            _ => None,
        };
        meter.spend(too_small.map_or(0, |budget| budget.work() as usize + 1))?;
        self.0.answer_under(meter, at, query)
    }

    forward! {
        import(dataset: &dyn Dataset, done: &AtomicU64) -> Result<(), StoreError>;
        apply(first: FoldNumber, batches: &[FeedBatch]) -> Result<(), StoreError>;
        applied() -> Watermark;
        saved() -> Watermark;
        save_urgency() -> SaveUrgency;
        save() -> Result<(), StoreError>;
        wants_compaction() -> bool;
        compact(retention: Option<std::time::Duration>) -> Result<bool, StoreError>;
        checkpoint() -> Result<Option<Box<dyn Checkpoint>>, StoreError>;
        checkpoint_after(after: Position) -> Result<Option<Box<dyn Checkpoint>>, StoreError>;
        replay_after(after: Position, buckets: Buckets, into: meridian_stores::ReplayTarget)
            -> Result<Option<Box<dyn Checkpoint>>, StoreError>;
        inherit(span: &FeedBatch, history: &meridian_stores::ReplayedHistory) -> ();
        restore(chunk: &Chunk) -> Result<(), StoreError>;
        scrub(interval: ScrubThrottle<'_>) -> Result<(), StoreError>;
    }
}
