//! Makes some queries costly, which none would be on the little data of a simulation.

use std::sync::atomic::AtomicU64;

use meridian_model::query::{Answer, Budget, Query};
use meridian_model::{FoldNumber, Position};
use meridian_protocol::records::{FeedBatch, Mark};
use meridian_stores::{
    AnswerError, Checkpoint, Chunk, Dataset, Gauge, Pace, Store, StoreError, Urge,
};

/// A store at some of whose positions every query needs more than a light budget.
pub(super) struct Costly<'a>(pub(super) &'a dyn Store);

macro_rules! forward {
    ($($name:ident($($argument:ident: $type:ty),*) -> $result:ty;)*) => {$(
        fn $name(&self, $($argument: $type),*) -> $result {
            self.0.$name($($argument),*)
        }
    )*};
}

impl Store for Costly<'_> {
    fn answer_under(
        &self,
        gauge: &Gauge,
        at: Position,
        query: &Query,
    ) -> Result<Answer, AnswerError> {
        let too_small = match at.0 % 64 {
            1..=4 => Some(Budget::Light),
            5 => Some(Budget::Medium),
            6 => Some(Budget::Heavy),
            _ => None,
        };
        gauge.spend(too_small.map_or(0, |budget| budget.work() as usize + 1))?;
        self.0.answer_under(gauge, at, query)
    }

    forward! {
        import(dataset: &dyn Dataset, done: &AtomicU64) -> Result<(), StoreError>;
        apply(first: FoldNumber, batches: &[FeedBatch]) -> Result<(), StoreError>;
        applied() -> Mark;
        saved() -> Mark;
        urge() -> Urge;
        save() -> Result<(), StoreError>;
        checkpoint() -> Result<Option<Box<dyn Checkpoint>>, StoreError>;
        restore(chunk: &Chunk) -> Result<(), StoreError>;
        scrub(pace: Pace<'_>) -> Result<(), StoreError>;
    }
}
