//! What an operator or another user may do to the tables. None of it may give a wrong answer.

use std::sync::Arc;

use meridian_model::query::{KeyFilter, Query};
use meridian_model::{LogTime, Position, StoreKind, ValueRef};
use meridian_protocol::records::FeedBatch;
use meridian_stores::{AnswerError, Medium, MemoryDisk, Replay, Store, StoreError, Tuning};

use crate::common;
use crate::disk::StoreDisk;
use crate::harness::{StoreHarness, chunks};

const SOME_ROW: &str = "ctid = (SELECT max(ctid) FROM versions WHERE attributes <> '{}')";

/// Stands for damage that no trigger sees, such as a disk's.
const UNSEEN: &str = "SET meridian.is_writer = on";

/// A copy that has applied 30 folds.
fn running() -> (StoreHarness, StoreDisk, Arc<dyn Store>) {
    let (mut harness, disk) = (StoreHarness::new(StoreKind::Kv, 42), StoreDisk::real());
    let store = harness.open(&disk);
    harness.follow(&*store, 30).unwrap();
    (harness, disk, store)
}

fn harms() -> [String; 6] {
    [
        "TRUNCATE versions".into(),
        format!("DELETE FROM versions WHERE {SOME_ROW}"),
        format!("UPDATE versions SET attributes = '{{}}' WHERE {SOME_ROW}"),
        format!("UPDATE versions SET key = key || '!' WHERE {SOME_ROW}"),
        format!("UPDATE versions SET since = since + 1 WHERE {SOME_ROW}"),
        format!("UPDATE versions SET until = until - 1 WHERE {SOME_ROW}"),
    ]
}

#[track_caller]
fn assert_fenced(harness: &mut StoreHarness, store: &dyn Store) {
    assert!(matches!(harness.apply(store, 1), Err(StoreError::Unreachable(_))));
    let answer = store.answer(store.applied().position, &Query::Get(Vec::new()));
    assert!(matches!(answer, Err(AnswerError::Store(StoreError::Unreachable(_)))), "{answer:?}");
}

/// Does what a node would after a failure, and returns the fold that the copy resumed at.
fn recover(harness: &mut StoreHarness, disk: &StoreDisk) -> u64 {
    if let Err(StoreError::Damaged(_)) = harness.try_open(disk) {
        disk.shard().discard(disk.last_boot()).unwrap();
    }
    let store = harness.open(disk);
    let resumed_at = store.applied().fold.0;
    harness.follow(&*store, 50).unwrap();
    harness.check(&*store, 11);
    assert_eq!(store.scrub(&mut |_| true), Ok(()));
    assert_eq!(disk.sql("TABLE progress"), store.applied().position.0.to_string());
    assert_ne!(disk.sql("SELECT count(*) FROM entities"), "0");
    assert_eq!(
        disk.sql("SELECT key, name, value FROM entity_attributes ORDER BY 1, 2"),
        disk.sql("SELECT e.key, a.* FROM entities e, jsonb_each(attributes) a ORDER BY 1, 2")
    );
    resumed_at
}

#[test]
fn a_restore_under_a_running_copy_skips_nothing() {
    let both = "TRUNCATE versions, shards; INSERT INTO versions TABLE old_versions;
        INSERT INTO shards TABLE old_shards";
    let restores = [
        (both.into(), 30),
        // As a failover to a standby that lags would leave them.
        (format!("{UNSEEN}; {both}"), 30),
        ("TRUNCATE shards; INSERT INTO shards TABLE old_shards".into(), 0),
        (
            "ALTER TABLE versions DISABLE TRIGGER ALL; TRUNCATE versions;
             INSERT INTO versions TABLE old_versions; ALTER TABLE versions ENABLE TRIGGER ALL"
                .into(),
            0,
        ),
        (
            "ALTER TABLE versions DROP CONSTRAINT versions_pkey; INSERT INTO versions TABLE old_versions;
             ALTER TABLE shards DROP CONSTRAINT shards_pkey; INSERT INTO shards TABLE old_shards"
                .into(),
            0,
        ),
    ];
    for (restore, resumed_at) in restores {
        let (mut harness, disk, store) = running();
        disk.sql(
            "CREATE TABLE old_versions AS TABLE versions; CREATE TABLE old_shards AS TABLE shards",
        );
        harness.follow(&*store, 40).unwrap();
        disk.sql(&restore);
        assert_fenced(&mut harness, &*store);
        drop(store);
        assert_eq!(recover(&mut harness, &disk), resumed_at, "{restore}");
    }
}

#[test]
fn rows_that_another_user_has_lost_or_changed_are_never_served() {
    for harm in harms() {
        let (mut harness, disk, store) = running();
        disk.sql(&harm);
        assert_eq!(disk.sql("TABLE progress"), "", "{harm}");
        assert_fenced(&mut harness, &*store);
        drop(store);
        assert_eq!(recover(&mut harness, &disk), 0, "{harm}");
    }
}

#[test]
fn sql_shows_no_position_that_another_user_has_set() {
    let (mut harness, disk, _) = running();
    disk.sql("UPDATE shards SET position = position + 1000");
    assert_eq!(disk.sql("TABLE progress"), "");
    assert_eq!(recover(&mut harness, &disk), 30);
}

#[test]
fn a_running_copy_notices_that_either_trigger_was_turned_off_or_dropped() {
    for table in ["versions", "shards"] {
        let [off, on] = ["DISABLE", "ENABLE"].map(|how| format!("ALTER TABLE {table} {how}"));
        for meddling in [
            format!("{off} TRIGGER ALL; {on} TRIGGER ALL"),
            format!("{off} TRIGGER ALL; {on} ALWAYS TRIGGER foreign_write"),
            format!("DROP TRIGGER foreign_write ON {table}"),
        ] {
            let (mut harness, disk, store) = running();
            disk.sql(&meddling);
            assert_fenced(&mut harness, &*store);
            drop(store);
            assert_eq!(recover(&mut harness, &disk), 30, "{meddling}");
        }
    }
}

/// An entity that passes the 256 MiB that a `jsonb` can hold, and a small one. The server copies one
/// attribute's row, which is far quicker than applying as many writes.
fn with_a_huge_entity() -> StoreDisk {
    let (disk, value) = (StoreDisk::real(), "x".repeat(1 << 20));
    let store = disk.open(&common::spec(StoreKind::Kv, Tuning::default())).unwrap();
    let huge = common::set("huge", "0", ValueRef::String(&value));
    let small = common::set("small", "n", ValueRef::Integer(1));
    common::apply(&*store, LogTime::ZERO, [vec![huge, small]]).unwrap();
    disk.sql(&format!(
        "{UNSEEN}; INSERT INTO versions (since, until, bucket, key, name, split_at, attributes, state)
        SELECT since, until, bucket, key, n, split_at, jsonb_build_object(n, attributes->'0'), ''
        FROM versions, generate_series(1, 256) AS n WHERE name = '0'"
    ));
    disk
}

// Known issue: pg-entity-too-large.
#[test]
#[should_panic(expected = "exceeds the maximum")]
fn sql_reads_an_entity_of_any_size() {
    assert_eq!(with_a_huge_entity().sql("SELECT count(attributes->'7') FROM entities"), "1");
}

#[test]
fn a_huge_entity_fails_no_query_that_does_not_put_it_together() {
    let disk = with_a_huge_entity();
    assert_eq!(disk.sql("SELECT count(*) FROM entities"), "2");
    assert_eq!(disk.sql("SELECT attributes->>'n' FROM entities WHERE key LIKE 's%'"), "1");
    let by_attribute = "SELECT length(coalesce(attributes, unindexed)->>name) FROM versions
        WHERE key = 'huge' AND name = '7' AND since <= whole_position() AND whole_position() < until";
    assert_eq!(disk.sql(by_attribute), (1 << 20).to_string());
}

#[test]
fn a_scan_by_attribute_shows_every_entity_of_any_size() {
    let scan = "SELECT key, count(*), sum(length(value::text)) FROM entity_attributes
        GROUP BY key ORDER BY key";
    let huge = 257 * ((1 << 20) + 2);
    assert_eq!(with_a_huge_entity().sql(scan), format!("huge|257|{huge}\nsmall|1|1"));
}

#[test]
fn unseen_damage_is_not_served_before_a_scrub_finds_it() {
    let disk = StoreDisk::real();
    let store = disk.open(&common::spec(StoreKind::Kv, Tuning::default())).unwrap();
    let write = common::set("slot", "holder", ValueRef::Integer(1));
    common::apply(&*store, LogTime::ZERO, [vec![write]]).unwrap();
    let read = || store.answer(Position(1), &common::get_all("slot"));
    let right = read();
    disk.sql(&format!("{UNSEEN}; DELETE FROM versions"));
    assert!(read() == right || read().is_err(), "it answered without the row");
}

#[test]
fn no_read_is_changed_by_the_loss_of_any_one_row() {
    let (harness, disk, store) = running();
    let newest = store.applied().position;
    let mut queries = vec![common::scan(KeyFilter::default(), 1_000)];
    for key in harness.model.state(newest).keys() {
        let (filter, after) = (KeyFilter::default(), Some(key.clone()));
        queries.push(Query::Scan { filter, after, after_attribute: None, limit: 1 });
        queries.push(common::get_all(key));
    }
    let asked =
        Vec::from_iter(queries.iter().flat_map(|it| [(newest, it), (Position(newest.0 - 3), it)]));
    let right = Vec::from_iter(asked.iter().map(|(at, query)| store.answer(*at, query)));
    disk.sql("CREATE TABLE sound AS TABLE versions");
    let rows: usize = disk.sql("SELECT count(*) FROM sound").parse().unwrap();
    let (mut answered, mut refused) = (0, 0);
    for nth in (0..rows).step_by(rows / 12) {
        let lost = format!("TABLE sound ORDER BY key, name, until OFFSET {nth} LIMIT 1");
        disk.sql(&format!(
            "{UNSEEN}; DELETE FROM versions; INSERT INTO versions TABLE sound EXCEPT ({lost})"
        ));
        for ((at, query), right) in asked.iter().zip(&right) {
            match store.answer(*at, query) {
                Err(AnswerError::Store(StoreError::Damaged(_))) => refused += 1,
                answer => {
                    assert_eq!(answer, *right, "{query:?} at {at}, without row {nth}");
                    answered += 1;
                }
            }
        }
    }
    assert!(0 < refused && refused < answered, "{refused} refused, {answered} answered");
}

#[test]
fn a_write_over_a_lost_row_does_not_hide_the_loss() {
    let disk = StoreDisk::real();
    let store = disk.open(&common::spec(StoreKind::Kv, Tuning::default())).unwrap();
    let set = |name| [vec![common::set("slot", name, ValueRef::Integer(1))]];
    common::apply(&*store, LogTime::ZERO, set("holder")).unwrap();
    disk.sql(&format!("{UNSEEN}; DELETE FROM versions"));
    common::apply(&*store, LogTime::ZERO, set("note")).unwrap();
    let answer = store.answer(Position(2), &common::get_all("slot"));
    assert!(matches!(answer, Err(AnswerError::Store(StoreError::Damaged(_)))), "{answer:?}");
}

// A limit of the fault model: the server itself loses rows.
#[test]
#[should_panic(expected = "SQL showed a position without its rows")]
fn unseen_damage_is_not_shown_to_sql_before_the_node_finds_it() {
    let (_, disk, _) = running();
    disk.sql(&format!("{UNSEEN}; DELETE FROM versions"));
    assert_eq!(disk.sql("TABLE progress"), "", "SQL showed a position without its rows");
}

#[test]
fn but_the_documents_check_shows_it_to_a_reader_who_asks() {
    let page = include_str!("../../../../docs/operations/postgres-and-s3.md");
    let check = page.split('`').find(|code| code.contains("row_hash")).unwrap();
    for harm in harms() {
        let (_, disk, _) = running();
        assert_eq!(disk.sql(check), "t");
        disk.sql(&format!("{UNSEEN}; {harm}"));
        assert_eq!(disk.sql(check), "f", "{harm}");
    }
}

#[test]
fn a_write_by_another_user_that_changes_nothing_costs_only_a_check() {
    let (mut harness, disk, _) = running();
    disk.sql("UPDATE versions SET key = key");
    assert_eq!(recover(&mut harness, &disk), 30);
}

#[test]
fn unseen_damage_is_found_by_a_scrub_by_a_checkpoint_and_by_opening() {
    for harm in harms() {
        let (harness, disk, store) = running();
        disk.sql(&format!("{UNSEEN}; {harm}"));
        assert!(matches!(store.scrub(&mut |_| true), Err(StoreError::Damaged(_))), "{harm}");
        let mut checkpoint = store.checkpoint().unwrap().unwrap();
        let mut chunks = std::iter::repeat_with(|| checkpoint.next_chunk());
        let end = chunks.find(|chunk| !chunk.as_ref().is_ok_and(|it| !it.last));
        assert!(matches!(end, Some(Err(StoreError::Damaged(_)))), "{harm}");
        assert!(matches!(harness.try_open(&disk), Err(StoreError::Damaged(_))), "{harm}");
    }
}

#[test]
fn a_discarded_copy_keeps_its_rows_unread_until_they_are_replaced() {
    let (mut harness, disk, store) = running();
    let (chunks, rows) = (chunks(&*store, || ()).1, disk.sql("SELECT count(*) FROM versions"));
    disk.shard().discard(disk.last_boot()).unwrap();
    let store = harness.open(&disk);
    assert_eq!(disk.sql("SELECT count(*) FROM versions"), rows);
    assert!(store.answer(Position::ZERO, &Query::Get(Vec::new())).is_err());
    assert_eq!(store.scrub(&mut |_| true), Ok(()));
    chunks.iter().for_each(|chunk| store.restore(chunk).unwrap());
    assert_eq!(recover(&mut harness, &disk), 30);
}

#[test]
fn a_boot_that_found_damage_cannot_discard_what_another_has_repaired() {
    for harm in ["DELETE FROM versions", "UPDATE shards SET header = header || 'x'"] {
        let (mut harness, disk, _) = running();
        disk.sql(harm);
        assert!(matches!(harness.try_open(&disk), Err(StoreError::Damaged(_))));
        let replaced = disk.last_boot();
        assert_eq!(recover(&mut harness, &disk), 0);
        assert!(matches!(disk.shard().discard(replaced), Err(StoreError::Unreachable(_))));
        assert_eq!(recover(&mut harness, &disk), 50);
    }
}

#[test]
fn sql_shows_nothing_half_way_through_a_restore() {
    // A restore fills `shards`, then `versions`, and only then makes or enables the triggers.
    for begun in
        ["DROP TRIGGER foreign_write ON versions", "ALTER TABLE versions DISABLE TRIGGER ALL"]
    {
        let (_, disk, _) = running();
        disk.sql(&format!("{begun}; TRUNCATE versions"));
        assert_eq!(disk.sql("TABLE progress"), "", "{begun}");
    }
}

#[test]
fn sql_shows_nothing_between_the_tables_of_a_restore_of_data_only() {
    let (mut harness, disk, _) = running();
    // With `--disable-triggers`, each table has them turned off only while it is filled.
    disk.sql(
        "CREATE TABLE dump AS TABLE shards; TRUNCATE versions, shards;
        ALTER TABLE shards DISABLE TRIGGER ALL; INSERT INTO shards TABLE dump;
        ALTER TABLE shards ENABLE TRIGGER ALL",
    );
    assert_eq!(disk.sql("TABLE progress"), "");
    assert_eq!(recover(&mut harness, &disk), 0);
}

#[test]
fn a_disputed_copy_stays_closed_to_sql_through_a_restart() {
    let (mut harness, disk, store) = running();
    store.set_disputed(true).unwrap();
    let store = harness.open(&disk);
    assert_eq!((store.is_disputed(), &*disk.sql("TABLE progress")), (Some(true), ""));
    store.set_disputed(false).unwrap();
    assert_eq!(recover(&mut harness, &disk), 30);
}

#[test]
fn a_local_server_is_not_asked_about_the_schema_of_a_node_on_another_machine() {
    let (_, disk, _) = running();
    disk.sql(&format!("{UNSEEN}; UPDATE shards SET node = 'another'"));
    assert!(disk.shard().other_owner(true).unwrap().contains("kept by another"));
    assert_eq!(disk.shard().other_owner(false), None);
}

/// An empty shard. The second is only a row, as that of a node that is down would be.
fn beside_a_stopped_shard(stopped_at: u64) -> (StoreDisk, Arc<dyn Store>) {
    let disk = StoreDisk::real();
    let store = disk.open(&common::spec(StoreKind::Kv, Tuning::default())).unwrap();
    disk.sql(&format!(
        "{UNSEEN}; UPDATE shards SET of = 2;
         INSERT INTO shards (shard, of, cluster, node, position)
         VALUES (1, 2, 1, 'down', {stopped_at})"
    ));
    (disk, store)
}

fn apply_three_folds_of_two_entries(store: &dyn Store) {
    let write = || vec![common::set("slot", "n", ValueRef::Integer(1))];
    for _ in 0..3 {
        common::apply(store, LogTime::ZERO, [write(), write()]).unwrap();
    }
}

#[test]
fn sql_does_not_mix_this_log_with_a_shard_that_stopped_on_a_lost_branch() {
    for (stopped_at, shown) in [(2, "2"), (3, ""), (4, "4")] {
        let (disk, store) = beside_a_stopped_shard(stopped_at);
        apply_three_folds_of_two_entries(&*store);
        assert_eq!(disk.sql("TABLE progress"), shown, "the folds end at 2, 4 and 6");
    }
}

#[test]
fn nor_does_it_once_this_shard_has_been_seeded_past_that_one() {
    let spec = common::spec(StoreKind::Kv, Tuning::default());
    let donor = meridian_stores::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
    apply_three_folds_of_two_entries(&*donor);
    donor.save().unwrap();
    for (stopped_at, shown) in [(3, ""), (6, "6")] {
        let (disk, store) = beside_a_stopped_shard(stopped_at);
        common::restore(&*store, &mut *donor.checkpoint().unwrap().unwrap());
        apply_three_folds_of_two_entries(&*store);
        assert_eq!(disk.sql("TABLE progress"), shown, "no fold ends at 3");
    }
}

/// As it does while it applies its spool, which the log may have lost.
#[test]
fn a_shard_that_applies_folds_while_it_is_disputed_judges_no_other_by_them() {
    let (disk, store) = beside_a_stopped_shard(3);
    store.set_disputed(true).unwrap();
    apply_three_folds_of_two_entries(&*store);
    assert_eq!(disk.sql("SELECT is_disputed FROM shards WHERE shard = 1"), "f");
    store.set_disputed(false).unwrap();
    apply_three_folds_of_two_entries(&*store);
    assert_eq!(disk.sql("TABLE progress"), "", "3 may be on a lost branch");
    disk.sql(&format!("{UNSEEN}; UPDATE shards SET position = 6 WHERE shard = 1"));
    assert_eq!(disk.sql("TABLE progress"), "6");
}

#[test]
fn a_shard_that_stopped_in_a_gap_is_disputed_and_one_at_either_edge_is_not() {
    const TIMELINE: u64 = 260_000_000_000_000;
    for (stopped_at, is_shown) in [(6, true), (7, false), (TIMELINE - 1, false), (TIMELINE, true)] {
        let (disk, store) = beside_a_stopped_shard(stopped_at);
        apply_three_folds_of_two_entries(&*store);
        let (after, through) = (Position(6), Position(TIMELINE));
        let skip = FeedBatch { after, through, ..FeedBatch::default() };
        store.apply(store.applied().fold.next(), &[skip]).unwrap();
        apply_three_folds_of_two_entries(&*store);
        assert_eq!(disk.sql("TABLE progress") == stopped_at.to_string(), is_shown, "{stopped_at}");
    }
}

/// A replay's steps are not folds. So it can neither judge another shard by them, nor be judged.
#[test]
fn a_replay_disputes_no_other_shard_and_shows_no_position_until_it_ends() {
    let spec = common::spec(StoreKind::Archive, Tuning::default());
    let archive = meridian_stores::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
    for _ in 0..2 {
        apply_three_folds_of_two_entries(&*archive);
        archive.save().unwrap();
    }
    let (disk, store) = beside_a_stopped_shard(4);
    let mut export =
        archive.replay_after(Position::ZERO, spec.buckets, StoreKind::Kv.into()).unwrap().unwrap();
    let mut replay = Replay::new(
        (StoreKind::Kv.into(), Vec::new()),
        &[spec.buckets],
        Arc::new(MemoryDisk::default()),
    );
    let mut midway = Vec::new();
    while !replay.take(&*store, &export.next_chunk().unwrap()).unwrap() {
        midway.push(disk.sql("SELECT position FROM shards WHERE shard = 0"));
    }
    assert_eq!(disk.sql("TABLE progress"), "", "4 may be on a lost branch");
    disk.sql(&format!("{UNSEEN}; UPDATE shards SET position = 12 WHERE shard = 1"));
    assert_eq!(disk.sql("TABLE progress"), "12");
    assert_eq!(midway, ["0", "0"]);
}

#[test]
fn tables_that_a_crash_would_empty_are_neither_written_nor_opened() {
    for table in ["versions", "shards"] {
        let (mut harness, disk, store) = running();
        disk.sql(&format!("ALTER TABLE {table} SET UNLOGGED"));
        assert!(matches!(harness.apply(&*store, 1), Err(StoreError::Unreachable(_))));
        drop(store);
        assert!(matches!(harness.try_open(&disk), Err(StoreError::Unreachable(_))));
        disk.sql(&format!("ALTER TABLE {table} SET LOGGED"));
        assert_eq!(recover(&mut harness, &disk), 30);
    }
}

#[test]
fn the_tables_of_a_founding_with_more_shards_are_refused_and_kept() {
    let (harness, disk, _) = running();
    disk.sql("UPDATE shards SET of = 2");
    assert!(matches!(harness.try_open(&disk), Err(StoreError::Unreachable(_))));
}

#[test]
fn whatever_is_dropped_is_made_again() {
    for (dropped, resumed_at) in [
        ("TABLE shards, versions", 0),
        ("TABLE versions", 0),
        ("TABLE shards", 0),
        ("VIEW progress", 30),
        ("VIEW entity_attributes", 30),
        ("FUNCTION whole_position", 30),
        ("FUNCTION row_hash", 30),
        ("FUNCTION revoke_leases", 30),
    ] {
        let (mut harness, disk, _) = running();
        disk.sql(&format!("DROP {dropped} CASCADE"));
        assert_eq!(recover(&mut harness, &disk), resumed_at, "{dropped}");
    }
}

#[test]
fn a_value_that_a_users_index_refuses_stops_nothing() {
    let hashes = (0..300).map(|n| format!("{:016x}", meridian_model::codec::fingerprint(&n)));
    let long = String::from_iter(hashes);
    for (index, refused) in [
        ("INDEX ON versions ((attributes->>'to'))", &*long),
        ("INDEX ON versions (((attributes->>'to')::int))", "Oslo"),
        ("UNIQUE INDEX ON versions ((attributes->>'to'))", "1"),
    ] {
        let (disk, spec) = (StoreDisk::real(), common::spec(StoreKind::Kv, Tuning::default()));
        let store = disk.open(&spec).unwrap();
        disk.sql(&format!("CREATE {index}"));
        let set = |(entity, to)| vec![common::set(entity, "to", ValueRef::String(to))];
        let shown = || disk.sql("SELECT key, attributes->>'to' FROM entities ORDER BY key");
        common::apply(&*store, LogTime::ZERO, [("a", "1"), ("b", refused), ("c", "3")].map(set))
            .unwrap();
        assert_eq!(shown(), format!("a|1\nb|{refused}\nc|3"));
        common::restore(&*store, &mut *store.checkpoint().unwrap().unwrap());
        assert_eq!(shown(), format!("a|1\nb|{refused}\nc|3"));
        common::apply(&*store, LogTime::ZERO, [set(("b", "2"))]).unwrap();
        assert_eq!(shown(), "a|1\nb|2\nc|3");
        assert_eq!(store.scrub(&mut |_| true), Ok(()));
    }
}

#[test]
fn rows_that_no_index_would_take_are_like_any_others() {
    let (mut harness, disk) = (StoreHarness::new(StoreKind::Kv, 32), StoreDisk::real());
    let (store, plain) = (harness.open(&disk), StoreDisk::real());
    disk.sql("CREATE INDEX ON versions ((attributes::int))");
    harness.follow(&*store, 150).unwrap();
    harness.check(&*store, 7);
    let other = harness.open(&plain);
    harness.follow(&*other, 150).unwrap();
    let all = "TABLE entities ORDER BY key";
    assert_eq!(disk.sql(all), plain.sql(all));
}
