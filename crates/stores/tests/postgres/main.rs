//! The stores' contract suite, on a real PostgreSQL server; and what only this store must do.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs a server")]

#[path = "../contract/compare.rs"]
mod compare;
mod disk;
#[path = "../contract/harness.rs"]
mod harness;
#[path = "../contract/model.rs"]
mod model;
mod server;
#[path = "../contract/suite.rs"]
mod suite;
#[path = "../contract/traffic.rs"]
mod traffic;

use meridian_model::query::{EntityState, Query};
use meridian_model::{Position, StoreKind};
use meridian_stores::{AnswerError, Medium, MemoryDisk, Store, StoreError, StoreSpec, Tuning};

use disk::StoreDisk;
use harness::{StoreHarness, chunks};

suite::contract! { kv: Kv }

#[test]
fn it_is_seeded_by_a_usual_copy_and_seeds_one() {
    for seed in 30..34 {
        let mut rig = StoreHarness::new(StoreKind::Kv, seed);
        let (attributes, tuning) = (model::attributes(), Tuning::tiny());
        let spec = StoreSpec { kind: rig.kind, buckets: traffic::BUCKETS, attributes, tuning };
        let usual =
            || meridian_stores::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
        let copies = [usual(), rig.open(&StoreDisk::real()), usual(), rig.open(&StoreDisk::real())];
        rig.follow(&*copies[0], 150).unwrap();
        for pair in copies.windows(2) {
            let (fold, chunks) = chunks(&*pair[0], || ());
            chunks.iter().for_each(|chunk| pair[1].restore(chunk).unwrap());
            rig.examine(&*pair[1], 7);
            rig.follow(&*pair[1], fold.0 + 30).unwrap();
            rig.examine(&*pair[1], 7);
        }
    }
}

#[test]
fn sql_shows_each_entity_whole_whether_or_not_it_is_split() {
    let (mut rig, disk) = (StoreHarness::new(StoreKind::Kv, 32), StoreDisk::real());
    let store = rig.open(&disk);
    rig.follow(&*store, 150).unwrap();
    let present = |it: &EntityState| it.cells.iter().filter(|cell| cell.value.is_some()).count();
    let state = rig.model.state(store.applied().position);
    let counts = Vec::from_iter(state.values().map(present).filter(|count| *count > 0));
    let shown = "SELECT count(*), sum((SELECT count(*) FROM jsonb_each(attributes))) FROM entities";
    assert_eq!(disk.sql(shown), format!("{}|{}", counts.len(), counts.iter().sum::<usize>()));
    let kinds = "SELECT count(DISTINCT split_at IS NULL) FROM versions";
    assert_eq!(disk.sql(kinds), "2");
}

#[test]
fn an_earlier_boot_can_neither_write_nor_read() {
    let (mut rig, disk) = (StoreHarness::new(StoreKind::Kv, 34), StoreDisk::real());
    let earlier = rig.open(&disk);
    rig.follow(&*earlier, 10).unwrap();
    let later = rig.open(&disk);
    assert!(matches!(rig.apply(&*earlier, 1), Err(StoreError::Unreachable(_))));
    let answer = earlier.answer(Position::ZERO, &Query::Get(Vec::new()));
    assert!(matches!(answer, Err(AnswerError::Store(StoreError::Unreachable(_)))));
    rig.follow(&*later, 20).unwrap();
    rig.examine(&*later, 3);
}

#[test]
fn rows_that_no_kept_position_can_see_are_dropped() {
    let (mut rig, disk) = (StoreHarness::new(StoreKind::Kv, 36), StoreDisk::real());
    let store = rig.open(&disk);
    rig.grow(100);
    let spent = "SELECT count(*) FILTER (WHERE until < 9223372036854775807),
        count(*) FILTER (WHERE attributes IS NULL) FROM versions";
    rig.follow(&*store, 100).unwrap();
    assert!(!disk.sql(spent).split('|').any(|count| count == "0"));
    rig.model.feed.extend((0..150).map(|_| rig.traffic.empty_batch(0)));
    rig.follow(&*store, 250).unwrap();
    assert_eq!(disk.sql(spent), "0|0");
}

#[test]
fn a_scrub_finds_a_row_that_was_altered() {
    let (mut rig, disk) = (StoreHarness::new(StoreKind::Kv, 38), StoreDisk::real());
    let store = rig.open(&disk);
    rig.follow(&*store, 200).unwrap();
    let scrub = |store: &dyn Store| store.scrub(&mut |_| true);
    assert_eq!(scrub(&*store), Ok(()));
    disk.sql(
        "UPDATE versions SET state = state || 'x' WHERE key = (SELECT max(key) FROM versions)",
    );
    assert!(matches!(scrub(&*store), Err(StoreError::Damaged(_))));
}

#[test]
fn a_copy_of_another_version_is_refused_and_kept() {
    let (mut rig, disk) = (StoreHarness::new(StoreKind::Kv, 40), StoreDisk::real());
    let store = rig.open(&disk);
    rig.follow(&*store, 20).unwrap();
    // A header that is only the version 3, and its checksum.
    disk.sql("UPDATE shards SET header = decode('03a5a02d41', 'hex')");
    let everything = "SELECT boot, (SELECT count(*) FROM versions) FROM shards";
    let before = disk.sql(everything);
    assert!(matches!(rig.try_open(&disk), Err(StoreError::Version(_))));
    assert_eq!(disk.sql(everything), before);
}
