mod compaction;
mod crashes;
mod purges;
mod runs;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;

use bytes::Bytes;
use meridian_model::{Epoch, Index, Origin, Region};
use meridian_protocol::disk::{MetadataKey, TapeId, TapeRecord};
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::item::WRITES_AT;
use super::*;
use crate::failure::catch;
use crate::volume::Volume;

const TAPES: [TapeId; 3] = [
    TapeId::Folds,
    TapeId::CommitBatches,
    TapeId::Batches(Origin { region: Region(2), epoch: Epoch(0) }),
];

/// The reference model of a log.
#[derive(Clone, Debug, Default, PartialEq)]
struct ReferenceLog {
    records: BTreeMap<(TapeId, Index), TapeRecord>,
    metadata: BTreeMap<(TapeId, MetadataKey), Bytes>,
}

impl ReferenceLog {
    fn apply(&mut self, change: DiskChange) {
        match change {
            DiskChange::Append { tape, first, records } => {
                self.records.retain(|(on, index), _| *on != tape || *index < first);
                self.records.extend((0..).map(|n| (tape, first + n)).zip(records));
            }
            DiskChange::Trim { tape, through } => {
                self.records.retain(|(on, index), _| *on != tape || *index > through);
            }
            DiskChange::Purge(_) => {}
            DiskChange::Clear { tape } => self.records.retain(|(on, _), _| *on != tape),
            DiskChange::Put { tape, key, value } => drop(self.metadata.insert((tape, key), value)),
        }
    }

    fn span(&self, tape: TapeId) -> Option<(u64, u64)> {
        let indexes = || self.records.keys().filter(|(on, _)| *on == tape).map(|(_, at)| at.0);
        indexes().min().zip(indexes().max())
    }

    /// Reads everything in a real log, from where this model's tapes start.
    fn read_back(&self, reader: &LogReader) -> Result<Self, RoleFailure> {
        let mut read = Self::default();
        for (tape, found) in reader.found()? {
            read.metadata
                .extend(found.metadata.into_iter().map(|(key, value)| ((tape, key), value)));
            let first = self.span(tape).map_or(0, |(first, _)| first);
            for index in found.last.into_iter().flat_map(|last| (first..=last.0).map(Index)) {
                read.records.insert((tape, index), reader.read(tape, index..=index, 0)?.remove(0));
            }
        }
        Ok(read)
    }
}

fn append(tape: TapeId, first: u64, count: usize, fill: u8, bytes: usize) -> DiskChange {
    let record =
        TapeRecord { term: fill.into(), context: Bytes::new(), data: vec![fill; bytes].into() };
    DiskChange::Append { tape, first: Index(first), records: vec![record; count] }
}

fn put(value: impl Into<Bytes>) -> DiskChange {
    let (tape, key) = (TapeId::CommitBatches, MetadataKey::HardState);
    DiskChange::Put { tape, key, value: value.into() }
}

/// Writes records 1 to 6, each in a file of its own, and stages a trim of the first four.
fn fill_six_files(writer: &mut LogWriter, bytes: usize) {
    for index in 1..=6 {
        writer.stage(append(TapeId::Folds, index, 1, 1, bytes));
        writer.commit().unwrap();
        writer.start_file().unwrap();
    }
    writer.stage(DiskChange::Trim { tape: TapeId::Folds, through: Index(4) });
}

fn space() -> Arc<SpaceMonitor> {
    SpaceMonitor::watch(Path::new(env!("CARGO_MANIFEST_DIR")), None).unwrap()
}

fn real(dir: &Path) -> LogDirectory {
    LogDirectory { volume: Arc::new(FileSystem), path: dir.into() }
}

fn open(dir: &Path) -> (Arc<LogReader>, LogWriter) {
    LogReader::open(real(dir), &space()).unwrap()
}

fn is_mark(file: &Path) -> bool {
    file.extension().is_some_and(|it| it == "newest")
}

/// In order, and with the one that awaits its first write.
fn log_files(dir: &Path) -> Vec<PathBuf> {
    let mut files = FileSystem.list(dir).unwrap();
    files.retain(|file| !is_mark(file));
    files.sort();
    files
}

#[test]
fn it_agrees_with_the_model_through_overwrites_clears_new_files_and_restarts() {
    agrees_with_the_model(&space());
}

/// On so small a disk, records are moved whenever a file holds anything dead.
#[test]
fn it_agrees_with_the_model_while_records_are_moved() {
    agrees_with_the_model(&SpaceMonitor::fixed(1 << 10, 0));
}

fn agrees_with_the_model(space: &Arc<SpaceMonitor>) {
    let dir = tempfile::tempdir().unwrap();
    let (mut rng, mut model) = (Pcg64Mcg::seed_from_u64(1), ReferenceLog::default());
    for _restart in 0..25 {
        let (reader, mut writer) = LogReader::open(real(dir.path()), space).unwrap();
        assert_eq!(model.read_back(&reader).unwrap(), model);
        for _change in 0..60 {
            let tape = TAPES[rng.random_range(0..TAPES.len())];
            let anywhere = rng.random_range(1..1_000_000);
            let (first, last) = model.span(tape).unwrap_or((anywhere, anywhere));
            let within = rng.random_range(first..=last + 1);
            let change = match rng.random_range(0..10) {
                0 => DiskChange::Clear { tape },
                1 | 2 => DiskChange::Trim { tape, through: Index(within) },
                3 => {
                    let key = MetadataKey::ALL[rng.random_range(0..3)];
                    DiskChange::Put { tape, key, value: vec![rng.random(); 3].into() }
                }
                4 | 5 => append(tape, within, rng.random_range(1..4), rng.random(), 5),
                _ => append(tape, last + 1, rng.random_range(1..4), rng.random(), 0),
            };
            model.apply(change.clone());
            writer.stage(change);
            if rng.random_ratio(1, 4) {
                writer.commit().unwrap();
                if rng.random_ratio(1, 4) {
                    writer.start_file().unwrap();
                }
                if writer.carry_records_forward().unwrap() == 0 {
                    writer.carry_metadata_forward().unwrap();
                }
            }
        }
        writer.commit().unwrap();
        assert_eq!(model.read_back(&reader).unwrap(), model);
    }
}

#[test]
fn trimmed_files_are_used_again_and_live_records_are_never_copied() {
    let dir = tempfile::tempdir().unwrap();
    let (reader, mut writer) = open(dir.path());
    let (tape, mut written) = (TapeId::Folds, 0);
    writer.stage(put("once"));
    for index in 1..=20 {
        writer.carry_metadata_forward().unwrap();
        writer.stage(append(tape, index, 1, 1, 100_000));
        writer.stage(DiskChange::Trim { tape, through: Index(index.saturating_sub(3)) });
        written += writer.commit().unwrap();
        writer.start_file().unwrap();
    }
    drop((reader, writer));
    assert!(written < 2_010_000);
    assert_eq!(log_files(dir.path()).len(), 6);
    let found = open(dir.path()).0.found().unwrap();
    assert_eq!(found[&TapeId::CommitBatches].metadata[&MetadataKey::HardState], "once");
    assert_eq!(found[&tape].last, Some(Index(20)));
}

#[test]
fn files_that_are_not_needed_are_deleted_once_the_disk_is_short_of_room() {
    let (dir, space) = (tempfile::tempdir().unwrap(), space());
    let (_, mut writer) = LogReader::open(real(dir.path()), &space).unwrap();
    fill_six_files(&mut writer, 100_000);
    (0..3).for_each(|_| _ = writer.commit().unwrap());
    assert_eq!(log_files(dir.path()).len(), 7);
    // The monitor may reset the level in between.
    let is_shed = (0..100).any(|_| {
        space.ran_out();
        writer.commit().unwrap();
        log_files(dir.path()).len() == 3
    });
    assert!(is_shed, "{:?}", log_files(dir.path()));
    assert_eq!(open(dir.path()).0.found().unwrap()[&TapeId::Folds].last, Some(Index(6)));
}

#[test]
fn a_trim_on_a_full_disk_frees_its_files_with_no_further_write() {
    let dir = tempfile::tempdir().unwrap();
    let small = tempfile::tempdir().unwrap();
    fs::File::create(small.path().join("filler")).unwrap().set_len(1 << 30).unwrap();
    let space = SpaceMonitor::watch(small.path(), Some(std::num::NonZeroU32::MIN)).unwrap();
    let (_, mut writer) = LogReader::open(real(dir.path()), &space).unwrap();
    writer.stage(put("once"));
    fill_six_files(&mut writer, 100);
    writer.commit().unwrap();
    writer.free_space().unwrap();
    assert_eq!(log_files(dir.path()).len(), 3);
    let found = open(dir.path()).0.found().unwrap();
    assert_eq!(found[&TapeId::CommitBatches].metadata[&MetadataKey::HardState], "once");
    assert_eq!(found[&TapeId::Folds].last, Some(Index(6)));
}

/// Leaves each sector as it is or as it `was`, as a power cut may.
fn tear(path: &Path, was: &[u8], rng: &mut Pcg64Mcg) {
    const SECTOR: usize = 512;
    let (mut bytes, lost) = (fs::read(path).unwrap(), rng.random_range(0.0..0.5));
    for (at, sector) in (0..).step_by(SECTOR).zip(bytes.chunks_mut(SECTOR)) {
        if rng.random_bool(lost) {
            sector.copy_from_slice(was.get(at..at + SECTOR).unwrap_or(&[0; SECTOR]));
        }
    }
    fs::write(path, bytes).unwrap();
}

#[test]
fn a_power_cut_that_keeps_any_sectors_of_a_write_loses_at_most_that_write() {
    let (dir, tape) = (tempfile::tempdir().unwrap(), TapeId::Folds);
    let (mut rng, mut model, mut survivors) =
        (Pcg64Mcg::seed_from_u64(1), ReferenceLog::default(), 0);
    let (_, mut writer) = open(dir.path());
    for _cut in 0..200 {
        let (mut before, mut was, mut name) = (model.clone(), Vec::new(), PathBuf::new());
        for _write in 0..rng.random_range(1..4) {
            name = log_files(dir.path()).pop().unwrap();
            (before, was) = (model.clone(), fs::read(&name).unwrap());
            let last = model.span(tape).map_or(0, |(_, last)| last);
            // Files are soon recycled, with records of the same sizes at the same offsets.
            for change in [
                append(tape, last + 1, 1, rng.random(), 700 * rng.random_range(0..4)),
                DiskChange::Trim { tape, through: Index(last.saturating_sub(3)) },
            ] {
                model.apply(change.clone());
                writer.stage(change);
            }
            writer.commit().unwrap();
        }
        // A file is renamed and marked only after its first sync, which the cut has prevented.
        let marks = FileSystem.list(dir.path()).unwrap().into_iter().filter(|it| is_mark(it));
        marks.for_each(|mark| fs::remove_file(mark).unwrap());
        fs::rename(log_files(dir.path()).pop().unwrap(), &name).unwrap();
        tear(&name, &was, &mut rng);
        let reader;
        (reader, writer) = open(dir.path());
        if before.read_back(&reader).is_ok_and(|read| read == before) {
            model = before;
        } else {
            assert_eq!(model.read_back(&reader).unwrap(), model);
            survivors += 1;
        }
    }
    assert!((20..180).contains(&survivors), "{survivors} writes survived");
    assert!(log_files(dir.path()).len() < 20, "files were used again");
}

/// Writes two files of three writes each, and returns the model after each write. Each file's
/// second write is large, and so is the last, so that no start item has a copy of their beginnings.
fn written(dir: &Path) -> Vec<ReferenceLog> {
    let (_tapes, mut writer) = open(dir);
    let mut states = vec![ReferenceLog::default()];
    for n in 1..=6 {
        let mut model = states[states.len() - 1].clone();

        for change in [
            append(TAPES[0], n.into(), 1, n, if [2, 5, 6].contains(&n) { 4_096 } else { 4 }),
            put(vec![n]),
        ] {
            model.apply(change.clone());
            writer.stage(change);
        }
        writer.commit().unwrap();
        states.push(model);
        if n == 3 {
            writer.start_file().unwrap();
        }
    }
    states
}

/// Corrupts one file in each of `ways`, and returns the write that each log then ends at; `None` if
/// the corruption was reported. Anything else, such as a wrong record or half a write, fails.
fn outcomes(file: usize, ways: impl Fn(&[u8]) -> Vec<Vec<u8>>) -> Vec<Option<usize>> {
    let dir = tempfile::tempdir().unwrap();
    let states = written(dir.path());
    let files: Vec<_> =
        log_files(dir.path()).into_iter().map(|p| (fs::read(&p).unwrap(), p)).collect();
    let outcome = |corrupted| {
        log_files(dir.path()).into_iter().for_each(|path| fs::remove_file(path).unwrap());
        files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        fs::write(&files[file].1, corrupted).unwrap();
        match LogReader::open(real(dir.path()), &space())
            .and_then(|(reader, _)| states[6].read_back(&reader))
        {
            Ok(read) => Some(states.iter().position(|state| *state == read).expect("a past state")),
            Err(RoleFailure::Damaged(_)) => None,
            Err(failure) => panic!("{failure}"),
        }
    };
    // The zeros that follow the last write are not part of the log, which ends in a zero of its own.
    let end = files[file].0.iter().rposition(|byte| *byte != 0).unwrap() + 2;
    ways(&files[file].0[..end]).into_iter().map(outcome).collect()
}

/// The offsets from `from` on, but for most of those in a run of equal bytes.
fn offsets(bytes: &[u8], from: u32) -> impl Iterator<Item = usize> {
    let is_in_a_run =
        |at: &usize| bytes[at.saturating_sub(8)..*at].iter().all(|it| *it == bytes[*at]);
    (from as usize..bytes.len()).filter(move |at| at % 512 == 0 || !is_in_a_run(at))
}

fn flip(bytes: &[u8], at: usize) -> Vec<u8> {
    [&bytes[..at], &[bytes[at] ^ 1 << (at % 8)], &bytes[at + 1..]].concat()
}

fn flips(bytes: &[u8]) -> Vec<Vec<u8>> {
    offsets(bytes, WRITES_AT).map(|at| flip(bytes, at)).collect()
}

/// No crash can shorten what has been synced.
#[test]
fn a_torn_tail_loses_at_most_the_last_write() {
    let cuts = |bytes: &[u8]| offsets(bytes, 0).map(|n| bytes[..n].to_vec()).collect();
    let mut ends = outcomes(1, cuts);
    ends.dedup();
    assert_eq!(ends, [None, Some(5), Some(6)]);
}

#[test]
fn a_flipped_bit_in_an_older_file_is_damage() {
    let ends = outcomes(0, flips);
    assert!(ends.iter().all(Option::is_none), "{ends:?}");
}

/// The last blocks of the last two writes are repaired.
#[test]
fn a_flipped_bit_before_the_last_write_is_not_taken_for_a_tear() {
    let mut ends = outcomes(1, flips);
    ends.dedup();
    assert_eq!(ends, [None, Some(6), Some(5), Some(6)]);
}

#[test]
fn a_flipped_bit_before_a_torn_tail_is_no_worse() {
    // Both come from one log, since another has other checksums, and so other offsets to flip.
    let with_and_without_a_tear = |bytes: &[u8]| {
        flips(bytes).into_iter().flat_map(|it| [[&it[..], &[7; 40]].concat(), it]).collect()
    };
    let ends = outcomes(1, with_and_without_a_tear);
    assert!(ends.chunks(2).all(|pair| pair[0] == pair[1]), "{ends:?}");
}

#[test]
fn a_flipped_bit_in_a_start_item_loses_nothing() {
    let starts =
        |bytes: &[u8]| offsets(&bytes[..WRITES_AT as usize], 0).map(|at| flip(bytes, at)).collect();
    for file in 0..2 {
        assert!(outcomes(file, starts).iter().all(|end| *end == Some(6)));
    }
}

#[test]
fn a_newest_file_that_has_lost_its_start_is_not_taken_for_an_unused_one() {
    let ways = |bytes: &[u8]| {
        vec![[&[0; WRITES_AT as usize], &bytes[WRITES_AT as usize..]].concat(), vec![]]
    };
    assert_eq!(outcomes(1, ways), [None, None]);
}

#[test]
fn a_shortened_or_missing_older_file_is_damage() {
    assert_eq!(outcomes(0, |bytes| vec![vec![], bytes[..bytes.len() - 5].to_vec()]), [None, None]);

    let dir = tempfile::tempdir().unwrap();
    written(dir.path());
    drop(open(dir.path()));
    fs::remove_file(&log_files(dir.path())[1]).unwrap();
    assert!(matches!(LogReader::open(real(dir.path()), &space()), Err(RoleFailure::Damaged(_))));
}

#[test]
fn a_missing_newest_file_is_damage() {
    for lost in 1..=2 {
        let dir = tempfile::tempdir().unwrap();
        written(dir.path());
        let written_to = real(dir.path()).files().unwrap();
        written_to.iter().rev().take(lost).for_each(|file| real(dir.path()).remove(*file));
        let opened = LogReader::open(real(dir.path()), &space());
        assert!(matches!(opened, Err(RoleFailure::Damaged(_))), "with {lost} lost");
    }
}

#[test]
fn a_scrub_finds_a_flipped_bit_anywhere_in_a_log_that_is_not_being_trimmed() {
    let dir = tempfile::tempdir().unwrap();
    let (reader, mut writer) = open(dir.path());
    for (index, bytes) in (1..).zip([100_000, 200_000, 700_000, 9]) {
        writer.stage(append(TapeId::Folds, index, 1, 1, bytes));
        writer.commit().unwrap();
    }
    let (path, scrub) = (&log_files(dir.path())[0], || reader.scrub(&mut 1, &mut |_| true));
    let intact = fs::read(path).unwrap();
    scrub().unwrap();
    for at in (50..1_000_120).step_by(50_003).map(|at| WRITES_AT as usize + at - 50) {
        fs::write(path, [&intact[..at], &[!intact[at]], &intact[at + 1..]].concat()).unwrap();
        assert!(matches!(scrub(), Err(RoleFailure::Damaged(_))), "at {at}");
    }
}

/// A disk with one record of `fill`, once that is synced.
async fn disk_with(dir: &Path, fill: u8) -> (LogStore, RecoveredDisk) {
    let (report, mut reports) = tokio::sync::mpsc::unbounded_channel();
    let synced = move |sync: Result<_, _>| report.send(sync.unwrap()).unwrap();
    let (disk, found) =
        LogStore::open(dir, &space(), false, DiskMetrics::default(), synced).unwrap();
    disk.write(vec![append(TapeId::Folds, 1, 1, fill, 100)], Some(SyncId(1))).await;
    assert_eq!(reports.recv().await, Some(SyncId(1)));
    (disk, found)
}

#[tokio::test]
async fn damage_met_in_a_read_unwinds_the_reader() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, found) = disk_with(dir.path(), 1).await;
    let file = fs::File::options().write(true).open(&log_files(dir.path())[0]).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&file, &[9], u64::from(WRITES_AT) + 100).unwrap();
    let read = catch(move || found.tape_reader.read(TapeId::Folds, Index(1)..=Index(1), 0));
    assert!(matches!(read, Err(RoleFailure::Damaged(_))));
    disk.close();
}

/// The writer is then stopping the process, and has said why.
#[tokio::test]
async fn a_write_after_the_writer_has_failed_does_not_panic() {
    let dir = tempfile::tempdir().unwrap();
    let (mut disk, _) = disk_with(dir.path(), 1).await;
    (disk.writes, _) = tokio::sync::mpsc::channel(1);
    let write = std::pin::pin!(disk.write(Vec::new(), None));
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    assert!(write.poll(&mut context).is_pending());
}

#[tokio::test]
async fn a_flipped_bit_in_the_last_write_of_an_idle_log_is_not_taken_for_a_tear() {
    let dir = tempfile::tempdir().unwrap();
    let (disk, _) = disk_with(dir.path(), 1).await;
    disk.write(vec![append(TapeId::Folds, 2, 1, 2, 10_000)], None).await;
    disk.close();
    let path = &log_files(dir.path())[0];
    fs::write(path, flip(&fs::read(path).unwrap(), WRITES_AT as usize + 5_000)).unwrap();
    assert!(matches!(LogReader::open(real(dir.path()), &space()), Err(RoleFailure::Damaged(_))));
}
