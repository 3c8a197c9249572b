//! What the key-value store must do beyond the contract: stay small, stay quick, detect corruption.

mod piles;
mod queues;

use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::query::{KeyFilter, Query, QueryAnswer, QueryError};
use meridian_model::{
    Format, LogTime, Position, Read, Selection, StoreKind, UnknownVersion, ValueRef, Write,
};
use meridian_storage::engine::{Engine, MemoryEngine};
use meridian_stores::{AnswerError, Medium, MemoryDisk, Store, StoreError, Tuning};

use crate::common::{self, first_entity, get_all};

fn open(medium: Medium<'_>) -> Result<Arc<dyn Store>, StoreError> {
    meridian_stores::open(&common::spec(StoreKind::Kv, Tuning::tiny()), medium)
}

fn set(entity: &str, attribute: &str, value: &str) -> Write {
    common::set(entity, attribute, ValueRef::String(value))
}

fn removal(entity: &str) -> Write {
    Write { entity: entity.into(), removed: true, changes: Default::default() }
}

/// One fold, a tenth of a second after the last.
fn apply(store: &dyn Store, writes: impl IntoIterator<Item = Write>) {
    let time = LogTime::ZERO + Duration::from_millis(100 * store.applied().fold.0);
    common::apply(store, time, writes.into_iter().map(|write| vec![write])).unwrap();
}

fn fold(store: &dyn Store, writes: impl IntoIterator<Item = Write>) {
    apply(store, writes);
    common::save_if_due(store);
}

fn tables(folder: &Path) -> Vec<std::path::PathBuf> {
    fs::read_dir(folder.join("tables")).unwrap().map(|file| file.unwrap().path()).collect()
}

/// The rows of entities sort before this key, and the column dictionary after it.
const COLUMNS: &[u8] = &[1];

fn rows(disk: &MemoryDisk) -> usize {
    MemoryEngine::open(disk).range(&[], COLUMNS).count()
}

#[test]
fn a_steady_load_takes_a_steady_amount_of_disk() {
    let folder = tempfile::tempdir().unwrap();
    let size_after = |folds| {
        let store = open(Medium::Folder(folder.path())).unwrap();
        for _ in 0..folds {
            let write = |nth: u64| {
                let rng =
                    xxhash_rust::xxh3::xxh3_128(&(store.applied().position + nth).0.to_le_bytes());
                set(&format!("e{}", rng % 101), &format!("a{}", rng % 3), &rng.to_string())
            };
            fold(&*store, (0..20).map(write));
        }
        drop(store);
        tables(folder.path()).iter().map(|table| table.metadata().unwrap().len()).sum::<u64>()
    };
    let (early, late) = (size_after(200), size_after(800));
    assert!(late < 2 * early, "five times the writes took it from {early} to {late} bytes");
}

#[test]
fn removed_entities_leave_nothing_behind() {
    let disk = MemoryDisk::default();
    let store = open(Medium::Memory(&disk)).unwrap();
    let keys = || (0..500).map(|nth| format!("e{nth}"));
    fold(&*store, keys().map(|key| set(&key, "a", "1")));
    fold(&*store, keys().map(|key| removal(&key)));
    (0..70).for_each(|_| fold(&*store, []));
    assert!(rows(&disk) >= 500, "for now, removals keep their versions");
    (0..40).for_each(|_| fold(&*store, []));
    assert_eq!(rows(&disk), 0);
}

#[test]
fn split_entities_that_are_removed_and_recreated_leave_nothing_behind() {
    let disk = MemoryDisk::default();
    let (large, all_rows) =
        ("x".repeat(1_000), || MemoryEngine::open(&disk).range(&[2], &[4]).count());

    for life in 0..3 {
        let store = open(Medium::Memory(&disk)).unwrap();
        apply(&*store, (0..50).map(|nth| set("e", &format!("a{life}-{nth}"), &large)));
        assert_eq!(first_entity(&*store, store.applied().position, &get_all("e")).cells.len(), 50);
        apply(&*store, [removal("e")]);
        store.save().unwrap();
    }
    assert!(all_rows() > 150);
    let store = open(Medium::Memory(&disk)).unwrap();
    (0..150).for_each(|_| fold(&*store, []));
    assert_eq!((rows(&disk), all_rows()), (0, 0));
}

#[test]
fn forgetting_a_removal_never_brings_the_value_back() {
    let keys = || (0..100).map(|nth| format!("e{nth}"));
    let unset =
        |key: String| Write { changes: [("a", None)].into_iter().collect(), ..set(&key, "a", "") };
    let get = Query::Get(keys().map(|key| (key.into(), Selection::All)).collect());
    // Which rows a compaction sees depends on how many saves came before it.
    for saves in 0..8 {
        let store = open(Medium::Memory(&MemoryDisk::default())).unwrap();
        (0..saves).for_each(|_| store.save().unwrap());
        apply(&*store, keys().map(|key| set(&key, "a", "1")));
        apply(&*store, keys().map(unset));
        (0..100).for_each(|_| apply(&*store, []));
        (0..2).for_each(|_| store.save().unwrap());
        let answer = store.answer(Position(200), &get).unwrap();
        let QueryAnswer::Entities { entities, removals_after, .. } = answer else {
            panic!("not the answer to a get")
        };
        assert_eq!(removals_after, Position(200));
        assert!(entities.iter().all(|entity| entity.value("a").is_none()));
        // Nor does it clear a read from before the removal.
        for attributes in [Selection::All, Selection::only(["a"])] {
            let read = Read { entity: "e0".into(), attributes, position: Position(100) };
            let answer = store.answer(Position(200), &Query::Conflicts(vec![read])).unwrap();
            let is_cleared = matches!(answer, QueryAnswer::Conflicts(Some(it)) if it.is_empty());
            assert!(!is_cleared);
        }
    }
}

#[test]
fn a_recheck_passes_over_any_number_of_removals_from_before_its_read() {
    let store = open(Medium::Memory(&MemoryDisk::default())).unwrap();
    let unset = |batch: usize| {
        let names = Vec::from_iter((0..1_000).map(|nth| format!("job{batch}-{nth}")));
        let changes = names.iter().map(|name| (name.as_str(), None)).collect();
        Write { changes, ..set("queue", "a", "") }
    };
    fold(&*store, (0..20).map(unset).chain([set("elsewhere", "a", "1")]));
    let read = Read { entity: "queue".into(), attributes: Selection::All, position: Position(20) };
    let answer = store.answer(Position(21), &Query::Conflicts(vec![read]));
    assert_eq!(answer, Ok(QueryAnswer::Conflicts(Some(Vec::new()))));
}

#[test]
fn a_get_of_a_hot_entity_needs_only_its_last_few_rows() {
    let disk = MemoryDisk::default();
    let store = open(Medium::Memory(&disk)).unwrap();
    fold(&*store, [set("hot", "first", "1")]);
    fold(&*store, (0..5_000).map(|nth| set("hot", "again", &nth.to_string())));
    let (at, get) = (store.applied().position, get_all("hot"));
    let expected = store.answer(at, &get).unwrap();

    let engine = MemoryEngine::open(&disk);
    let newest = engine.snapshot().take(40).chain(engine.range(COLUMNS, &[0xff]));
    let newest = Vec::from_iter(newest.map(Result::unwrap));
    engine.clear(&[]).unwrap();
    engine.load(&mut newest.into_iter()).unwrap();
    engine.seal(&engine.recovered_metadata().unwrap());
    engine.save().unwrap();
    assert_eq!(open(Medium::Memory(&disk)).unwrap().answer(at, &get), Ok(expected));
}

/// Some have no column, some no symbols yet, and the last strings are nothing like the first.
#[test]
fn the_column_dictionary_survives_a_restart_and_a_seeding() {
    let value = |entity: u32, attribute: u32| match entity {
        0..30 => format!("port of call number {}", entity * attribute),
        _ => format!("\0\u{1f69a}{attribute}"),
    };
    let disks = [(); 2].map(|()| MemoryDisk::default());
    for entity in 0..32 {
        let store = open(Medium::Memory(&disks[0])).unwrap();
        let write = |nth| set(&format!("e{entity}"), &format!("a{nth:03}"), &value(entity, nth));
        // Restarting loses the training sample, so one attribute is given enough at once.
        apply(&*store, (0..20).map(|_| write(entity)).chain((0..entity * 5).map(write)));
        store.save().unwrap();
    }
    let [source, replica] = disks.each_ref().map(|disk| open(Medium::Memory(disk)).unwrap());
    apply(&*replica, [set("other", "a100", "numbered differently")]);
    common::restore(&*replica, &mut *source.checkpoint().unwrap().unwrap());
    for (store, entity) in (1..32).flat_map(|entity| [(&source, entity), (&replica, entity)]) {
        let found =
            first_entity(&**store, store.applied().position, &get_all(&format!("e{entity}")));
        let found = found.cells.iter().map(|it| (it.attribute.to_string(), it.value.clone()));
        let cell = |nth| (format!("a{nth:03}"), Some(value(entity, nth).into()));
        assert!(found.eq((0..entity * 5).map(cell)), "e{entity}");
    }
}

#[test]
fn answers_stay_within_their_size_limit() {
    let store = open(Medium::Memory(&MemoryDisk::default())).unwrap();
    let (keys, mebibyte) = ((0..20).map(|nth| format!("e{nth}")), "x".repeat(1 << 20));
    fold(&*store, keys.clone().map(|key| set(&key, "a", &mebibyte)));
    let get = Query::Get(keys.map(|key| (key.into(), Selection::All)).collect());
    assert_eq!(store.answer(Position(20), &get), Err(QueryError::TooLarge.into()));
    let page = store.answer(Position(20), &common::scan(KeyFilter::default(), 100)).unwrap();
    let QueryAnswer::Scanned { entities, more, .. } = page else { panic!("not a scan") };
    assert!(more && entities.len() < 16);
}

#[test]
fn damage_to_any_file_is_reported_or_harmless() {
    let digest = |store: Arc<dyn Store>| {
        let at = store.applied();
        Ok::<_, AnswerError>((at, store.answer(at.position, &Query::digest(at.position))?))
    };
    let folder = tempfile::tempdir().unwrap();
    let store = open(Medium::Folder(folder.path())).unwrap();
    (0..2).for_each(|round| {
        fold(&*store, (0..150).map(|nth| set(&format!("e{nth}"), "a", &round.to_string())))
    });
    fold(&*store, []);
    store.save().unwrap();
    let (intact, mut reported) = (digest(store).unwrap(), 0);

    for file in files(folder.path()) {
        let bytes = fs::read(&file).unwrap();
        let flipped = (0..bytes.len())
            .step_by(1 + bytes.len() / 200)
            .map(|at| [&bytes[..at], &[bytes[at] ^ 4], &bytes[at + 1..]].concat());
        for damaged in flipped.chain([bytes[..bytes.len() / 2].to_vec(), Vec::new()]) {
            let copy = copy_of(folder.path());
            fs::write(copy.path().join(file.strip_prefix(&folder).unwrap()), damaged).unwrap();
            match open(Medium::Folder(copy.path())).map_err(AnswerError::from).and_then(digest) {
                Err(AnswerError::Store(StoreError::Damaged(_))) => reported += 1,
                found => assert_eq!(found.as_ref(), Ok(&intact), "with damage to {file:?}"),
            }
        }
    }
    assert!(reported > 100);
    fs::remove_file(folder.path().join("manifest")).unwrap();
    assert!(matches!(open(Medium::Folder(folder.path())), Err(StoreError::Damaged(_))));
}

fn files(folder: &Path) -> Vec<std::path::PathBuf> {
    let others = fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    others.filter(|path| path.is_file()).chain(tables(folder)).collect()
}

fn copy_of(folder: &Path) -> tempfile::TempDir {
    let copy = tempfile::tempdir().unwrap();
    fs::create_dir(copy.path().join("tables")).unwrap();
    for file in files(folder) {
        fs::copy(&file, copy.path().join(file.strip_prefix(folder).unwrap())).unwrap();
    }
    copy
}

#[test]
fn rows_of_another_version_are_refused_and_kept_though_the_engine_can_read_them() {
    let (folder, tuning) = (tempfile::tempdir().unwrap(), Tuning::tiny());
    let engine = || Medium::Folder(folder.path()).engine(&tuning).unwrap();
    let (format, later) = (Format::Store(StoreKind::Kv), engine());
    let found = format.version() + 1;
    later.put(b"key", b"value");
    later.seal(&[&[found][..], &crc32c::crc32c(&[found]).to_le_bytes()].concat());
    later.save().unwrap();
    drop(later);
    let refusal = open(Medium::Folder(folder.path())).err();
    assert_eq!(refusal, Some(StoreError::Version(UnknownVersion { format, found })));
    assert_eq!(engine().get(b"key").unwrap().as_deref(), Some(&b"value"[..]));
}

// Known issue: old-read-of-a-removed-value-expires.
#[test]
#[should_panic(expected = "the read cannot be checked")]
fn an_old_read_of_a_value_is_checked_however_long_ago_that_was_removed() {
    let store = open(Medium::Memory(&MemoryDisk::default())).unwrap();
    fold(&*store, [set("e", "a", "1"), removal("e")]);
    (0..150).for_each(|_| fold(&*store, []));
    let attributes = Selection::only(["a"]);
    let read = Read { entity: "e".into(), attributes, position: Position(1) };
    let answer = store.answer(Position(2), &Query::Conflicts(vec![read])).unwrap();
    let QueryAnswer::Conflicts(conflicts) = answer else { panic!("{answer:?}") };
    assert_eq!(conflicts.expect("the read cannot be checked").len(), 1);
}
