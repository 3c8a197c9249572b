//! A flush runs beside the applies, and holds none of them up.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use meridian_model::{LogTime, ValueRef, Write};
use meridian_stores::{EngineStore, Index, SaveUrgency, Store, Tuning};

use super::overtaken::HookedEngine;
use super::world::{FOLD, page};
use crate::common;

const ENTITIES: u32 = 4_000;
const WRITES_PER_FOLD: u32 = 100;

fn note(entity: u32, word: &str) -> Write {
    common::set(&format!("e{entity}"), "notes", ValueRef::String(&format!("{word} {word}{entity}")))
}

/// Its pages are many times as large as a save.
fn imported() -> (Arc<HookedEngine>, Arc<EngineStore<Index>>) {
    let mut tuning = Tuning { save_bytes: 32 << 10, ..Tuning::default() };
    (tuning.index.retention, tuning.index.flush_after) = (FOLD, (0, usize::MAX));
    let (engine, store) = HookedEngine::open(tuning);
    let notes = (0..ENTITIES).map(|entity| note(entity, "fish"));
    let dataset = BTreeMap::from_iter(notes.map(|write| (write.entity, write.changes)));
    store.import(&dataset, &AtomicU64::new(0)).and_then(|()| store.save()).unwrap();
    engine.take_scanned();
    (engine, store)
}

fn apply_fold(store: &dyn Store, fold: u32) {
    let entities = (0..WRITES_PER_FOLD).map(|nth| (fold * WRITES_PER_FOLD + nth) % ENTITIES);
    let notes = entities.map(|entity| vec![note(entity, "crab")]);
    common::apply(store, LogTime::ZERO + FOLD * fold, notes).unwrap();
    common::save_if_due(store);
}

fn hits(store: &dyn Store, word: &str) -> usize {
    page(store, store.applied().position, &common::by_text(word), None, u32::MAX).unwrap().0.len()
}

#[test]
fn no_apply_reads_a_page_while_compaction_keeps_up() {
    let ((engine, store), mut flushed) = (imported(), 0);
    for fold in 0..200 {
        apply_fold(&*store, fold);
        // Finding an entity may read a row of the directory.
        assert!(engine.take_scanned() < 10, "in fold {fold}");
        while store.wants_compaction() {
            store.compact(None).unwrap();
            common::save_if_due(&*store);
        }
        flushed += engine.take_scanned();
    }
    assert!(flushed >= 3 * ENTITIES as usize, "only {flushed} pages were flushed");
    assert_eq!(["fish7", "crab7"].map(|word| hits(&*store, word)), [0, 1]);
}

#[test]
fn a_flush_waits_while_a_save_is_due() {
    let (engine, store) = imported();
    (0..75).for_each(|fold| apply_fold(&*store, fold));
    while store.compact(None).unwrap() {}
    assert!(store.save_urgency() >= SaveUrgency::Due);
    engine.take_scanned();
    assert_eq!((store.compact(None), engine.take_scanned()), (Ok(false), 0));
    store.save().unwrap();
    store.compact(None).unwrap();
    assert!(engine.take_scanned() > 0);
}

#[test]
fn applies_do_the_work_of_a_flush_that_is_a_whole_pass_behind() {
    let (engine, store) = imported();
    (0..200).for_each(|fold| apply_fold(&*store, fold));
    assert!(engine.take_scanned() >= 2 * ENTITIES as usize);
    assert_eq!(["fish7", "crab7"].map(|word| hits(&*store, word)), [0, 1]);
}
