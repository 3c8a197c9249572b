//! A reader holds back the horizon of a key-value store or an index.

use meridian_model::StoreKind;
use meridian_stores::Retention;

use super::compare::oldest;
use super::disk::StoreDisk;
use super::harness::StoreHarness;

#[test]
fn a_held_position_stays_readable_through_a_restart_until_it_is_released() {
    for kind in [StoreKind::Kv, StoreKind::Index] {
        let (mut harness, disk) = (StoreHarness::new(kind, 21), StoreDisk::fallible());
        let store = harness.open(&disk);
        harness.follow(&*store, 20).unwrap();
        let held = store.applied().position;
        store.retain_after(Some(held));
        harness.follow(&*store, 250).unwrap();
        store.save().unwrap();
        drop(store);

        let store = harness.open(&disk);
        assert_eq!(oldest(&*store), held);
        assert_eq!(store.retention(), Retention { floor: held, is_over_budget: true });
        harness.check(&*store, 50);
        store.retain_after(None);
        harness.follow(&*store, 251).unwrap();
        assert!(oldest(&*store) > held && !store.retention().is_over_budget);
    }
}

#[test]
fn an_index_that_is_short_of_memory_holds_no_position() {
    let mut harness = StoreHarness::new(StoreKind::Index, 21);
    let mut spec = harness.spec();
    spec.tuning.index.recent_bytes = 4 << 10;
    let store = StoreDisk::fallible().open(&spec).unwrap();
    harness.follow(&*store, 20).unwrap();
    let held = store.applied().position;
    store.retain_after(Some(held));
    harness.follow(&*store, 250).unwrap();
    assert!(oldest(&*store) > held);
}
