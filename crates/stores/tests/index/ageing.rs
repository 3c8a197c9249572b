//! An index flushes as its changes age, whether it restarts, falls quiet or holds a listing.

use std::sync::Arc;
use std::time::Duration;

use meridian_model::{LogTime, Position, ValueRef, Write};
use meridian_stores::{Store, Tuning};

use super::IndexCopy;
use super::overtaken::HookedEngine;
use super::world::page;
use crate::common;

fn notes(entities: std::ops::Range<u64>) -> impl Iterator<Item = Vec<Write>> {
    let note = |nth| ValueRef::String(&format!("fish fish{nth}")).to_owned();
    entities.map(move |nth| vec![common::set(&format!("e{nth}"), "notes", note(nth).as_ref())])
}

fn apply_at(store: &dyn Store, second: u64, entities: std::ops::Range<u64>) {
    common::apply(store, LogTime::ZERO + Duration::from_secs(second), notes(entities)).unwrap();
    common::save_if_due(store);
    while store.wants_compaction() {
        store.compact(None).unwrap();
        common::save_if_due(store);
    }
}

fn hits(store: &Arc<dyn Store>, at: Position) -> Option<usize> {
    page(&**store, at, &common::by_text("fish"), None, u32::MAX).ok().map(|it| it.0.len())
}

/// There is one write a second, so a position is an age.
#[test]
fn changes_from_before_a_restart_expire_on_time_from_memory_and_from_the_overflow() {
    for recent_bytes in [64 << 20, 0] {
        let mut tuning = Tuning::default();
        (tuning.index.recent_bytes, tuning.index.flush_after) = (recent_bytes, (1, 1));
        let mut copy = IndexCopy::new(tuning);
        for second in 1..=200 {
            apply_at(&*copy.store, second, second..second + 1);
            if second % 85 == 0 {
                copy.store.save().unwrap();
                copy.crash();
            }
            let oldest = copy.store.retention().floor.0;
            assert!(second - oldest <= 115, "at {second} s it keeps position {oldest}");
            assert!(second - oldest >= second.min(90));
            assert_eq!(hits(&copy.store, Position(oldest)), Some(oldest as usize));
        }
    }
}

#[test]
fn what_a_bulk_load_left_in_the_overflow_is_flushed_soon_after_it_expires() {
    let mut tuning = Tuning::default();
    tuning.index.recent_bytes = 0;
    let (engine, store) = HookedEngine::open(tuning);
    apply_at(&*store, 0, 0..10_000);
    let busy = Vec::from_iter((1..200).filter(|second| {
        apply_at(&*store, *second, 0..0);
        engine.take_scanned() > 0
    }));
    // Ages are sampled every 6 s, so the load expires in two parts. Each is flushed in one second.
    assert_eq!(busy, [92, 98]);
    assert_eq!(hits(&(store as Arc<dyn Store>), Position(10_000)), Some(10_000));
}

/// The earlier changes take from a tenth of the memory to more than all of it.
#[test]
fn a_listing_is_held_however_many_changes_came_before_its_first_page() {
    for hundreds in (5..100).step_by(5) {
        let mut tuning = Tuning::default();
        tuning.index.recent_bytes = 1 << 20;
        let store = IndexCopy::new(tuning).store;
        (0..10 * hundreds).for_each(|nth| apply_at(&*store, 0, 10 * nth..10 * (nth + 1)));
        let first_page = store.applied().position;
        store.retain_after(Some(first_page));
        (1..400).for_each(|second| apply_at(&*store, second, 0..u64::from(second % 20 == 0)));
        assert_eq!(hits(&store, first_page), Some(100 * hundreds as usize));
    }
}
