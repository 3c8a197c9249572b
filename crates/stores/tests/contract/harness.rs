//! A log, and copies of one shard that follow it.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use meridian_model::{FoldNumber, Position, StoreKind};
use meridian_stores::{Chunk, SaveUrgency, Store, StoreError, StoreSpec, Tuning};
use rand::RngExt;

use super::compare::{ModelComparison, oldest};
use super::disk::StoreDisk;
use super::model::{ReferenceStore, attributes};
use super::traffic::{BUCKETS, RandomFeed};

pub(crate) struct StoreHarness {
    pub(crate) kind: StoreKind,
    pub(crate) model: ReferenceStore,
    pub(crate) traffic: RandomFeed,
    /// The store need keep nothing before this, however recent it is.
    pub(crate) unkept: Position,
}

impl StoreHarness {
    /// Odd seeds start with a few idle folds and then an import, which is fold 4.
    pub(crate) fn new(kind: StoreKind, seed: u64) -> Self {
        println!("seed {seed}");
        let (mut model, mut traffic) = (ReferenceStore::default(), RandomFeed::new(seed));
        if seed % 2 == 1 {
            model.feed.extend([0, 0, 0, 1].map(|positions| traffic.empty_batch(positions)));
            model.feed[3].import = Some("the model's dataset".into());
            model.dataset = traffic.dataset();
        }
        Self { kind, model, traffic, unkept: Position::ZERO }
    }

    pub(crate) fn spec(&self) -> StoreSpec {
        let (kind, attributes, tuning) = (self.kind, attributes(), Tuning::tiny());
        let regions = ["east", "central", "west"].map(Into::into).into();
        StoreSpec {
            kind,
            buckets: BUCKETS,
            attributes,
            regions,
            purged_through: Default::default(),
            tuning,
        }
    }

    /// Dropping the store is a crash.
    pub(crate) fn try_open(&self, disk: &StoreDisk) -> Result<Arc<dyn Store>, StoreError> {
        disk.open(&self.spec())
    }

    pub(crate) fn open(&self, disk: &StoreDisk) -> Arc<dyn Store> {
        self.try_open(disk).expect("the store opens")
    }

    /// Makes the log at least this long.
    pub(crate) fn grow(&mut self, folds: usize) {
        while self.model.feed.len() < folds {
            self.model.feed.push(self.traffic.batch());
        }
    }

    /// Applies the next `folds` batches, in as few calls as an import allows.
    pub(crate) fn apply(&mut self, store: &dyn Store, folds: usize) -> Result<(), StoreError> {
        let from = store.applied().fold.0 as usize;
        self.grow(from + folds);
        for run in self.model.feed[from..from + folds].chunk_by(|_, next| next.import.is_none()) {
            if run[0].import.is_some() {
                store.import(&self.model.dataset, &AtomicU64::new(0))?;
            }
            store.apply(store.applied().fold.next(), run)?;
        }
        assert_eq!(store.applied(), self.model.mark(FoldNumber((from + folds) as u64)));
        Ok(())
    }

    /// Applies through `fold`, a few batches at a time, and saves whenever the store asks.
    pub(crate) fn follow(&mut self, store: &dyn Store, fold: u64) -> Result<(), StoreError> {
        while store.applied().fold.0 < fold {
            let folds = self.traffic.rng.random_range(1..5).min(fold - store.applied().fold.0);
            self.apply(store, folds as usize)?;
            if store.save_urgency() >= SaveUrgency::Due {
                store.save()?;
                assert_eq!(store.saved(), store.applied());
            }
            if store.wants_compaction() {
                store.compact(None)?;
            }
        }
        Ok(())
    }

    /// Checks the ends of what `store` keeps, and every `stride`th position between.
    pub(crate) fn check(&mut self, store: &dyn Store, stride: usize) {
        let (applied, oldest) = (store.applied(), oldest(store));
        assert_eq!(applied, self.model.mark(applied.fold));
        assert!(
            oldest
                <= self.model.position_ago(applied.fold, Tuning::tiny().retention).max(self.unkept)
        );
        // Until the import's fold, S(0) is empty.
        let model = if applied.position == Position::ZERO {
            &ReferenceStore::default()
        } else {
            &self.model
        };
        let positions = (oldest.0..applied.position.0).step_by(stride).map(Position);
        let (kind, traffic) = (self.kind, &mut self.traffic);
        for at in positions.chain([applied.position]) {
            ModelComparison { kind, store, model, traffic, oldest, at }.run();
        }
    }
}

/// Cuts all of a checkpoint, calling `between` before each chunk.
pub(crate) fn chunks(store: &dyn Store, mut between: impl FnMut()) -> (FoldNumber, Vec<Chunk>) {
    let mut checkpoint =
        store.checkpoint().expect("a healthy disk").expect("no restore is in progress");
    let mut chunks: Vec<Chunk> = Vec::new();
    while !chunks.last().is_some_and(|chunk| chunk.last) {
        between();
        let chunk = checkpoint.next_chunk().expect("a healthy disk");
        assert_eq!(chunk.number, chunks.len() as u64);
        chunks.push(chunk);
    }
    (checkpoint.mark().fold, chunks)
}
