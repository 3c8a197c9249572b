//! Tables with the primary key of version 6. `test_old_data.py` opens those that a release left.

use std::sync::Arc;

use meridian_model::StoreKind;
use meridian_stores::Store;

use crate::disk::StoreDisk;
use crate::harness::StoreHarness;

const OLD_KEY: &str = "versions_pkey|t|4 5 2";
const NEW_KEY: &str = "versions_pkey|t|4 5 2 1";
const BOTH_KEYS: &str = "versions_next_pkey|f|4 5 2 1\nversions_pkey|t|4 5 2";

/// Each unique index, with whether it is the primary key, and its columns' numbers.
fn keys(disk: &StoreDisk) -> String {
    disk.sql(
        "SELECT indexrelid::regclass::text, indisprimary, indkey FROM pg_index
         WHERE indrelid = 'versions'::regclass AND indisunique ORDER BY 1",
    )
}

fn with_old_key(disk: &StoreDisk) -> (StoreHarness, Arc<dyn Store>) {
    let mut harness = StoreHarness::new(StoreKind::Kv, 44);
    let store = harness.open(disk);
    // On a busy machine, a vacuum could hold its lock for long enough to put off the migration.
    disk.sql(
        "ALTER TABLE versions DROP CONSTRAINT versions_pkey, ADD PRIMARY KEY (key, name, until),
         SET (autovacuum_enabled = off)",
    );
    harness.follow(&*store, 20).unwrap();
    (harness, store)
}

#[track_caller]
fn assert_goes_on_from(fold: u64, harness: &mut StoreHarness, disk: &StoreDisk, key: &str) {
    let store = harness.open(disk);
    assert_eq!((store.applied().fold.0, &*keys(disk)), (fold, key));
    harness.follow(&*store, fold + 10).unwrap();
    harness.check(&*store, 7);
    assert_eq!(store.scrub(&mut |_| true), Ok(()));
}

#[test]
fn a_migration_that_is_cut_off_at_any_request_is_finished_by_the_next_opening() {
    let (disk, mut left) = (StoreDisk::fallible(), Vec::new());
    let (mut harness, _idle) = with_old_key(&disk);
    let entities = || disk.sql("TABLE entities ORDER BY key");
    let before = entities();
    for requests in 0.. {
        disk.fail_after_requests(requests);
        if harness.try_open(&disk).is_ok() {
            break;
        }
        left.push(keys(&disk));
        assert_eq!(entities(), before);
    }
    left.dedup();
    assert_eq!(left, [OLD_KEY, BOTH_KEYS, NEW_KEY]);
    disk.repair();
    assert_goes_on_from(20, &mut harness, &disk, NEW_KEY);
}

#[test]
fn a_long_reader_puts_off_a_migration_and_does_not_stop_the_copy() {
    let disk = StoreDisk::real();
    let (mut harness, store) = with_old_key(&disk);
    let reader = store.checkpoint().unwrap().unwrap();
    assert_goes_on_from(20, &mut harness, &disk, BOTH_KEYS);
    drop(reader);
    disk.sql("BEGIN; LOCK versions; COMMIT");
    assert_goes_on_from(30, &mut harness, &disk, NEW_KEY);
}

#[test]
fn a_users_view_that_needs_the_old_key_is_kept_and_does_not_stop_the_copy() {
    let disk = StoreDisk::real();
    let (mut harness, _) = with_old_key(&disk);
    disk.sql("CREATE VIEW own AS SELECT since FROM versions GROUP BY key, name, until");
    assert_goes_on_from(20, &mut harness, &disk, BOTH_KEYS);
    disk.sql("ALTER TABLE versions DROP CONSTRAINT versions_pkey CASCADE");
    assert_goes_on_from(30, &mut harness, &disk, NEW_KEY);
}
