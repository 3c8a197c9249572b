//! What the archive promises beyond the contract of every store: its files, corruption and cost.

use std::collections::BTreeMap;
use std::fs;
use std::ops::Range;

use bytes::Bytes;
use meridian_model::query::UndatedSpan;
use meridian_model::query::{Change, EntityState};
use meridian_model::{Date, StoreKind, ValueRef};
use meridian_storage::volume::sim_volume::{SimVolume, VolumeState};
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::blob_store::Upload;
use super::*;
use crate::common::{self, first_entity, get_all, restore};
use crate::replay::Replay;
use crate::{AnswerError, MemoryDisk, Tuning};

fn spec(tuning: Tuning) -> StoreSpec {
    common::spec(StoreKind::Archive, tuning)
}

fn open(disk: &MemoryDisk) -> Result<Archive, StoreError> {
    Archive::open(&spec(Tuning::tiny()), Medium::Memory(disk))
}

fn set(entity: &str, attribute: &str, value: i64) -> Write {
    common::set(entity, attribute, ValueRef::Integer(value))
}

/// Does all the compaction that is due, applies one fold with a position for each write, and saves.
fn save(archive: &Archive, writes: impl IntoIterator<Item = Write>) -> Result<(), StoreError> {
    while archive.compact(None)? {}
    common::apply(archive, LogTime::ZERO, writes.into_iter().map(|write| vec![write]))?;
    archive.save()
}

fn shipments(numbers: Range<i64>) -> impl Iterator<Item = Write> {
    numbers.map(|n| set(&format!("shipment/{}", n % 7), "weight", n))
}

fn history(entity: &str, after: Option<u64>, limit: u32) -> Query {
    Query::History { entity: entity.into(), after: after.map(Position), limit }
}

fn undated((position, write): (Position, Write)) -> Change {
    Change { position, time: None, origin: None, former_origin: None, forgotten: false, write }
}

fn get(archive: &Archive, entity: &str, at: Position) -> EntityState {
    first_entity(archive, at, &get_all(entity))
}

fn writes_to(archive: &Archive, entity: &str, at: Position) -> u64 {
    match archive.answer(at, &history(entity, None, 100)) {
        Ok(QueryAnswer::History { changes, .. }) => changes.len() as u64,
        other => panic!("{other:?} does not answer a history"),
    }
}

fn objects(disk: &MemoryDisk) -> BTreeMap<String, Bytes> {
    let mut files = BTreeMap::clone(&disk.files());
    files.retain(|path, _| path.starts_with(object::FOLDER));
    files
}

#[test]
fn lookalikes_of_erasures_are_found_however_many_names_an_archive_has_met() {
    for names in [1, 200] {
        let archive = open(&MemoryDisk::default()).unwrap();
        let search = || {
            let mut search = archive.lookalikes(archive.applied().position).unwrap()?;
            std::iter::repeat_with(|| search().unwrap()).find_map(|it| it.map(Vec::from_iter))
        };
        save(&archive, (0..names).map(|n| set("wide", &format!("a{n}"), n))).unwrap();
        let removal = Write { removed: true, ..set("removed", "_meridian/by", 1) };
        save(&archive, [removal, set("kept", "_meridian/erased", 1)]).unwrap();
        assert_eq!(search(), Some(vec![]));
        let forged = [Write::erasure("audit"), set("_meridian/erased/x", "a", 1)];
        common::apply(&archive, LogTime::ZERO, forged.into_iter().map(|it| vec![it])).unwrap();
        assert_eq!(search(), None, "it searches only what it has saved");
        save(&archive, shipments(0..20)).unwrap();
        assert_eq!(search(), Some(vec!["_meridian/erased/x".into(), "audit".into()]));
    }
}

#[test]
fn an_object_never_changes_and_is_never_deleted() {
    let (disk, mut before) = (MemoryDisk::default(), BTreeMap::new());
    for round in 0..40 {
        save(&open(&disk).unwrap(), shipments(round * 20..round * 20 + 20)).unwrap();
        let after = objects(&disk);
        assert_eq!(after.len(), before.len() + 1);
        assert!(before.iter().all(|(path, bytes)| after.get(path) == Some(bytes)));
        before = after;
    }
}

#[test]
fn a_scrub_comes_round_again_on_an_archive_that_grows_faster_than_it_reads() {
    let archive = open(&MemoryDisk::default()).unwrap();
    save(&archive, shipments(0..20)).unwrap();
    let mut reads = 0;
    let mut grow = |_| {
        (0..2).for_each(|_| save(&archive, shipments(0..20)).unwrap());
        reads += 1;
        reads < 50
    };
    archive.scrub(&mut grow).unwrap();
    assert!(reads < 50, "the pass never ended");
}

#[test]
fn and_reaches_the_pages_of_its_manifest() {
    for page in 0..2 {
        let disk = MemoryDisk::default();
        let archive = open(&disk).unwrap();
        (0..20).for_each(|_| save(&archive, shipments(0..20)).unwrap());
        let mut pages = BTreeMap::clone(&disk.files());
        pages.retain(|path, _| path.starts_with(catalog::PAGE_FOLDER));
        let (path, bytes) = pages.into_iter().nth(page).unwrap();
        disk.set_file(&path, Some(vec![0; bytes.len()].into())).unwrap();
        let mut grow = |_| save(&archive, shipments(0..20)).is_ok();
        assert!(archive.scrub(&mut grow).is_err(), "{path} was not read");
    }
}

#[test]
fn scrubs_that_restarts_cut_short_reach_a_late_object_in_the_end() {
    let disk = MemoryDisk::default();
    (0..20).for_each(|_| save(&open(&disk).unwrap(), shipments(0..20)).unwrap());
    let (path, bytes) = objects(&disk).pop_last().unwrap();
    disk.set_file(&path, Some(vec![0; bytes.len()].into())).unwrap();
    let is_found = (0..40).any(|_| {
        let (archive, mut reads) = (open(&disk).unwrap(), 0..8);
        save(&archive, []).unwrap();
        archive.scrub(&mut |_| reads.next().is_some()).is_err()
    });
    assert!(is_found);
}

#[test]
fn an_outside_reader_of_the_manifest_sees_each_write_once() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(&spec(Tuning::tiny()), Medium::Folder(folder.path())).unwrap();
    (0..10).for_each(|round| save(&archive, shipments(round * 30..round * 30 + 30)).unwrap());

    type Json = serde_json::Value;
    let read = |path: &Json| fs::read(folder.path().join(path.as_str().unwrap())).unwrap();
    let json = |path: &Json| serde_json::from_slice::<Json>(&read(path)).unwrap();
    let manifest = json(&"manifest.json".into());
    let pages = manifest["pages"].as_array().unwrap().iter().map(|page| json(&page["path"]));
    let mut rows = Vec::new();
    for list in pages.chain([manifest.clone()]) {
        for object in list["objects"].as_array().unwrap() {
            let file = SerializedFileReader::new(Bytes::from(read(&object["file"]["path"])));
            rows.extend(file.unwrap().get_row_iter(None).unwrap().map(Result::unwrap));
        }
    }
    rows.sort_by_key(|row| row.get_long(1).unwrap());
    assert!(rows.iter().map(|row| row.get_long(1).unwrap()).eq(1..=300));
    assert_eq!(
        rows[8].to_string(),
        "{entity: \"shipment/1\", position: 9, removed: false, changes: {\"weight\" -> \
         {as_string: null, as_integer: 8, as_float: null, as_boolean: null, as_bytes: null}}, \
         time: null, origin: null, id: null, as_of: null, set_as_of: null}"
    );
}

#[test]
fn every_time_has_its_position_in_a_few_files_and_in_a_copy_that_was_seeded_in_steps() {
    const FOLDS: u64 = 2_000;
    let disks = [(); 2].map(|()| MemoryDisk::default());
    let [donor, recipient] = disks.each_ref().map(|disk| open(disk).unwrap());
    for fold in 1..=FOLDS {
        let (after, through) = (Position(2 * fold - 2), Position(2 * fold));
        // Most folds write only to other shards.
        let entry = common::entry(through, vec![set("shipment/1", "weight", 1)]);
        let entries = Vec::from_iter((fold % 300 == 0).then_some(entry));
        let date = Some(Date::from_micros(10 * fold));
        let batch = FeedBatch { after, through, date, entries, ..FeedBatch::default() };
        donor.apply(FoldNumber(fold), &[batch]).unwrap();
        if fold % 10 == 0 {
            donor.save().unwrap();
        }
        if fold % 250 == 0 {
            let lacking = donor.checkpoint_after(recipient.saved().position);
            restore(&recipient, &mut *lacking.unwrap().unwrap());
        }
    }
    for disk in &disks {
        assert!(disk.files().keys().filter(|path| path.ends_with(".dates")).count() <= 12);
        let archive = open(disk).unwrap();
        for micros in (0..10 * FOLDS).step_by(5) {
            let query = Query::PositionAt(Date::from_micros(micros));
            let expected = (micros >= 10).then_some(Position(micros / 10 * 2));
            assert_eq!(
                archive.answer(Position(2 * FOLDS), &query),
                Ok(QueryAnswer::Position(expected))
            );
        }
    }
}

#[test]
fn an_undated_span_is_refused_until_the_next_dated_fold_wherever_the_archive_restarts() {
    copy_an_undated_span(|archive, _| {
        let sibling = open(&MemoryDisk::default()).unwrap();
        restore(&sibling, &mut *archive.checkpoint().unwrap().unwrap());
        sibling
    });
}

#[test]
fn an_undated_span_ends_there_in_a_copy_that_is_extended_from_inside_it() {
    copy_an_undated_span(|archive, earlier| {
        let rest = archive.checkpoint_after(earlier.applied().position);
        restore(&earlier, &mut *rest.unwrap().unwrap());
        earlier
    });
}

#[test]
fn an_undated_span_ends_there_in_an_archive_that_is_replayed() {
    copy_an_undated_span(|archive, _| {
        let (new, into) = (open(&MemoryDisk::default()).unwrap(), StoreKind::Archive.into());
        let mut replay = Replay::new((into, Vec::new()), &[Buckets::ALL], new.blobs.clone());
        let mut donor = archive.replay_after(Position::ZERO, Buckets::ALL, into).unwrap().unwrap();
        while !replay.take(&new, &donor.next_chunk().unwrap()).unwrap() {}
        new
    });
}

/// `copy` is given the archive at its end, and a copy of it from when it restarted.
fn copy_an_undated_span(copy: fn(&Archive, Archive) -> Archive) {
    // The third and fourth folds are undated, and the fifth takes no position.
    let folds = [
        (1_000_000, 1),
        (2_050_000, 2),
        (2_099_999, 3),
        (2_099_999, 4),
        (7_000_000, 4),
        (9_000_000, 5),
    ];
    let undated = QueryAnswer::Undated(UndatedSpan { after: Position(2), through: Position(4) });
    let dated = |position| QueryAnswer::Position(Some(Position(position)));
    let expected = [
        (1_999_999, dated(1)),
        (2_060_000, undated.clone()),
        (6_999_999, undated),
        (7_000_000, dated(4)),
        (9_000_000, dated(5)),
    ];
    for restart_after in 1..=folds.len() as u64 {
        let disk = MemoryDisk::default();
        let (mut archive, earlier) = (open(&disk).unwrap(), open(&MemoryDisk::default()).unwrap());
        for (fold, (micros, through)) in (1..).zip(folds) {
            let (after, date) = (archive.applied().position, Some(Date::from_micros(micros)));
            let batch =
                FeedBatch { after, through: Position(through), date, ..FeedBatch::default() };
            archive.apply(FoldNumber(fold), &[batch]).unwrap();
            if fold == restart_after {
                archive.save().unwrap();
                archive = open(&disk).unwrap();
                restore(&earlier, &mut *archive.checkpoint().unwrap().unwrap());
            }
        }
        let check = |archive: &dyn Store| {
            for (micros, answer) in &expected {
                let query = Query::PositionAt(Date::from_micros(*micros));
                assert_eq!(archive.answer(Position(5), &query).as_ref(), Ok(answer), "at {micros}");
            }
        };
        check(&archive);
        archive.save().unwrap();
        check(&copy(&archive, earlier));
    }
}

#[test]
fn a_crashed_save_leaves_nothing_behind() {
    // The fourth save fills a page of the manifest, and the fifth commits a merge of the index.
    let [fourth, fifth] = [3, 4].map(crash_at_each_step_of_the_save_after);
    assert!(fourth > 5 && fifth > 10, "they took {fourth} and {fifth} steps");
}

fn crash_at_each_step_of_the_save_after(saves: usize) -> u64 {
    let start = MemoryDisk::default();
    (0..saves).for_each(|_| save(&open(&start).unwrap(), shipments(0..20)).unwrap());
    let finished = start.copy();
    save(&open(&finished).unwrap(), shipments(0..20)).unwrap();
    for step in 0.. {
        let disk = start.copy();
        let archive = open(&disk).unwrap();
        disk.fail_after(step);
        if save(&archive, shipments(0..20)).is_ok() {
            return step;
        }
        disk.repair();
        open(&disk).unwrap();
        assert!([start.files(), finished.files()].contains(&disk.files()), "after step {step}");
    }
    unreachable!("a save has only so many steps")
}

#[test]
fn a_temporary_file_on_a_real_disk_is_removed() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(&spec(Tuning::tiny()), Medium::Folder(folder.path())).unwrap();
    save(&archive, shipments(0..5)).unwrap();
    std::mem::forget(archive.blobs.upload("objects/cut-short.parquet").unwrap());
    let count = || fs::read_dir(folder.path().join(object::FOLDER)).unwrap().count();
    assert_eq!(count(), 2);
    Archive::open(&spec(Tuning::tiny()), Medium::Folder(folder.path())).unwrap();
    assert_eq!(count(), 1);
}

#[test]
fn a_flipped_bit_anywhere_is_reported_and_never_served() {
    let intact = MemoryDisk::default();
    let archive = open(&intact).unwrap();
    (0..5).for_each(|_| save(&archive, shipments(0..3)).unwrap());
    let at = archive.applied().position;
    let queries = [0, 1, 2].map(|n| history(&format!("shipment/{n}"), None, 100));
    let answers = queries.each_ref().map(|query| archive.answer(at, query));
    let is_damage = |error| matches!(error, AnswerError::Store(StoreError::Damaged(_)));
    for (path, bytes) in intact.files().iter() {
        for byte in 0..bytes.len() {
            let (disk, mut corrupted) = (intact.copy(), bytes.to_vec());
            corrupted[byte] ^= 1 << (byte % 8);
            disk.put(path, corrupted.into()).unwrap();
            let noticed = open(&disk).map_err(AnswerError::from).and_then(|archive| {
                for (query, right) in queries.iter().zip(&answers) {
                    let answer = archive.answer(at, query);
                    assert!(answer == *right || answer.is_err_and(is_damage), "{path} at {byte}");
                }
                archive.answer(at, &Query::digest(at))
            });
            assert!(noticed.is_err_and(is_damage), "{path} at {byte}");
        }
    }
}

#[test]
fn an_intact_file_of_the_same_size_from_another_archive_is_never_served() {
    let filled = |entity: &str, value| {
        let disk = MemoryDisk::default();
        save(&open(&disk).unwrap(), [set("a", "weight", value), set(entity, "weight", 0)]).unwrap();
        disk
    };
    let (mine, query) = (filled("b", 1), history("a", None, 1));
    let objects = Vec::from_iter((2..10).map(|value| filled("b", value)));
    let lists = Vec::from_iter(["c", "d", "e", "f", "g", "h"].map(|entity| filled(entity, 1)));
    for (folder, others) in [(object::FOLDER, objects), (postings::FOLDER, lists)] {
        let file = |disk: &MemoryDisk| {
            let files = BTreeMap::clone(&disk.files());
            files.into_iter().find(|(path, _)| path.starts_with(folder)).unwrap()
        };
        // A checksum's encoding is now and then a byte shorter.
        let ((path, own), mut foreigners) = (file(&mine), others.iter().map(|it| file(it).1));
        let foreign = foreigners.find(|it| it.len() == own.len()).unwrap();
        let disk = mine.copy();
        let running = open(&disk).unwrap();
        disk.put(&path, foreign).unwrap();
        for archive in [Ok(running), open(&disk)] {
            let answer = (|| archive?.answer(Position(1), &query))();
            assert!(matches!(answer, Err(AnswerError::Store(StoreError::Damaged(_)))), "{path}");
        }
    }
}

#[test]
fn a_lost_or_shortened_file_is_damage_and_nothing_is_deleted_for_it() {
    let intact = MemoryDisk::default();
    (0..5).for_each(|_| save(&open(&intact).unwrap(), shipments(0..3)).unwrap());
    for (path, bytes) in intact.files().iter() {
        for remains in [None, Some(bytes.slice(..bytes.len() - 1))] {
            let disk = intact.copy();
            disk.set_file(path, remains).unwrap();
            let files = disk.files();
            assert!(matches!(open(&disk), Err(StoreError::Damaged(_))), "{path}");
            assert_eq!(disk.files(), files);
        }
    }
}

#[test]
fn a_real_object_that_shrinks_or_goes_while_open_is_damage() {
    let folder = tempfile::tempdir().unwrap();
    let archive = Archive::open(&spec(Tuning::tiny()), Medium::Folder(folder.path())).unwrap();
    save(&archive, shipments(0..5)).unwrap();
    let object = Arc::clone(&lock(&archive.live).saved.objects[0]);
    let path = folder.path().join(&object.file.path);
    let bytes = fs::read(&path).unwrap();
    for length in [Some(object.directory.start as usize + 1), Some(10), None] {
        length.map_or_else(|| fs::remove_file(&path), |it| fs::write(&path, &bytes[..it])).unwrap();
        let answer = archive.answer(Position(5), &history("shipment/1", None, 1));
        assert!(matches!(answer, Err(AnswerError::Store(StoreError::Damaged(_)))), "{answer:?}");
    }
}

#[test]
fn a_checkpoint_keeps_its_files_through_a_seeding_and_no_longer() {
    let disk = MemoryDisk::default();
    let [archive, sibling] = [&disk, &MemoryDisk::default()].map(|disk| open(disk).unwrap());
    save(&archive, shipments(0..50)).unwrap();
    save(&sibling, shipments(0..60)).unwrap();

    let mut old = archive.checkpoint().unwrap().unwrap();
    restore(&archive, &mut *sibling.checkpoint().unwrap().unwrap());
    restore(&sibling, &mut *old);
    assert_eq!([&archive, &sibling].map(|it| it.applied().position.0), [60, 50]);
    assert_eq!(objects(&disk).len(), 2);
    drop(old);
    archive.save().unwrap();
    assert_eq!(objects(&disk).len(), 1);
}

#[test]
fn attributes_past_the_last_bit_are_still_found() {
    let archive = open(&MemoryDisk::default()).unwrap();
    (0..200).for_each(|n| save(&archive, [set("wide", &format!("a{n:03}"), n)]).unwrap());
    let versions = get(&archive, "wide", Position(200)).cells.into_iter().map(|it| it.version.0);
    assert!(versions.eq(1..=200));
}

#[test]
fn answers_stay_within_their_size() {
    let archive = open(&MemoryDisk::default()).unwrap();
    let value = vec![7; meridian_model::limits::VALUE_BYTES];
    let large = |n: u32| common::set("large", &n.to_string(), ValueRef::Bytes(&value));
    save(&archive, (0..17).map(large)).unwrap();
    let page = archive.answer(Position(17), &history("large", None, 100));
    assert!(matches!(page, Ok(QueryAnswer::History { changes, more: true }) if changes.len() == 1));
    let whole = archive.answer(Position(17), &get_all("large"));
    assert_eq!(whole, Err(QueryError::TooLarge.into()));
}

#[test]
fn an_entity_that_has_shed_many_attributes_is_read_whole_whenever_it_is_small_enough() {
    let archive = Archive::open(&spec(Tuning::default()), Medium::Memory(&MemoryDisk::default()));
    let (archive, present) = (archive.unwrap(), Some(ValueRef::Boolean(true)));
    let name = |nth: u32| format!("{nth:0100}");
    let change = |parcels: Range<u32>, value| {
        let changes = parcels.map(|nth| (name(nth), value)).collect();
        Write { entity: "depot".into(), removed: false, changes }
    };
    let lorries = |value| (0..20).map(move |nth| change(nth * 10_000..(nth + 1) * 10_000, value));
    let removal = Write { removed: true, ..set("depot", "city", 2) };
    save(&archive, [set("depot", "owner", 1), removal].into_iter().chain(lorries(present)))
        .unwrap();
    save(&archive, lorries(None).chain([change(7..8, present)])).unwrap();
    common::apply(&archive, LogTime::ZERO, [vec![change(199_999..200_000, present)]]).unwrap();

    let read = |at| archive.answer(Position(at), &get_all("depot"));
    assert_eq!(read(22), Err(QueryError::TooLarge.into()));
    let left = [(name(7), 43), (name(199_999), 44), ("city".into(), 2)];
    for at in 42..=44 {
        let Ok(QueryAnswer::Entities { entities, removals_after, .. }) = read(at) else {
            panic!("it cannot be read at {at}")
        };
        let cells = entities[0].cells.iter().map(|it| (it.attribute.to_string(), it.version.0));
        assert!(cells.eq(left.iter().filter(|(_, since)| *since <= at).cloned()), "at {at}");
        assert_eq!((entities[0].removed_at, removals_after), (Some(Position(2)), Position(at)));
    }
}

/// Counts the reads of a disk.
#[derive(Default)]
struct CountingStore(MemoryDisk, AtomicU64);

impl BlobStore for CountingStore {
    fn read(&self, path: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.1.fetch_add(1, Ordering::Relaxed);
        self.0.read(path, range)
    }

    fn upload(&self, path: &str) -> Result<Box<dyn Upload>, StoreError> {
        self.0.upload(path)
    }

    fn list(&self, folder: &str) -> Result<BTreeMap<String, u64>, StoreError> {
        self.0.list(folder)
    }

    fn delete(&self, path: &str) -> Result<(), StoreError> {
        self.0.delete(path)
    }
}

#[test]
fn a_thousand_objects_and_a_million_changes_cost_a_lookup_few_reads() {
    let meter = Arc::new(CountingStore::default());
    let archive = Archive::on(meter.clone(), &spec(Tuning::default())).unwrap();
    save(&archive, [set("hot", "born", 1), set("cold", "born", 1)]).unwrap();
    // 1,023 objects leave three runs in every tier, which is the most there can be.
    for _ in 1..1_023 {
        let others = ["a", "z"].map(|entity| set(entity, "gps", 0));
        save(&archive, (0..1_000).map(|n| set("hot", "gps", n)).chain(others)).unwrap();
    }
    let (newest, middle) = (archive.applied().position, Position(500_500));
    let reads = |at, query: Query| {
        meter.1.store(0, Ordering::Relaxed);
        archive.answer(at, &query).unwrap();
        meter.1.load(Ordering::Relaxed)
    };
    for (at, query) in [
        (newest, get_all("hot")),
        (middle, get_all("hot")),
        (newest, get_all("cold")),
        (newest, history("cold", None, 100)),
        (newest, history("absent", None, 100)),
        (newest, history("hot", None, 100)),
        (newest, history("hot", Some(middle.0), 100)),
    ] {
        let reads = reads(at, query.clone());
        assert!(reads <= 24, "{reads} reads for {query:?}");
    }
    let versions = get(&archive, "hot", middle).cells.into_iter().map(|cell| cell.version);
    assert!(versions.eq([Position(1), middle]));
}

/// Covers the boundaries of Parquet's delta blocks and bit widths.
#[test]
fn values_of_every_type_and_width_come_back_from_full_row_groups() {
    let archive = Archive::open(&spec(Tuning::default()), Medium::Memory(&MemoryDisk::default()));
    let (archive, mut rng) = (archive.unwrap(), Pcg64Mcg::seed_from_u64(1));
    for (round, count) in (0..64).zip([1, 2, 32, 33, 34, 128, 129, 130, 3_000].into_iter().cycle())
    {
        let entity = format!("entity/{round}");
        let write = |_| {
            let (text, first) = ("é".repeat(rng.random_range(0..=round)), rng.random_range(0..300));
            let change = |nth| {
                let value = match rng.random_range(0..=round % 7) {
                    0 | 6 => Some(ValueRef::Integer(rng.random::<i64>() >> round)),
                    1 => Some(ValueRef::String(&text)),
                    2 => Some(ValueRef::Float(rng.random())),
                    3 => Some(ValueRef::Boolean(rng.random())),
                    4 => Some(ValueRef::Bytes(text.as_bytes())),
                    _ => None,
                };
                (format!("a{nth}"), value)
            };
            let changes = (first..first + (first + round) % 4).map(change).collect();
            Write { entity: entity.as_str().into(), removed: rng.random(), changes }
        };
        let writes: Vec<Write> = (0..count).map(write).collect();
        let first = archive.applied().position;
        save(&archive, writes.clone()).unwrap();
        let changes = (1..).map(|nth| first + nth).zip(writes).map(undated).collect();
        let answer = archive.answer(first + count, &history(&entity, None, u32::MAX));
        assert!(answer == Ok(QueryAnswer::History { changes, more: false }), "round {round}");
    }
}

#[test]
fn an_import_has_no_postings_and_each_of_its_entities_is_found() {
    let disk = MemoryDisk::default();
    let writes = (0..2_000).step_by(2).map(|n| set(&format!("shipment/{n:04}"), "weight", n));
    let dataset: BTreeMap<_, _> = writes.map(|write| (write.entity, write.changes)).collect();
    let archive = open(&disk).unwrap();
    archive.import(&dataset, &AtomicU64::new(0)).unwrap();
    assert!(objects(&disk).len() > 2 && disk.list(postings::FOLDER).unwrap().is_empty());
    for key in (0..2_001).map(|n| format!("shipment/{n:04}")).chain(["a".into()]) {
        let found = get(&archive, &key, Position::ZERO).cells.len();
        assert_eq!(found, usize::from(dataset.contains_key(&*key)), "{key}");
    }
}

#[test]
fn a_long_merge_goes_in_steps_between_saves_and_a_restart_begins_it_again() {
    let disk = MemoryDisk::default();
    let mut archive = open(&disk).unwrap();
    let runs = |archive: &Archive| lock(&archive.live).current.as_ref().unwrap().runs.len();
    let mut unfinished_steps = 0;
    for round in 1..=100 {
        let writes = (0..100).map(|n| vec![set(&format!("shipment/{n}"), "weight", round)]);
        common::apply(&archive, LogTime::ZERO, writes).unwrap();
        let before = runs(&archive);
        archive.save().unwrap();
        assert_eq!(runs(&archive), before + 1, "a save merges nothing");
        if archive.compact(None).unwrap() && runs(&archive) > before {
            unfinished_steps += 1;
            if unfinished_steps == 15 {
                archive = open(&disk).unwrap();
            }
        }
        assert_eq!(writes_to(&archive, "shipment/7", archive.applied().position), round as u64);
    }
    assert!(unfinished_steps > 20);
    save(&archive, []).unwrap();
    let tiers = Vec::from_iter(lock(&archive.live).saved.runs.iter().map(|run| run.header.tier));
    assert_eq!(tiers, [3, 2, 2, 1]);
    assert_eq!(disk.list(postings::FOLDER).unwrap().len(), tiers.len());
}

#[test]
fn a_folder_may_be_killed_or_lose_power_at_any_step_and_again_as_it_reopens() {
    let open = |volume: &SimVolume| {
        let folder =
            LocalBlobStore::open(Arc::new(volume.clone()), "/archive".as_ref(), Default::default());
        Archive::on(Arc::new(folder.unwrap()), &spec(Tuning::tiny())).unwrap()
    };
    let volume = SimVolume::new(VolumeState::default(), None);
    let (archive, mut saved_at) = (open(&volume), Vec::new());
    // Enough for pages, and for runs to be merged and deleted.
    for round in 0..10 {
        save(&archive, shipments(round * 7..round * 7 + 7)).unwrap();
        saved_at.push(volume.steps());
    }
    // Returns the disk that it recovered on, and the number of saves that it found.
    let check = |state: VolumeState, at_least: usize| {
        let volume = SimVolume::new(state, None);
        let archive = open(&volume);
        let Watermark { fold, position, .. } = archive.saved();
        assert!(fold.0 as usize >= at_least, "a save was lost");
        archive.scrub(&mut |_| true).unwrap();
        assert_eq!(writes_to(&archive, "shipment/0", position), fold.0);
        (volume, fold.0 as usize)
    };
    for (step, state) in volume.states().into_iter().enumerate() {
        let saves = saved_at.partition_point(|at| *at <= step);
        let (reopened, found) = check(state, saves);
        let rng = &mut Pcg64Mcg::seed_from_u64(step as u64);
        for (again, state) in reopened.states().iter().enumerate() {
            for chance in [0.0, 0.5, 0.5] {
                let promised = if again == reopened.steps() { found } else { saves };
                check(state.after_power_loss(|| rng.random_bool(chance)), promised);
            }
        }
    }
}

#[test]
fn and_at_any_step_of_a_seeding() {
    let on = |volume: &SimVolume| {
        let folder =
            LocalBlobStore::open(Arc::new(volume.clone()), "/archive".as_ref(), Default::default());
        Archive::on(Arc::new(folder.unwrap()), &spec(Tuning::tiny())).unwrap()
    };
    let (donor, volume) =
        (open(&MemoryDisk::default()).unwrap(), SimVolume::new(VolumeState::default(), None));
    let seed = |archive: &Archive| {
        let mut checkpoint = donor.checkpoint_after(archive.saved().position).unwrap().unwrap();
        let mut chunks = std::iter::repeat_with(|| checkpoint.next_chunk().unwrap());
        chunks.find(|chunk| archive.restore(chunk).map(|()| chunk.last).unwrap());
    };
    // It stops inside the donor's first object.
    let archive = on(&volume);
    save(&archive, shipments(0..7)).unwrap();
    common::apply(&donor, LogTime::ZERO, shipments(0..7).map(|write| vec![write])).unwrap();
    (1..10).for_each(|round| save(&donor, shipments(round * 7..round * 7 + 7)).unwrap());
    let began = volume.steps();
    seed(&archive);
    for (step, state) in volume.states().into_iter().enumerate().skip(began) {
        let rng = &mut Pcg64Mcg::seed_from_u64(step as u64);
        for chance in [0.0, 0.5, 1.0] {
            let archive =
                on(&SimVolume::new(state.after_power_loss(|| rng.random_bool(chance)), None));
            let Watermark { fold, position, .. } = archive.saved();
            assert!(fold.0 >= 1, "it lost what it had");
            assert_eq!(writes_to(&archive, "shipment/0", position), fold.0);
            seed(&archive);
            archive.scrub(&mut |_| true).unwrap();
            assert_eq!(writes_to(&archive, "shipment/0", donor.saved().position), 10);
        }
    }
}

#[test]
fn a_row_group_may_outgrow_its_dictionary() {
    let disk = MemoryDisk::default();
    let archive = Archive::open(&spec(Tuning::default()), Medium::Memory(&disk)).unwrap();
    let changes = (0..10_000).map(|n| (format!("{n:0128}"), Some(ValueRef::String("fish"))));
    let wide = Write { entity: "z".into(), removed: false, changes: changes.collect() };
    save(&archive, (0..3_000).map(|n| set(&format!("e{n}"), "a", n)).chain([wide.clone()]))
        .unwrap();
    let at = Position(3_001);
    let answer = archive.answer(at, &history("z", None, 9));
    assert!(answer == Ok(QueryAnswer::History { changes: vec![undated((at, wide))], more: false }));
    assert_eq!(get(&archive, "e999", at).value("a"), Some(&999.into()));
}

#[test]
fn a_save_is_hurried_if_applies_wait_for_it() {
    let (archive, mut next) = (open(&MemoryDisk::default()).unwrap(), 0..);
    let mut is_hurried = |urgency| {
        while archive.save_urgency() < urgency {
            let write = set("shipment/1", "weight", next.next().unwrap());
            common::apply(&archive, LogTime::ZERO, [vec![write]]).unwrap();
        }
        archive.save().unwrap();
        archive.priority.get() != WritePriority::Low
    };
    let urgencies = [SaveUrgency::Due, SaveUrgency::Full, SaveUrgency::Due];
    assert_eq!(urgencies.map(&mut is_hurried), [false, true, false]);
}

#[test]
fn the_folds_of_an_empty_log_do_not_slow_the_staging_of_a_backup() {
    let archive = open(&MemoryDisk::default()).unwrap();
    common::apply(&archive, LogTime::ZERO, []).unwrap();
    assert_eq!(archive.priority.get(), WritePriority::High);
    archive.save().unwrap();
    assert_eq!(archive.priority.get(), WritePriority::High);
}

#[test]
fn objects_are_spread_over_folders_in_the_order_of_their_names() {
    let path = |group| {
        let groups = postings::GroupNumber(group)..postings::GroupNumber(group + 1);
        object::ObjectMeta { groups, ..Default::default() }.path()
    };
    let paths = [9_999, 10_000, 9_999_999, 10_000_000].map(path);
    let folders = paths.each_ref().map(|path| path.rsplit_once('/').unwrap().0);
    assert!(folders.is_sorted_by(|one, next| one < next), "{folders:?}");
    assert!(paths[0].as_str() > "objects/9999999999999999-.parquet");
}

#[test]
fn a_folder_that_another_program_leaves_among_the_objects_is_left_alone() {
    let folder = tempfile::tempdir().unwrap();
    let open = || Archive::open(&spec(Tuning::tiny()), Medium::Folder(folder.path())).unwrap();
    save(&open(), shipments(0..7)).unwrap();
    let stranger = folder.path().join("objects/.ipynb_checkpoints");
    fs::create_dir(&stranger).unwrap();
    assert_eq!(writes_to(&open(), "shipment/1", Position(7)), 1);
    assert!(stranger.exists());
}

#[test]
fn a_get_reads_back_only_as_far_as_a_mark_that_could_have_won() {
    let disk = MemoryDisk::default();
    let archive = open(&disk).unwrap();
    let scan = |as_of: i64| {
        let write = set("shipment/1", "weight", as_of);
        let as_of = meridian_model::AsOf::number(as_of as u64).unwrap();
        save(&archive, [Write { changes: write.changes.with_as_of(as_of), ..write }]).unwrap();
    };
    let get = || {
        let (archive, meter) = (open(&disk).unwrap(), crate::QueryMeter::default());
        let answer =
            archive.answer_under(&meter, archive.applied().position, &get_all("shipment/1"));
        let Ok(QueryAnswer::Entities { entities, .. }) = answer else { panic!("{answer:?}") };
        (entities[0].value("weight").cloned(), meter.spent())
    };
    (101..=200).for_each(scan);
    let (newest, in_order) = get();
    (1..=100).for_each(scan);
    let (still_newest, after_late_scans) = get();
    assert_eq!([newest, still_newest], [Some(200.into()), Some(200.into())]);
    assert!(4 * in_order < after_late_scans, "{in_order} and {after_late_scans}");
}
