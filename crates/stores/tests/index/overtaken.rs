//! A digest holds no lock while it reads, so a posting flush can pass it.

use std::sync::{Arc, Mutex};

use meridian_model::Position;
use meridian_model::query::QueryError;
use meridian_storage::engine::{
    CompactionFilterFactory, Engine, LookupLimits, Row, Rows, Slice, VersionVisitor,
};
use meridian_stores::{EngineStore, Index, Medium, MemoryDisk, StoreError, Tuning};

use crate::tuned;
use crate::world::{IndexWorld, digest, spec};

type ReadHook = Box<dyn FnOnce() + Send>;

/// A digest takes its snapshots with ranges, and then begins to read with a point read.
#[derive(PartialEq)]
enum HookPoint {
    Snapshot,
    Reading,
}

/// An engine that runs a hook at one point of a digest.
struct HookedEngine {
    engine: Arc<dyn Engine>,
    hook: Mutex<Option<(HookPoint, ReadHook)>>,
}

impl HookedEngine {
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
        self.engine.range(start, end)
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
    let engine = Medium::Memory(&MemoryDisk::default()).engine(&tuning).unwrap();
    let engine = Arc::new(HookedEngine { engine, hook: Mutex::default() });
    let store = Arc::new(EngineStore::<Index>::open(engine.clone(), &spec(tuning)).unwrap());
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
