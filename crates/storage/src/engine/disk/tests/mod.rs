//! The LSM tree against its reference model, the in-memory engine.

mod crashes;

use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::Position;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::DiskEngine;
use crate::engine::{
    CompactionFilter, Engine, EngineTuning, FilterDecision, MemoryDisk, MemoryEngine, Row, Rows,
};

const KEYS: u32 = 400;

fn all(rows: Rows) -> Vec<Row> {
    rows.map(Result::unwrap).collect()
}

/// Low keys are hot, and some share a long prefix or end in zeros. Even keys have versions; odd ones are overwritten and deleted.
fn any_key(rng: &mut Pcg64Mcg) -> (Vec<u8>, bool) {
    let number = rng.random_range(0..KEYS) >> rng.random_range(0..8);
    let prefix = ["", "k", "twenty-two bytes long.", "longer than what a sort keeps at hand"];
    let (prefix, zeros) = (prefix[number as usize / 6 % 4], "\0".repeat(number as usize / 2 % 3));
    let key = format!("{prefix}{}{zeros}", number / 24 * 2 + number % 2);
    (key.into_bytes(), number.is_multiple_of(2))
}

fn versions(engine: &dyn Engine, key: &[u8], at: Position) -> Vec<(Position, Vec<u8>)> {
    let mut found = Vec::new();
    let mut visit = |version, value: &[u8]| {
        found.push((version, value.to_vec()));
        Ok(ControlFlow::Continue(()))
    };
    engine.versions(key, at, &mut visit).unwrap();
    found
}

fn write_some(engines: [&dyn Engine; 2], rng: &mut Pcg64Mcg, now: &mut Position) {
    for _ in 0..rng.random_range(0..300) {
        *now += rng.random_range(0..2);
        let (key, has_versions) = any_key(rng);
        let length = rng.random_range(0..6_000) >> rng.random_range(0..16);
        let value: Vec<u8> =
            (0..length).map(|nth| if nth % 64 < 32 { rng.random() } else { 0 }).collect();
        for engine in engines {
            match (has_versions, length % 3) {
                (true, _) => engine.put_version(&key, *now, &value),
                (false, 0) => engine.delete(&key),
                (false, _) => engine.put(&key, &value),
            }
        }
    }
}

fn compare(disk: &dyn Engine, model: &dyn Engine, rng: &mut Pcg64Mcg, now: Position) {
    for _ in 0..20 {
        let (key, at) = (any_key(rng).0, Position(rng.random_range(0..=now.0)));
        assert!(versions(disk, &key, at) == versions(model, &key, at), "{key:?} at {at}");
    }
    let (start, end) = (any_key(rng).0, any_key(rng).0);
    assert!(all(disk.range(&start, &end)) == all(model.range(&start, &end)));
}

/// Closing stops a compaction between two steps, so this also resumes from half-compacted runs.
#[test]
fn it_agrees_with_the_model_through_saves_compactions_and_crashes() {
    for seed in 0..2 {
        let (folder, volume) = (tempfile::tempdir().unwrap(), MemoryDisk::default());
        let (rng, mut now) = (&mut Pcg64Mcg::seed_from_u64(seed), Position::ZERO);
        let tuning = EngineTuning::tiny();
        for _ in 0..8 {
            let disk = DiskEngine::open(folder.path(), &tuning).unwrap();
            let model = MemoryEngine::open(&volume);
            assert_eq!(disk.recovered_metadata(), model.recovered_metadata());
            let engines: [&dyn Engine; 2] = [&disk, &model];
            write_some(engines, rng, &mut now);
            let (early, expected) = (disk.snapshot(), all(model.snapshot()));
            for _ in 0..12 {
                write_some(engines, rng, &mut now);
                let (metadata, action) = (now.0.to_le_bytes(), rng.random_range(0..40));
                for engine in engines {
                    match action {
                        0 => engine.clear(&metadata).unwrap(),
                        1..6 => engine.seal(&metadata),
                        6..10 => engine.save().unwrap(),
                        _ => {
                            engine.seal(&metadata);
                            engine.save().unwrap();
                        }
                    }
                }
                compare(&disk, &model, rng, now);
            }
            assert!(all(early) == expected, "a range does not change");
        }
    }
}

#[test]
fn loads_that_split_a_key_make_one_run_and_an_overwriting_load_makes_another() {
    let [model, other] = [(); 2].map(|()| MemoryEngine::open(&MemoryDisk::default()));
    let (rng, mut now) = (&mut Pcg64Mcg::seed_from_u64(1), Position::ZERO);
    (0..10).for_each(|_| write_some([&model, &other], rng, &mut now));
    let (folder, rows) = (tempfile::tempdir().unwrap(), all(model.snapshot()));
    let disk = DiskEngine::open(folder.path(), &EngineTuning::tiny()).unwrap();
    rows.chunks(50).for_each(|some| disk.load(&mut some.iter().cloned()).unwrap());
    assert_eq!(disk.shared.version().runs.len(), 1);
    compare(&disk, &model, rng, now);

    let again = Row { value: "again".into(), ..rows[rows.len() - 1].clone() };
    disk.load(&mut [again.clone()].into_iter()).unwrap();
    assert_eq!(versions(&disk, &again.key, again.version), [(again.version, b"again".to_vec())]);
}

#[test]
fn saves_wait_for_a_slow_compactor_rather_than_fill_the_disk() {
    struct Slow;
    impl CompactionFilter for Slow {
        fn decide(&mut self, _: &[u8], _: Position, _: &[u8]) -> FilterDecision {
            std::thread::sleep(Duration::from_millis(20));
            FilterDecision::Keep
        }
    }
    let folder = tempfile::tempdir().unwrap();
    let disk = DiskEngine::open(folder.path(), &EngineTuning::tiny()).unwrap();
    disk.set_compaction_filter(Arc::new(|_| Box::new(Slow)));
    for _ in 0..20 {
        (0..10).for_each(|key| disk.put(&[key], &[7; 2_000]));
        disk.seal(&[]);
        disk.save().unwrap();
        assert!(disk.shared.version().runs.values().map(|run| run.bytes()).sum::<u64>() < 130_000);
    }
}

#[test]
fn runs_stay_few_and_dead_rows_and_files_go() {
    let folder = tempfile::tempdir().unwrap();
    let disk = DiskEngine::open(folder.path(), &EngineTuning::tiny()).unwrap();
    for round in 0..150_u32 {
        (0..10).for_each(|nth| disk.put(&((round * 10 + nth) % 200).to_be_bytes(), &[7; 200]));
        disk.seal(&[]);
        disk.save().unwrap();
        disk.shared.compactor.wait_until(|| false).unwrap();
        assert!(disk.shared.version().runs.len() <= 8);
    }
    let listed = super::lock(&disk.shared.saved).manifest.table_numbers().len();
    assert_eq!(std::fs::read_dir(&disk.shared.ssts.folder).unwrap().count(), listed);
    assert!(
        disk.shared.version().runs.values().map(|run| run.bytes()).sum::<u64>() < 3 * 200 * 200
    );
}

#[test]
fn append_only_rows_are_compressed_and_never_compacted() {
    let folder = tempfile::tempdir().unwrap();
    let tuning = EngineTuning { append_only_from: 9, ..EngineTuning::tiny() };
    let disk = DiskEngine::open(folder.path(), &tuning).unwrap();
    let append_only = || {
        let runs = Arc::clone(&disk.shared.version().runs);
        let slices = runs.values().filter(|run| run.is_append_only(&tuning)).flat_map(|run| &run.0);
        Vec::from_iter(slices.map(|slice| (slice.table.meta.number, slice.table.meta.bytes)))
    };
    for round in 0..50 {
        let before = append_only();
        disk.put(&[round % 9], &[round; 1_000]);
        disk.put(&[9, round], &[round; 1_000]);
        disk.seal(&[]);
        disk.save().unwrap();
        disk.shared.compactor.wait_until(|| false).unwrap();
        assert!(matches!(append_only().strip_prefix(&*before), Some([(_, ..200)])));
        assert!(disk.shared.version().runs.len() <= 9);
    }
    disk.discard(&[9], &[9, 30]).unwrap();
    assert_eq!((append_only().len(), all(disk.snapshot()).len()), (20, 9 + 20));
}

#[test]
fn an_intact_sst_of_the_same_number_and_size_from_another_store_is_refused() {
    let open = |folder: &tempfile::TempDir| DiskEngine::open(folder.path(), &EngineTuning::tiny());
    let [(mine, table), (_other, foreign)] = [b"mine", b"else"].map(|value| {
        let folder = tempfile::tempdir().unwrap();
        let disk = open(&folder).unwrap();
        disk.put(b"key", value);
        disk.seal(&[]);
        disk.save().unwrap();
        let table = folder.path().join("tables/0");
        (folder, table)
    });
    assert_eq!(table.metadata().unwrap().len(), foreign.metadata().unwrap().len());
    std::fs::copy(foreign, table).unwrap();
    assert!(matches!(open(&mine), Err(crate::StoreError::Damaged(_))));
}

#[test]
fn a_flush_is_hurried_if_its_writer_has_had_to_stop() {
    let (folder, tuning) = (tempfile::tempdir().unwrap(), EngineTuning::tiny());
    let disk = DiskEngine::open(folder.path(), &tuning).unwrap();
    let is_hurried = |bytes| {
        disk.put(b"key", &vec![0; bytes]);
        disk.seal(&[]);
        let is_behind = disk.is_behind();
        disk.save().unwrap();
        is_behind
    };
    assert_eq!([1, 2, 1].map(|times| is_hurried(times * tuning.save_bytes)), [false, true, false]);
}
