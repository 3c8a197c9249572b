//! The stores' contract suite, on a real PostgreSQL server; and what only this store must do.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "it runs a server")]

#[path = "../common/mod.rs"]
mod common;
#[path = "../contract/compare.rs"]
mod compare;
mod disk;
#[path = "../contract/harness.rs"]
mod harness;
mod meddling;
mod migration;
#[path = "../contract/model.rs"]
mod model;
mod readers;
#[path = "../contract/replay.rs"]
mod replay;
mod server;
#[path = "../contract/suite.rs"]
mod suite;
#[path = "../contract/traffic.rs"]
mod traffic;

use meridian_model::query::{EntityState, Query};
use meridian_model::{LogTime, Position, StoreKind, ValueRef, Write};
use meridian_stores::{AnswerError, Medium, MemoryDisk, Store, StoreError, StoreSpec, Tuning};

use disk::StoreDisk;
use harness::{StoreHarness, chunks};

suite::contract! { kv: Kv }
replay::contract! { replayed_kv: Kv }

#[test]
fn it_is_seeded_by_a_native_copy_and_seeds_one() {
    for seed in 30..34 {
        let mut harness = StoreHarness::new(StoreKind::Kv, seed);
        let (attributes, tuning) = (model::attributes(), Tuning::tiny());
        let spec = StoreSpec {
            purged_through: Position::ZERO,
            kind: harness.kind,
            buckets: traffic::BUCKETS,
            attributes,
            regions: Vec::new(),
            tuning,
        };
        let usual =
            || meridian_stores::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
        let copies =
            [usual(), harness.open(&StoreDisk::real()), usual(), harness.open(&StoreDisk::real())];
        harness.follow(&*copies[0], 150).unwrap();
        for pair in copies.windows(2) {
            let (fold, chunks) = chunks(&*pair[0], || ());
            chunks.iter().for_each(|chunk| pair[1].restore(chunk).unwrap());
            harness.check(&*pair[1], 7);
            harness.follow(&*pair[1], fold.0 + 30).unwrap();
            harness.check(&*pair[1], 7);
        }
    }
}

#[test]
fn sql_shows_each_entity_whole_whether_or_not_it_is_split() {
    let (mut harness, disk) = (StoreHarness::new(StoreKind::Kv, 32), StoreDisk::real());
    let store = harness.open(&disk);
    harness.follow(&*store, 150).unwrap();
    let present = |it: &EntityState| it.cells.iter().filter(|cell| cell.value.is_some()).count();
    let state = harness.model.state(store.applied().position);
    let counts = Vec::from_iter(state.values().map(present).filter(|count| *count > 0));
    let shown = "SELECT count(*), sum((SELECT count(*) FROM jsonb_each(attributes))) FROM entities";
    assert_eq!(disk.sql(shown), format!("{}|{}", counts.len(), counts.iter().sum::<usize>()));
    let kinds = "SELECT count(DISTINCT split_at IS NULL) FROM versions";
    assert_eq!(disk.sql(kinds), "2");
}

#[test]
fn marks_pass_between_it_and_a_native_copy_and_do_not_show_in_sql() {
    traffic::with_marks(|| {
        it_is_seeded_by_a_native_copy_and_seeds_one();
        sql_shows_each_entity_whole_whether_or_not_it_is_split();
    });
}

#[test]
fn a_row_that_has_only_marked_removals_stays_and_is_hidden_from_sql() {
    let (mut harness, disk) = (StoreHarness::new(StoreKind::Kv, 36), StoreDisk::real());
    let store = harness.open(&disk);
    let key = (0..).map(|nth| format!("gone/{nth}")).find(|it| traffic::BUCKETS.holds(it)).unwrap();
    for (value, as_of) in [(None, 200), (Some(ValueRef::String("late")), 100)] {
        let changes = meridian_model::Changes::from_iter([("status", value)]);
        let changes = changes.with_as_of(meridian_model::AsOf::number(as_of).unwrap());
        let mut batch = harness.traffic.empty_batch(1);
        let write = Write { entity: key.as_str().into(), removed: false, changes };
        batch.entries.push(common::entry(batch.through, vec![write]));
        harness.model.feed.push(batch);
        harness.model.feed.extend((0..150).map(|_| harness.traffic.empty_batch(0)));
        harness.follow(&*store, harness.model.feed.len() as u64).unwrap();
        assert_eq!(disk.sql(&format!("SELECT count(*) FROM versions WHERE key = '{key}'")), "1");
        assert_eq!(disk.sql(&format!("SELECT count(*) FROM entities WHERE key = '{key}'")), "0");
    }
}

#[test]
fn an_earlier_boot_can_neither_write_nor_read() {
    let (mut harness, disk) = (StoreHarness::new(StoreKind::Kv, 34), StoreDisk::real());
    let earlier = harness.open(&disk);
    harness.follow(&*earlier, 10).unwrap();
    let later = harness.open(&disk);
    assert!(matches!(harness.apply(&*earlier, 1), Err(StoreError::Unreachable(_))));
    let answer = earlier.answer(Position::ZERO, &Query::Get(Vec::new()));
    assert!(matches!(answer, Err(AnswerError::Store(StoreError::Unreachable(_)))));
    harness.follow(&*later, 20).unwrap();
    harness.check(&*later, 3);
}

#[test]
fn rows_that_no_retained_position_can_see_are_dropped() {
    let (mut harness, disk) = (StoreHarness::new(StoreKind::Kv, 36), StoreDisk::real());
    let store = harness.open(&disk);
    harness.grow(100);
    let spent = "SELECT count(*) FILTER (WHERE until < 9223372036854775807),
        count(*) FILTER (WHERE attributes IS NULL) FROM versions";
    harness.follow(&*store, 100).unwrap();
    assert!(!disk.sql(spent).split('|').any(|count| count == "0"));
    harness.model.feed.extend((0..150).map(|_| harness.traffic.empty_batch(0)));
    harness.follow(&*store, 250).unwrap();
    assert_eq!(disk.sql(spent), "0|0");
}

#[test]
fn a_scrub_finds_a_row_that_was_altered() {
    let (mut harness, disk) = (StoreHarness::new(StoreKind::Kv, 38), StoreDisk::real());
    let store = harness.open(&disk);
    harness.follow(&*store, 200).unwrap();
    let scrub = |store: &dyn Store| store.scrub(&mut |_| true);
    assert_eq!(scrub(&*store), Ok(()));
    disk.sql(
        "UPDATE versions SET state = state || 'x' WHERE key = (SELECT max(key) FROM versions)",
    );
    assert!(matches!(scrub(&*store), Err(StoreError::Damaged(_))));
}

#[test]
fn a_copy_of_another_version_is_refused_and_kept() {
    let (mut harness, disk) = (StoreHarness::new(StoreKind::Kv, 40), StoreDisk::real());
    let store = harness.open(&disk);
    harness.follow(&*store, 20).unwrap();
    // A header that is only the version 3, and its checksum.
    disk.sql("UPDATE shards SET header = decode('03a5a02d41', 'hex')");
    let everything = "SELECT boot, (SELECT count(*) FROM versions) FROM shards";
    let before = disk.sql(everything);
    assert!(matches!(harness.try_open(&disk), Err(StoreError::Version(_))));
    assert_eq!(disk.sql(everything), before);
}

#[test]
fn verifying_a_large_entity_takes_work_in_proportion_to_its_size() {
    const ROWS: u64 = 4_000;
    // Each row is then a range of its own.
    let (tuning, disk) = (Tuning { split_bytes: 512, ..Tuning::default() }, StoreDisk::real());
    let store = disk.open(&common::spec(StoreKind::Kv, tuning)).unwrap();
    let names = Vec::from_iter((0..ROWS).map(|nth| format!("{nth:0120}")));
    let changes = names.iter().map(|name| (name.as_str(), Some(ValueRef::Integer(1)))).collect();
    let write = Write { entity: "large".into(), removed: false, changes };
    common::apply(&*store, LogTime::ZERO, [vec![write]]).unwrap();
    store.answer(Position(1), &common::get_all("large")).unwrap();

    // The server publishes a connection's counts when that ends. Each range takes a scan or more.
    drop(store);
    let count = |of| disk.sql(&format!("SELECT pg_stat_get_{of}('versions_pkey'::regclass)"));
    while count("numscans").parse::<u64>().unwrap() < ROWS {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    let blocks: u64 = count("blocks_fetched").parse().unwrap();
    assert!(blocks < 25 * ROWS, "{blocks} blocks of the primary key were read");
}

#[test]
fn a_write_does_not_walk_its_shards_rows_that_an_old_snapshot_keeps() {
    assert_no_walk_beside_an_old_snapshot("shards_pkey", "");
}

#[test]
fn a_write_does_not_walk_its_entitys_rows_that_an_old_snapshot_keeps() {
    assert_no_walk_beside_an_old_snapshot("versions_pkey", "");
}

#[test]
fn a_write_does_not_walk_a_split_entitys_rows_that_an_old_snapshot_keeps() {
    let notes = "x".repeat(Tuning::default().split_bytes + 1);
    assert_no_walk_beside_an_old_snapshot("versions_pkey", &notes);
}

#[test]
fn a_write_does_not_scan_the_pages_of_shards_that_an_old_snapshot_keeps() {
    let [few, many] = [300, 900]
        .map(|writes| count_beside_an_old_snapshot(writes, "", "blocks_fetched", "shards"));
    assert!(many < 4 * few, "{few} blocks were read, and {many} for three times the writes");
}

fn assert_no_walk_beside_an_old_snapshot(key: &str, notes: &str) {
    const WRITES: u64 = 300;
    let entries = count_beside_an_old_snapshot(WRITES, notes, "tuples_returned", key);
    assert!(entries < 10 * WRITES, "{entries} entries of {key} were read");
}

/// One of the server's statistics, after that many writes to an entity that has these `notes`.
fn count_beside_an_old_snapshot(writes: u64, notes: &str, statistic: &str, relation: &str) -> u64 {
    let disk = StoreDisk::real();
    let store = disk.open(&common::spec(StoreKind::Kv, Tuning::default())).unwrap();
    let write = |name, value| {
        common::apply(&*store, LogTime::ZERO, [vec![common::set("hot", name, value)]]).unwrap();
    };
    write("notes", ValueRef::String(notes));
    let snapshot = store.checkpoint().unwrap().unwrap();
    (1..writes).for_each(|n| write("n", ValueRef::Integer(n as i64)));

    // The server publishes a connection's counts when that ends, one relation at a time.
    drop((snapshot, store));
    let count = |of: &str, name: &str| -> u64 {
        disk.sql(&format!("SELECT pg_stat_get_{of}('{name}'::regclass)")).parse().unwrap()
    };
    while count("numscans", "versions_pkey") < writes || count("tuples_updated", "shards") < writes
    {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    count(statistic, relation)
}
