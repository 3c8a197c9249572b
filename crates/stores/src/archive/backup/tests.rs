//! A backup gives the same answers after a restore into any shards, and no damage goes unnoticed.

use std::collections::BTreeMap;
use std::fs;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use meridian_model::query::{Query, QueryAnswer};
use meridian_model::{
    Attributes, ClusterId, FoldNumber, FormerLog, LogId, Mark, Precedence, RequestId, Restore,
    StoreKind, ValueRef, Write,
};
use meridian_protocol::records::FeedBatch;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::*;
use crate::{Medium, MemoryDisk, Store, StoreSpec, Tuning, common};

const ENTITIES: u64 = 200;
/// The writes of later folds have marks.
const UNMARKED_FOLDS: u64 = 200;

fn key(number: u64) -> String {
    format!("shipment/{number:03}")
}

fn spec(shard: u16, shards: u16) -> StoreSpec {
    let buckets = Buckets::part(shard, shards);
    StoreSpec { buckets, ..common::spec(StoreKind::Archive, Tuning::tiny()) }
}

/// Each fold has 40 transactions of three writes, and is followed by a gap.
fn fold(number: u64, after: Position, buckets: Buckets) -> FeedBatch {
    let (mut rng, floor) = (Pcg64Mcg::seed_from_u64(number), Position(1_000 * number));
    let entry = |nth: u64| {
        let first = rng.random_range(0..ENTITIES - 2);
        let write = |entity| Write {
            removed: rng.random_bool(0.1),
            ..common::set(&key(entity), ["a", "b"][nth as usize % 2], ValueRef::Integer(nth as i64))
        };
        let writes = (first..first + 3).map(write).filter(|it| buckets.holds(&it.entity));
        common::entry(floor + nth, writes.collect())
    };
    let (mut entries, date) =
        (Vec::from_iter((1..=40).map(entry)), Some(Date::from_micros(10 * number)));
    for (write, nth) in entries
        .iter_mut()
        .flat_map(|it| &mut it.writes)
        .zip(0..)
        .filter(|_| number > UNMARKED_FOLDS)
    {
        let mark = Mark::new(1 + nth % 7).unwrap();
        let precedence = if write.removed { Precedence::Overrides } else { Precedence::Yields };
        write.changes = write.changes.clone().with_precedence(precedence(mark));
    }
    FeedBatch { after, through: floor + 40, date, entries, ..FeedBatch::default() }
}

/// The shards end their objects at different positions.
fn write_backup(folder: &Path, shards: u16, folds: u64) -> Vec<Arc<dyn Store>> {
    let (location, cluster) = (Location::Folder(folder.into()), ClusterId(1));
    BackupSource { cluster, log: None, shards, purged_through: Position::ZERO }
        .begin(&location)
        .unwrap();
    let imported = (0..ENTITIES).map(|it| common::set(&key(it), "a", ValueRef::Boolean(true)));
    let imported = BTreeMap::from_iter(imported.map(|write| (write.entity, write.changes)));
    let write = |shard| {
        let spec = spec(shard, shards);
        let store: Arc<dyn Store> = Arc::new(location.shard(shard).open_archive(&spec).unwrap());
        store.import(&imported, &0.into()).unwrap();
        for number in 1..=folds {
            let batch = fold(number, store.applied().position, spec.buckets);
            store.apply(FoldNumber(number), &[batch]).unwrap();
            if number == folds || number % (2 + u64::from(shard)) == 0 {
                store.save().unwrap();
            }
        }
        store
    };
    let stores = Vec::from_iter((0..shards).map(write));
    let (position, time) = (stores[0].saved().position, Some(Date::from_micros(10 * folds)));
    let summary = BackupSummary {
        purged_through: Position::ZERO,
        cluster,
        log: None,
        position,
        time,
        shards,
        attributes: Attributes::freight(),
        mixed_after: None,
        is_verified: true,
        is_settled: true,
        is_before_edition_3: false,
        restored_from: None,
        caveats: Default::default(),
    };
    summary.write(&location).unwrap();
    stores
}

fn open(folder: &Path) -> Result<Backup> {
    Backup::open(&Location::Folder(folder.into()))
}

fn stage(
    backup: &Backup,
    history: RestoredHistory,
    spec: &StoreSpec,
    disk: &MemoryDisk,
) -> Arc<dyn Store> {
    let store = crate::open(spec, Medium::Memory(disk)).unwrap();
    let mut send = |chunk| Ok(store.stage(history, &chunk)?);
    backup.send((spec.buckets, history.through), &spec.tuning, &mut send).unwrap();
    assert_eq!(store.staged(), Some(history));
    store
}

/// A sibling that has been seeded from the restored copy, once that was saved and opened again.
fn restored(backup: &Backup, restore: Restore, spec: &StoreSpec) -> Arc<dyn Store> {
    let disk = MemoryDisk::default();
    let store = stage(backup, restore.history, spec, &disk);
    let (through, import) = (restore.at, Some(restore.recipe()));
    store.apply(FoldNumber(1), &[FeedBatch { through, import, ..FeedBatch::default() }]).unwrap();
    store.save().unwrap();
    let store = crate::open(spec, Medium::Memory(&disk)).unwrap();
    let sibling = crate::open(spec, Medium::Memory(&MemoryDisk::default())).unwrap();
    common::restore(&*sibling, &mut *store.checkpoint_after(Position::ZERO).unwrap().unwrap());
    sibling
}

fn histories(shards: &[Arc<dyn Store>], at: Position) -> Vec<QueryAnswer> {
    let history = |entity: String| {
        let count = shards.len() as u16;
        let shard = (0..count).position(|nth| Buckets::part(nth, count).holds(&entity)).unwrap();
        let query = Query::History { entity: entity.into(), after: None, limit: 1_000 };
        shards[shard].answer(at, &query).unwrap()
    };
    (0..ENTITIES).map(key).map(history).collect()
}

#[test]
fn any_shards_restore_into_any_others_with_the_histories_of_any_position() {
    for (from, to) in [(1, 1), (1, 3), (3, 1), (3, 2), (2, 2)] {
        let folder = tempfile::tempdir().unwrap();
        let old = write_backup(folder.path(), from, 9);
        let backup = open(folder.path()).unwrap();
        for through in [1, 4_017, 6_040, 9_040].map(Position) {
            let history = backup.history(through).unwrap();
            let restore = Restore::new(history, backup.last_known(), Date::ZERO);
            let new = Vec::from_iter((0..to).map(|nth| restored(&backup, restore, &spec(nth, to))));
            assert_eq!(histories(&new, restore.at), histories(&old, through), "{from} to {to}");
            let last_dated = new[0].answer(restore.at, &Query::PositionAt(Date::NEVER));
            assert_eq!(last_dated, Ok(QueryAnswer::Position(Some(through))));
        }
    }
}

#[test]
fn a_restore_stages_no_value_from_before_an_erasure_whatever_the_backup_claims() {
    let (erased, left_out, marked_at) = (key(7), key(8), Position(9_041));
    for (from, to) in [(1, 1), (1, 3), (3, 2)] {
        let folder = tempfile::tempdir().unwrap();
        let old = write_backup(folder.path(), from, 9);
        let again = common::set(&erased, "a", ValueRef::Integer(1));
        for (store, nth) in old.iter().zip(0..) {
            let writes = [(marked_at, Write::erasure(&erased)), (marked_at.next(), again.clone())];
            let held = writes.into_iter().filter(|_| Buckets::part(nth, from).holds(&erased));
            let entries = held.map(|(at, write)| common::entry(at, vec![write])).collect();
            let (after, through) = (Position(9_040), marked_at.next());
            let batch = FeedBatch { after, through, entries, ..FeedBatch::default() };
            store.apply(FoldNumber(10), &[batch]).unwrap();
            store.save().unwrap();
        }
        let (position, purged_through) = (marked_at.next(), marked_at);
        let caveats = meridian_model::Caveats { purged_through, ..Default::default() };
        rewrite_summary(folder.path(), |it| BackupSummary { position, caveats, ..it });
        let mut backup = open(folder.path()).unwrap();
        backup.leave_out(vec![left_out.as_str().into()]);
        let restore = restore_of(&backup, position);
        let new = Vec::from_iter((0..to).map(|nth| restored(&backup, restore, &spec(nth, to))));

        let before = Position(9_040);
        let pairs = histories(&old, before).into_iter().zip(histories(&new, before));
        for (entity, (was, is)) in (0..ENTITIES).map(key).zip(pairs) {
            if entity != erased && entity != left_out {
                assert_eq!(is, was);
                continue;
            }
            let QueryAnswer::History { changes, .. } = is else { panic!("{is:?} is no history") };
            let is_bare = |write: &Write| write.removed && write.changes.iter().next().is_none();
            assert!(
                changes.len() > 1 && changes.iter().all(|it| is_bare(&it.write)),
                "{changes:?}"
            );
        }
        assert_eq!(histories(&new, restore.at)[7], histories(&old, position)[7]);
    }
}

#[test]
fn a_write_that_only_looks_like_an_erasure_takes_no_value_from_a_restore() {
    use meridian_model::erasure::{ENTITY, ERASED_AT, ledger_key};

    let folder = tempfile::tempdir().unwrap();
    let old = write_backup(folder.path(), 1, 2);
    let record = |at: &str, entity| {
        let cells = [(ENTITY, entity), (ERASED_AT, "2027-01-01T00:00:00Z")];
        let changes = cells.map(|(name, text)| (name, Some(ValueRef::String(text))));
        Write { entity: ledger_key(at), removed: false, changes: changes.into_iter().collect() }
    };
    let (after, through) = (Position(2_040), Position(2_041));
    let writes = vec![record("a", "a"), record("b", "c"), Write::erasure(key(7))];
    let entries = vec![common::entry(through, writes)];
    let batch = FeedBatch { after, through, entries, ..FeedBatch::default() };
    old[0].apply(FoldNumber(3), &[batch]).unwrap();
    old[0].save().unwrap();
    rewrite_summary(folder.path(), |it| BackupSummary { position: through, ..it });
    let mut backup = open(folder.path()).unwrap();
    assert_eq!(
        Vec::from_iter(backup.erasures(through).unwrap().into_iter().map(|it| it.entity)),
        ["a"]
    );

    backup.summary.is_before_edition_3 = true;
    assert_eq!([after, through].map(|it| backup.has_false_erasures(it).unwrap()), [false, true]);
    assert_eq!(backup.erasures(through).unwrap(), []);
    let new = [restored(&backup, restore_of(&backup, through), &spec(0, 1))];
    assert_eq!(histories(&new, after), histories(&old, after));
}

#[test]
fn a_record_of_the_ledger_that_was_removed_is_no_erasure() {
    use meridian_model::erasure::{ENTITY, ERASED_AT, ledger_key};

    let folder = tempfile::tempdir().unwrap();
    let old = write_backup(folder.path(), 1, 2);
    let record = |entity: &str, is_set: bool| {
        let cells = [(ENTITY, entity), (ERASED_AT, "2027-01-01T00:00:00Z")];
        let changes = cells.map(|(name, text)| (name, is_set.then_some(ValueRef::String(text))));
        Write { entity: ledger_key(entity), removed: false, changes: changes.into_iter().collect() }
    };
    let removal = Write { removed: true, changes: Default::default(), ..record("b", false) };
    let (after, written, through) = (Position(2_040), Position(2_041), Position(2_042));
    let entries = vec![
        common::entry(written, ["a", "b", "c"].map(|it| record(it, true)).into()),
        common::entry(through, vec![removal, record("c", false)]),
    ];
    let batch = FeedBatch { after, through, entries, ..FeedBatch::default() };
    old[0].apply(FoldNumber(3), &[batch]).unwrap();
    old[0].save().unwrap();
    rewrite_summary(folder.path(), |it| BackupSummary { position: through, ..it });
    for at in [written, through] {
        let erasures = open(folder.path()).unwrap().erasures(at).unwrap();
        assert_eq!(Vec::from_iter(erasures.into_iter().map(|it| it.entity)), ["a"]);
    }
}

#[test]
fn a_restore_into_other_shards_keeps_every_mark() {
    let folder = tempfile::tempdir().unwrap();
    let old = write_backup(folder.path(), 2, UNMARKED_FOLDS + 9);
    let (backup, through) = (open(folder.path()).unwrap(), old[0].saved().position);
    assert!(backup.has_marks(through) && !backup.has_marks(Position(9_040)));
    let restore = restore_of(&backup, through);
    for count in [2, 3] {
        let new =
            Vec::from_iter((0..count).map(|nth| restored(&backup, restore, &spec(nth, count))));
        assert_eq!(histories(&new, restore.at), histories(&old, through));
        for entity in (0..ENTITIES).map(key) {
            let get = |shards: &[Arc<dyn Store>], at| {
                let shard = meridian_model::Bucket::of(&entity).part(shards.len() as u16);
                shards[usize::from(shard)].answer(at, &common::get_all(&entity)).unwrap()
            };
            assert_eq!(get(&new, restore.at), get(&old, through));
        }
    }
}

#[test]
fn shards_that_have_trimmed_unevenly_restore_every_change_after_the_later_trim() {
    let folder = tempfile::tempdir().unwrap();
    let (old, start) = (write_backup(folder.path(), 2, 9), Position(4_040));
    let whole = histories(&old, Position(9_040));
    let (after, through) = (Position(9_040), Position(9_040));
    let trimmed = FeedBatch { after, through, floor: start, ..FeedBatch::default() };
    old[1].inherit(&trimmed, &Default::default());
    old[1].save().unwrap();
    let backup = open(folder.path()).unwrap();
    let restore = restore_of(&backup, through);
    let new = [0, 1].map(|nth| restored(&backup, restore, &spec(nth, 2)));
    let changes = |answer| match answer {
        QueryAnswer::History { changes, .. } => changes,
        other => panic!("{other:?} is no history"),
    };
    for (whole, kept) in whole.into_iter().zip(histories(&new, restore.at)) {
        let (mut whole, kept) = (changes(whole), changes(kept));
        whole.retain(|change| change.position > start);
        assert_eq!((kept[0].forgotten, kept[0].position, &kept[1..]), (true, start, &whole[..]));
    }
}

#[test]
#[should_panic(expected = "it takes no backup")]
fn a_half_seeded_archive_takes_the_backup_again() {
    let (folder, spec) = (tempfile::tempdir().unwrap(), spec(0, 1));
    write_backup(folder.path(), 1, 9);
    let backup = open(folder.path()).unwrap();
    let restore = restore_of(&backup, Position(9_040));
    let donor = restored(&backup, restore, &spec);
    let mut checkpoint = donor.checkpoint_after(Position::ZERO).unwrap().unwrap();
    let half = crate::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
    while half.applied().destination().is_none() {
        half.restore(&checkpoint.next_chunk().unwrap()).unwrap();
    }
    let mut send = |chunk| Ok(half.stage(restore.history, &chunk)?);
    let wanted = (spec.buckets, restore.history.through);
    backup.send(wanted, &spec.tuning, &mut send).expect("it takes no backup");
}

#[test]
fn a_backup_gives_no_position_or_time_that_it_does_not_cover() {
    let folder = tempfile::tempdir().unwrap();
    write_backup(folder.path(), 1, 3);
    let backup = open(folder.path()).unwrap();
    let at = |micros| backup.position_at(Date::from_micros(micros)).ok().map(|it| it.0);
    assert_eq!([9, 10, 29, 30, 31].map(at), [None, Some(1_040), Some(2_040), Some(3_040), None]);
    let covers = |position| backup.history(Position(position)).is_ok();
    assert_eq!([0, 1, 3_040, 3_041].map(covers), [false, true, true, false]);
}

#[test]
fn a_staged_backup_is_deleted_if_the_log_begins_with_anything_else() {
    let (folder, disk) = (tempfile::tempdir().unwrap(), MemoryDisk::default());
    write_backup(folder.path(), 1, 3);
    let backup = open(folder.path()).unwrap();
    let store = stage(&backup, backup.history(Position(3_040)).unwrap(), &spec(0, 1), &disk);
    common::apply(&*store, Default::default(), [Vec::new()]).unwrap();
    store.save().unwrap();
    assert_eq!(store.staged(), None);
    assert_eq!(Vec::from_iter(disk.files().keys().cloned()), [crate::MANIFEST]);
}

fn files_under(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path());
    paths.flat_map(|path| if path.is_dir() { files_under(&path) } else { vec![path] }).collect()
}

#[test]
fn a_check_finds_a_flipped_bit_in_any_file_and_any_file_that_is_missing() {
    let folder = tempfile::tempdir().unwrap();
    write_backup(folder.path(), 2, 9);
    let check = || open(folder.path())?.check(drop);
    check().unwrap();
    for path in files_under(folder.path()) {
        let sound = fs::read(&path).unwrap();
        for offset in (0..sound.len()).step_by(sound.len().div_ceil(20)) {
            let mut flipped = sound.clone();
            flipped[offset] ^= 1 << (offset % 8);
            fs::write(&path, flipped).unwrap();
            assert!(check().is_err(), "byte {offset} of {}", path.display());
        }
        fs::remove_file(&path).unwrap();
        let restorable = open(folder.path()).and_then(|it| it.history(it.summary.position));
        assert!(restorable.is_err(), "without {}", path.display());
        fs::write(&path, sound).unwrap();
    }
}

#[test]
fn shards_that_have_changed_places_are_refused() {
    let folder = tempfile::tempdir().unwrap();
    write_backup(folder.path(), 2, 2);
    for (from, to) in [("shard-0", "aside"), ("shard-1", "shard-0"), ("aside", "shard-1")] {
        fs::rename(folder.path().join(from), folder.path().join(to)).unwrap();
    }
    assert!(open(folder.path()).is_err());
}

fn extend(store: &dyn Store, folds: RangeInclusive<u64>, buckets: Buckets) {
    for number in folds {
        store
            .apply(FoldNumber(number), &[fold(number, store.applied().position, buckets)])
            .unwrap();
        store.save().unwrap();
    }
}

fn restore_of(backup: &Backup, through: Position) -> Restore {
    Restore::new(backup.history(through).unwrap(), backup.last_known(), Date::ZERO)
}

#[test]
fn a_backup_is_checked_and_restored_while_a_later_run_merges_its_files() {
    let folder = tempfile::tempdir().unwrap();
    let old = write_backup(folder.path(), 1, 3);
    let (backup, mut later_run) = (open(folder.path()).unwrap(), Some(4..=20));
    let extend_once =
        |_| later_run.take().into_iter().for_each(|it| extend(&*old[0], it, Buckets::ALL));
    backup.check(extend_once).unwrap();
    let restore = restore_of(&backup, Position(3_040));
    let new = [restored(&backup, restore, &spec(0, 1))];
    assert_eq!(histories(&new, restore.at), histories(&old, Position(3_040)));
}

/// Puts another summary in place of the backup's.
fn rewrite_summary(folder: &Path, change: impl FnOnce(BackupSummary) -> BackupSummary) {
    let location = Location::Folder(folder.into());
    let summary = change(BackupSummary::read(&location).unwrap().unwrap());
    fs::remove_file(folder.join("backup.json")).unwrap();
    summary.write(&location).unwrap();
}

#[test]
fn a_summary_with_no_time_takes_one_from_the_last_entry() {
    let folder = tempfile::tempdir().unwrap();
    write_backup(folder.path(), 1, 3);
    rewrite_summary(folder.path(), |summary| BackupSummary { time: None, ..summary });
    let backup = open(folder.path()).unwrap();
    let at = |micros| backup.position_at(Date::from_micros(micros)).ok().map(|it| it.0);
    assert_eq!([10, 29, 30].map(at), [Some(1_040), Some(2_040), None]);
}

#[test]
fn a_history_whose_times_fall_is_copied_and_restored() {
    let folder = tempfile::tempdir().unwrap();
    let old = write_backup(folder.path(), 1, 3);
    let [fourth, mut fifth] = [4, 5].map(|it| fold(it, Position(1_000 * it - 960), Buckets::ALL));
    fifth.date = Some(Date::from_micros(5));
    old[0].apply(FoldNumber(4), &[fourth, fifth]).unwrap();
    old[0].save().unwrap();
    let copy = crate::open(&spec(0, 1), Medium::Memory(&MemoryDisk::default())).unwrap();
    common::restore(&*copy, &mut *old[0].checkpoint().unwrap().unwrap());
    let position = copy.saved().position;
    rewrite_summary(folder.path(), |summary| BackupSummary { position, ..summary });
    let backup = open(folder.path()).unwrap();
    let new = [restored(&backup, restore_of(&backup, position), &spec(0, 1))];
    assert_eq!(histories(&new, position), histories(&old, position));
}

#[test]
fn a_backup_that_was_finished_with_other_shards_is_refused() {
    for (from, to) in [(2, 1), (1, 2), (3, 2), (2, 3)] {
        let folder = tempfile::tempdir().unwrap();
        write_backup(folder.path(), from, 2);
        let whole = tempfile::tempdir_in(folder.path()).unwrap();
        write_backup(whole.path(), to, 2);
        for name in (from..to).map(|nth| format!("shard-{nth}")) {
            fs::rename(whole.path().join(&name), folder.path().join(name)).unwrap();
        }
        rewrite_summary(folder.path(), |summary| BackupSummary { shards: to, ..summary });
        assert!(open(folder.path()).and_then(|it| it.check(drop)).is_err(), "{from} to {to}");
    }
}

#[test]
fn a_shard_that_is_only_left_over_spoils_nothing() {
    let folder = tempfile::tempdir().unwrap();
    write_backup(folder.path(), 1, 2);
    Location::Folder(folder.path().into()).shard(1).open_archive(&spec(1, 2)).unwrap();
    open(folder.path()).unwrap().check(drop).unwrap();
}

#[test]
fn a_backup_that_mixes_two_histories_restores_only_the_first() {
    let folder = tempfile::tempdir().unwrap();
    write_backup(folder.path(), 1, 3);
    let mixed_after = Some(Position(2_040));
    rewrite_summary(folder.path(), |summary| BackupSummary { mixed_after, ..summary });
    let backup = open(folder.path()).unwrap();
    assert!(backup.check(drop).is_err());
    assert_eq!([2_040, 2_041].map(|it| backup.history(Position(it)).is_ok()), [true, false]);
}

fn pull(donor: &dyn Store, to: &Location) -> crate::Result<()> {
    pull_part(donor, to, |chunks| chunks)
}

/// Gives the shard at `to` so many of the donor's chunks.
fn pull_part(donor: &dyn Store, to: &Location, count: fn(usize) -> usize) -> crate::Result<()> {
    let shard = ShardWriter::open(to, &spec(0, 1))?;
    let mut checkpoint =
        donor.backup_after(shard.saved().position, shard.is_inside_base())?.unwrap();
    let mut chunks = vec![checkpoint.next_chunk()?];
    while !chunks.last().unwrap().last {
        chunks.push(checkpoint.next_chunk()?);
    }
    chunks[..count(chunks.len())].iter().try_for_each(|chunk| shard.take(chunk))
}

#[test]
fn a_cluster_that_was_put_back_and_lost_only_empty_folds_extends_its_backup() {
    let [backup, cluster] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [shard, donor] = [&backup, &cluster].map(|it| write_backup(it.path(), 1, 3).remove(0));
    let end = shard.saved().position;
    let empty = FeedBatch { after: end, through: end, ..FeedBatch::default() };
    shard.apply(FoldNumber(4), &vec![empty; 9]).unwrap();
    shard.save().unwrap();
    extend(&*donor, 4..=4, Buckets::ALL);
    pull(&*donor, &Location::Folder(backup.path().into()).shard(0)).unwrap();
    assert_eq!(open(backup.path()).unwrap().last_known(), Position(4_040));
}

/// A backup whose folds have these marks, and no writes.
fn backup_of_marks(folder: &Path, marks: &[DateMark]) -> Backup {
    let store = write_backup(folder, 1, 1).remove(0);
    for &(date, through) in marks {
        let (applied, date) = (store.applied(), Some(date));
        let batch = FeedBatch { after: applied.position, through, date, ..FeedBatch::default() };
        store.apply(applied.fold.next(), &[batch]).unwrap();
    }
    store.save().unwrap();
    rewrite_summary(folder, |it| BackupSummary { position: store.saved().position, ..it });
    open(folder).unwrap()
}

const TODAY: Date = Date::from_micros(1_800_000_000_000_000);
const HOUR: Duration = Duration::from_secs(3_600);

fn floor_at(date: Date) -> Position {
    Timeline::default().next(date, date, 0).0.floor()
}

#[test]
fn a_history_that_was_restored_through_a_floor_keeps_the_whole_gap_below_it() {
    let (folder, floor) = (tempfile::tempdir().unwrap(), floor_at(TODAY));
    let backup = backup_of_marks(folder.path(), &[(TODAY, floor)]);
    assert_eq!([floor.previous(), floor].map(|it| backup.history(it).is_ok()), [false, true]);
}

#[test]
fn a_log_whose_positions_lead_the_date_is_taken_to_have_kept_its_lead() {
    let (folder, lead) = (tempfile::tempdir().unwrap(), 24 * HOUR);
    let backup = backup_of_marks(folder.path(), &[(TODAY, floor_at(TODAY + lead) + 1)]);
    let lost = floor_at(TODAY + 3 * HOUR + lead);
    for now in [TODAY + 4 * HOUR, Date::ZERO] {
        assert!(backup.reach(now).unwrap() > lost);
    }
}

#[test]
fn a_backup_whose_keys_were_picked_for_their_buckets_is_sound() {
    let folder = tempfile::tempdir().unwrap();
    write_backup(folder.path(), 2, 0);
    let spec = common::spec(StoreKind::Archive, Tuning::default());
    for (nth, picked) in [(0, Buckets::part(0, 4)), (1, Buckets::part(1, 2))] {
        let writes = (0..2_000).map(|it| common::set(&key(it), "a", ValueRef::Boolean(true)));
        let writes = writes.filter(|it| picked.holds(&it.entity)).map(|it| (it.entity, it.changes));
        let store = Location::Folder(folder.path().into()).shard(nth).open_archive(&spec).unwrap();
        store.import(&BTreeMap::from_iter(writes), &0.into()).unwrap();
        extend(&store, 1..=1, picked);
    }
    rewrite_summary(folder.path(), |it| BackupSummary { position: Position(1_040), ..it });
    open(folder.path()).unwrap().check(drop).unwrap();
}

/// Three shards, the first of which began as one of four. No fourth is left over.
fn write_merged_backup(folder: &Path, floor: Position, entities: u64) {
    write_backup(folder, 3, 0);
    let spec = common::spec(StoreKind::Archive, Tuning::default());
    for (nth, of) in [(0, 4), (1, 3), (2, 3)] {
        let writes = (0..entities).map(|it| common::set(&key(it), "a", ValueRef::Boolean(true)));
        let writes = writes.filter(|it| Buckets::part(nth, of).holds(&it.entity));
        let store = Location::Folder(folder.into()).shard(nth).open_archive(&spec).unwrap();
        store.inherit(&FeedBatch { floor, ..FeedBatch::default() }, &Default::default());
        let entries = vec![common::entry(Position(1), writes.collect())];
        let batch = FeedBatch { through: Position(1), entries, ..FeedBatch::default() };
        store.apply(FoldNumber(1), &[batch]).unwrap();
        store.save().unwrap();
    }
    rewrite_summary(folder, |it| BackupSummary { position: Position(1), ..it });
}

/// Makes the folder one that release 0.2.0 began, and that it or release 0.3.0 last extended.
fn assert_refused_as_old(folder: &Path) {
    fs::remove_file(folder.join(summary::SOURCE_FILE)).unwrap();
    for is_verified in [false, true] {
        rewrite_summary(folder, |it| BackupSummary { is_verified, ..it });
        let mut backup = open(folder).unwrap();
        let refusal = backup.check(drop).expect_err("it may have been spoiled");
        assert!(format!("{refusal:#}").contains("--vouch"), "{refusal:#}");
        let source = backup.summary.source();
        assert!(source.begin(&Location::Folder(folder.into())).is_err(), "it was extended");
        backup.vouch();
        backup.check(drop).unwrap();
    }
}

#[test]
fn an_old_backup_that_was_finished_after_a_merge_of_shards_is_refused() {
    for (floor, entities) in [(1, 1_000), (1, 60), (0, 60)] {
        let folder = tempfile::tempdir().unwrap();
        write_merged_backup(folder.path(), Position(floor), entities);
        assert_refused_as_old(folder.path());
    }
}

/// Saves one more fold, of the timeline with this number.
fn extend_on(timeline: u64, store: &dyn Store, number: u64) {
    let mut batch = fold(number, store.applied().position, Buckets::ALL);
    (batch.hash.log, batch.hash.timeline) = (Some(LogId(1)), Timeline(timeline));
    store.apply(store.applied().fold.next(), &[batch]).unwrap();
    store.save().unwrap();
}

#[test]
fn an_old_backup_that_was_extended_from_another_branch_is_refused() {
    for floor in [0, 1].map(Position) {
        let [backup, cluster] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let [to, from] = [&backup, &cluster].map(|it| {
            write_backup(it.path(), 1, 2);
            Location::Folder(it.path().into()).shard(0)
        });
        let shard = to.open_archive(&spec(0, 1)).unwrap();
        let (after, through) = (shard.applied().position, shard.applied().position);
        let span = FeedBatch { after, through, floor, ..FeedBatch::default() };
        shard.inherit(&span, &Default::default());
        extend_on(1, &shard, 3);

        let donor = from.open_archive(&spec(0, 1)).unwrap();
        extend_on(2, &donor, 4);
        Arc::make_mut(&mut crate::lock(&donor.live).saved).forgotten.is_uncounted = true;
        pull(&donor, &to).unwrap();
        let (log, position) = (Some(LogId(1)), Position(4_040));
        rewrite_summary(backup.path(), |it| BackupSummary { log, position, ..it });
        assert_refused_as_old(backup.path());
    }
}

#[test]
fn a_run_that_ends_inside_a_trimmed_base_leaves_an_empty_backup_whole() {
    let [backup, cluster] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    write_backup(backup.path(), 1, 0);
    write_backup(cluster.path(), 1, 9);
    let [to, from] = [&backup, &cluster].map(|it| Location::Folder(it.path().into()).shard(0));
    let donor = from.open_archive(&spec(0, 1)).unwrap();
    Arc::make_mut(&mut crate::lock(&donor.live).saved).forgotten.through = Position(8_040);
    pull_part(&donor, &to, |chunks| chunks / 2).unwrap();
    open(backup.path()).unwrap().check(drop).unwrap();
}

#[test]
fn no_id_runs_again_however_many_names_have_written_since() {
    let folder = tempfile::tempdir().unwrap();
    write_backup(folder.path(), 1, 0);
    let spec = common::spec(StoreKind::Archive, Tuning::default());
    let store = Location::Folder(folder.path().into()).shard(0).open_archive(&spec).unwrap();
    let id = |client: &str, sequence| RequestId { client: client.into(), sequence };
    let crowd = (0..2 * FormerLog::MOST_NAMES).map(|it| id(&it.to_string(), 1));
    let ids = [id("silent", 1), id("steady", 9)].into_iter().chain(crowd).chain([id("steady", 3)]);
    let entries = Vec::from_iter((1..).zip(ids).map(|(position, id)| {
        let write = common::set("a", "n", ValueRef::Boolean(true));
        meridian_model::Entry { id: Some(id), ..common::entry(Position(position), vec![write]) }
    }));
    let (through, date) = (Position(entries.len() as u64), Some(TODAY));
    store
        .apply(FoldNumber(1), &[FeedBatch { through, date, entries, ..FeedBatch::default() }])
        .unwrap();
    store.save().unwrap();
    let former = open(folder.path()).unwrap().former_log(through).unwrap();
    let ids = [id("silent", 1), id("steady", 9), id("steady", 10)];
    assert_eq!(ids.map(|id| former.may_have_run(&id)), [true, true, false]);
}

#[test]
fn no_id_runs_again_if_a_write_was_archived_without_its_id() {
    let folder = tempfile::tempdir().unwrap();
    let store = write_backup(folder.path(), 1, 1).remove(0);
    let undated = FeedBatch { date: None, ..fold(2, Position(1_040), Buckets::ALL) };
    store.apply(FoldNumber(2), &[undated]).unwrap();
    store.save().unwrap();
    let backup = open(folder.path()).unwrap();
    let lacks_names = |through| backup.former_log(Position(through)).unwrap().lacks_names;
    assert_eq!([1_040, 2_040].map(lacks_names), [false, true]);
}
