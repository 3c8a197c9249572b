//! A digest holds no lock while it reads, so a posting flush can pass it. And a flush is paced.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};

use meridian_model::query::QueryError;
use meridian_model::{LogTime, Position, ValueRef};
use meridian_storage::engine::{
    CompactionFilterFactory, Engine, LookupLimits, Row, Rows, Slice, VersionVisitor,
};
use meridian_stores::{EngineStore, Index, Medium, MemoryDisk, StoreError, Tuning};

use super::tuned;
use super::world::{FOLD, IndexWorld, digest, spec};
use crate::common;

type ReadHook = Box<dyn FnOnce() + Send>;

/// A digest takes its snapshots with ranges, and then begins to read with a point read.
#[derive(PartialEq)]
enum HookPoint {
    Snapshot,
    Reading,
}

/// An engine that runs a hook at one point of a digest, and counts the rows that it scans.
pub(crate) struct HookedEngine {
    scanned: Arc<AtomicUsize>,
    engine: Arc<dyn Engine>,
    hook: Mutex<Option<(HookPoint, ReadHook)>>,
}

impl HookedEngine {
    pub(crate) fn open(tuning: Tuning) -> (Arc<Self>, Arc<EngineStore<Index>>) {
        let engine = Medium::Memory(&MemoryDisk::default()).engine(&tuning).unwrap();
        let engine = Arc::new(Self { scanned: Arc::default(), engine, hook: Mutex::default() });
        (engine.clone(), Arc::new(EngineStore::open(engine, &spec(tuning)).unwrap()))
    }

    pub(crate) fn take_scanned(&self) -> usize {
        self.scanned.swap(0, Ordering::Relaxed)
    }

    fn reach(&self, moment: &HookPoint) {
        let hook = self.hook.lock().unwrap().take_if(|(when, _)| when == moment);
        hook.into_iter().for_each(|(_, run)| run());
    }
}

macro_rules! forward {
    ($($name:ident($($argument:ident: $type:ty),*) $(-> $result:ty)?;)*) => {$(
        fn $name(&self, $($argument: $type),*) $(-> $result)? {
            self.engine.$name($($argument),*)
        }
    )*};
}

impl Engine for HookedEngine {
    fn range(&self, start: &[u8], end: &[u8]) -> Rows {
        self.reach(&HookPoint::Snapshot);
        let scanned = self.scanned.clone();
        Box::new(
            self.engine
                .range(start, end)
                .inspect(move |_| _ = scanned.fetch_add(1, Ordering::Relaxed)),
        )
    }

    fn versions_within(
        &self,
        key: &[u8],
        at: Position,
        limits: &mut LookupLimits,
        visit: VersionVisitor<'_>,
    ) -> Result<(), StoreError> {
        self.reach(&HookPoint::Reading);
        self.engine.versions_within(key, at, limits, visit)
    }

    forward! {
        snapshot() -> Rows;
        approximate_rows() -> u64;
        last_saved_key() -> Option<Slice>;
        put_version(key: &[u8], version: Position, value: &[u8]);
        delete(key: &[u8]);
        unsealed_bytes() -> usize;
        seal(add: &[u8]);
        save() -> Result<(), StoreError>;
        recovered_metadata() -> Option<Vec<u8>>;
        clear(add: &[u8]) -> Result<(), StoreError>;
        load(rows: &mut dyn Iterator<Item = Row>) -> Result<(), StoreError>;
        discard(start: &[u8], end: &[u8]) -> Result<(), StoreError>;
        set_compaction_filter(factory: CompactionFilterFactory);
    }
}

/// A digest of the newest position, and the right one, if `folds` are applied at `moment`.
fn digest_during(moment: HookPoint, folds: usize) -> (Result<u64, QueryError>, u64) {
    let tuning = tuned(|index| index.layout = Tuning::default().index.layout);
    let (engine, store) = HookedEngine::open(tuning);
    let run = |world: &mut IndexWorld, store: &EngineStore<Index>, folds| {
        for _ in 0..folds {
            world.grow();
            world.feed(store).unwrap();
        }
    };
    let mut world = IndexWorld::new(3, 100);
    run(&mut world, &store, 60);
    let (at, writer) = (world.end(), store.clone());
    let expected = world.reference.digest(at);
    *engine.hook.lock().unwrap() =
        Some((moment, Box::new(move || run(&mut world, &writer, folds))));
    let found = digest(&*store, at);
    assert!(engine.hook.lock().unwrap().is_none(), "the trap was sprung");
    (found, expected)
}

#[test]
fn a_flush_behind_a_digest_does_not_change_it() {
    let (found, expected) = digest_during(HookPoint::Snapshot, 35);
    assert_eq!(found, Ok(expected));
}

#[test]
fn a_digest_that_a_flush_passes_is_refused() {
    assert!(matches!(digest_during(HookPoint::Snapshot, 100).0, Err(QueryError::TooOld { .. })));
}

#[test]
fn a_digest_that_has_begun_to_read_outlasts_its_position() {
    let (found, expected) = digest_during(HookPoint::Reading, 100);
    assert_eq!(found, Ok(expected));
}

#[test]
fn new_words_cost_the_same_however_many_came_before() {
    const WORDS: usize = 1_000;
    let mut tuning = Tuning::within(16 << 20);
    (tuning.index.recent_bytes, tuning.index.retention) = (1 << 20, 5 * FOLD);
    let (engine, store) = HookedEngine::open(tuning);
    for fold in 0..100 {
        let text = String::from_iter((0..WORDS).map(|word| format!("{fold}x{word} ")));
        let note = vec![common::set(&fold.to_string(), "notes", ValueRef::String(&text))];
        common::apply(&*store, LogTime::ZERO + FOLD * fold, [note]).unwrap();
        let scanned = engine.take_scanned();
        assert!(scanned < 15 * WORDS, "fold {fold} scanned {scanned} rows");
    }
}
