//! Those who only read the views get no wrong answer, and can harm nobody.

use std::sync::Arc;

use meridian_model::StoreKind;
use meridian_stores::Store;

use crate::disk::StoreDisk;
use crate::harness::StoreHarness;
use crate::server::SERVER;

/// The functions of release 0.2.0, as far as they matter here.
const OLD_FUNCTIONS: &str = "
    CREATE OR REPLACE FUNCTION revoke_leases() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER
    SET search_path FROM CURRENT AS 'BEGIN UPDATE shards SET boot = NULL, position = 0; RETURN NULL; END';
    CREATE OR REPLACE FUNCTION whole_position() RETURNS bigint LANGUAGE plpgsql STABLE SECURITY DEFINER
    SET search_path FROM CURRENT AS 'BEGIN RETURN (SELECT position FROM progress); END'";

/// A running copy, in a schema that it took over from that release; and the schema's name.
fn upgraded() -> (StoreHarness, StoreDisk, Arc<dyn Store>, String) {
    let (mut harness, disk) = (StoreHarness::new(StoreKind::Kv, 45), StoreDisk::real());
    harness.open(&disk);
    let schema = disk.sql(&format!("{OLD_FUNCTIONS}; SELECT current_schema"));
    let store = harness.open(&disk);
    harness.follow(&*store, 10).unwrap();
    (harness, disk, store, schema)
}

#[test]
fn a_snapshot_from_before_a_truncation_is_refused() {
    let (_, disk, _store, schema) = upgraded();
    let mut reader = SERVER.session();
    reader.run(&format!("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE {schema}.progress"));
    disk.sql("TRUNCATE versions");
    let answer = reader.run(&format!("SELECT count(*) FROM {schema}.entities"));
    assert!(answer.contains("truncated or rewritten"), "{answer}");
}

#[test]
fn a_reader_cannot_act_as_the_owner() {
    let (mut harness, _disk, store, schema) = upgraded();
    let mut reader = SERVER.session();
    let answer = reader.run(&format!(
        "CREATE ROLE {schema}; GRANT USAGE ON SCHEMA {schema} TO {schema};
         GRANT SELECT ON {schema}.entities TO {schema}; SET ROLE {schema}; CREATE TEMP TABLE versions ();
         CREATE TRIGGER own AFTER DELETE ON versions EXECUTE FUNCTION {schema}.revoke_leases();
         CREATE TEMP VIEW progress AS SELECT 0::bigint AS position;
         SELECT count(*) > 0 FROM {schema}.entities"
    ));
    reader.run("DELETE FROM versions");
    harness.follow(&*store, 20).unwrap();
    assert_eq!(answer, "t", "the owner has run the reader's view");
}

#[test]
fn a_readers_advisory_lock_keeps_no_copy_from_opening() {
    let (harness, disk, _, schema) = upgraded();
    let mut reader = SERVER.session();
    // It lets go in the end, so that a copy which waits fails the test and does not hang it.
    let lock = format!("pg_advisory_lock(hashtext('{schema},pg_temp'))");
    reader.run(&format!("SET idle_session_timeout = '60s'; SELECT {lock}"));
    harness.open(&disk);
    assert_eq!(reader.run("SELECT 'held'"), "held");
}

#[test]
fn a_schema_that_is_renamed_has_nothing_to_do_with_its_successor() {
    let (mut harness, disk, _, schema) = upgraded();
    let before = disk.sql("TABLE entities ORDER BY key");
    disk.sql(&format!("ALTER SCHEMA {schema} RENAME TO {schema}_old"));
    let store = harness.open(&disk);
    harness.follow(&*store, 5).unwrap();
    assert_eq!(disk.sql(&format!("TABLE {schema}_old.entities ORDER BY key")), before);
    disk.sql(&format!("DELETE FROM {schema}_old.versions"));
    harness.follow(&*store, 20).unwrap();
}

#[test]
fn the_views_are_right_under_a_stricter_search_path() {
    let (_, disk, _store, _) = upgraded();
    let before = disk.sql("TABLE entities ORDER BY key");
    disk.sql("ALTER FUNCTION whole_position SET search_path = ''");
    assert_eq!(disk.sql("TABLE entities ORDER BY key"), before);
}

#[test]
fn tables_are_created_under_a_publication() {
    let (mut harness, disk, _, schema) = upgraded();
    disk.sql(&format!(
        "DROP SCHEMA {schema} CASCADE; CREATE SCHEMA {schema};
         CREATE PUBLICATION {schema} FOR TABLES IN SCHEMA {schema}"
    ));
    let store = harness.open(&disk);
    harness.follow(&*store, 20).unwrap();
}
