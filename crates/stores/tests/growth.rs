//! How a store's memory grows with its data.
//!
//! This measures the whole process's heap, so it is alone in its file. Nor may it join `large.rs`:
//! printing a backtrace keeps tens of MiB, which would count against the limit there.

mod common;

use std::time::Duration;

use meridian_model::{LogTime, StoreKind, ValueRef};
use meridian_stores::{Medium, Tuning};

#[global_allocator]
static HEAP: cap::Cap<std::alloc::System> = cap::Cap::new(std::alloc::System, 160 << 20);

// Known issue: one-writer-fills-the-cluster.
#[test]
#[should_panic(expected = "its memory grows with its data")]
fn a_store_keeps_within_its_memory_however_much_it_holds() {
    const MEMORY: usize = 1 << 20;
    let (folder, (retention, removals)) = (tempfile::tempdir().unwrap(), Default::default());
    let spec =
        common::spec(StoreKind::Kv, Tuning { retention, removals, ..Tuning::within(MEMORY) });
    let open = || meridian_stores::open(&spec, Medium::Folder(folder.path())).unwrap();
    let store = open();
    for first in (0..60_000).step_by(1_000) {
        let write = |nth| common::set(&format!("{nth:0>500}"), "n", ValueRef::Bytes(&[7; 1_000]));
        let entries = Vec::from_iter((first..first + 1_000).map(|nth| vec![write(nth)]));
        let time = LogTime::ZERO + Duration::from_millis(first + 1_000);
        common::apply(&*store, time, entries).unwrap();
        common::save_if_due(&*store);
    }
    store.save().unwrap();
    drop(store);
    let before = HEAP.allocated();
    let _store = open();
    let taken = HEAP.allocated().saturating_sub(before);
    assert!(taken <= MEMORY, "its memory grows with its data, to {taken} bytes");
}
