//! The engine is killed, loses power, or meets an IO error, at every step of everything that it
//! writes.
//!
//! Each time it must recover the metadata of the last save that returned, or of the one in
//! progress, and exactly the rows that went with that metadata.

use std::path::Path;
use std::sync::Arc;

use meridian_model::Position;
use rand::{RngExt, SeedableRng};
use rand_pcg::Pcg64Mcg;

use super::{DiskEngine, all};
use crate::StoreError;
use crate::engine::{Engine, EngineTuning, MemoryDisk, MemoryEngine, RESERVED, Row};
use crate::volume::sim_volume::{SimVolume, VolumeState};

const ROUNDS: u8 = 14;
const RELOAD: u8 = 9;

/// With these, no key is append-only, every key is, and some are.
const APPEND_ONLY_FROM: [u8; 3] = [RESERVED, 0, KEYS];
/// The keys that are not append-only are below this.
const KEYS: u8 = 40;

/// The rows that one save promised.
struct DurableRows {
    metadata: Option<Vec<u8>>,
    /// `None` between a `clear` and the next save.
    rows: Option<Vec<Row>>,
    /// The step counts at which the save began, and at which it returned.
    asked: usize,
    kept: usize,
}

struct EngineCrashScenario {
    tuning: EngineTuning,
    promises: Vec<DurableRows>,
    /// The append-only rows before this key may have been discarded.
    start: Vec<u8>,
}

fn open(volume: &SimVolume, tuning: &EngineTuning) -> Result<DiskEngine, StoreError> {
    DiskEngine::on(Arc::new(volume.clone()), Path::new("/store"), tuning)
}

impl EngineCrashScenario {
    /// Saves, compacts, clears, loads and discards, until it is done or something fails.
    fn play(volume: &SimVolume, append_only_from: u8) -> (Self, Result<(), StoreError>) {
        let tuning =
            EngineTuning { append_only_from, table_bytes: 1 << 10, ..EngineTuning::tiny() };
        let promises =
            vec![DurableRows { metadata: None, rows: Some(Vec::new()), asked: 0, kept: 0 }];
        let mut scenario = Self { tuning, promises, start: Vec::new() };
        let ending = open(volume, &tuning).and_then(|disk| {
            let model = MemoryEngine::open(&MemoryDisk::default());
            (0..ROUNDS).try_for_each(|round| scenario.round(round, volume, &disk, &model))
        });
        (scenario, ending)
    }

    fn round(
        &mut self,
        round: u8,
        volume: &SimVolume,
        disk: &DiskEngine,
        model: &MemoryEngine,
    ) -> Result<(), StoreError> {
        if round == RELOAD {
            self.promise(volume, b"cleared", None, || disk.clear(b"cleared"))?;
            disk.load(&mut all(model.snapshot()).into_iter())?;
        }
        let rng = &mut Pcg64Mcg::seed_from_u64(round.into());
        for nth in 0..12 {
            let (key, value) = (rng.random_range(0..KEYS), rng.random::<[u8; 100]>());
            let is_append_only = self.tuning.is_append_only(&[KEYS * (nth % 2)]);
            for engine in [disk as &dyn Engine, model] {
                match key % 3 {
                    _ if is_append_only => engine.put(&[KEYS, round, nth], &value),
                    0 => engine.put_version(&[key], Position(round.into()), &value),
                    _ if nth % 4 == 0 => engine.delete(&[key]),
                    _ => engine.put(&[key], &value),
                }
            }
        }
        disk.seal(&[round]);
        self.promise(volume, &[round], Some(all(model.snapshot())), || disk.save())?;
        if self.tuning.is_append_only(&[KEYS]) {
            self.start = vec![KEYS, round / 2];
            disk.discard(&[self.tuning.append_only_from], &self.start)?;
        }
        // The compactions of the other rounds overlap the next save.
        if round.is_multiple_of(2) { disk.shared.compactor.wait_until(|| false) } else { Ok(()) }
    }

    fn promise(
        &mut self,
        volume: &SimVolume,
        metadata: &[u8],
        rows: Option<Vec<Row>>,
        keep: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (asked, result) = (volume.steps(), keep());
        let kept = if result.is_ok() { volume.steps() } else { usize::MAX };
        self.promises.push(DurableRows { metadata: Some(metadata.into()), rows, asked, kept });
        result
    }

    /// Recovers what was left after `steps`, and returns the states that recovery went through.
    fn check(&self, state: VolumeState, steps: usize) -> Vec<VolumeState> {
        let volume = SimVolume::new(state, None);
        let disk = open(&volume, &self.tuning).unwrap_or_else(|why| panic!("step {steps}: {why}"));
        let last_kept = self.promises.iter().rposition(|it| it.kept <= steps).unwrap();
        let mut allowed = self.promises[last_kept..].iter().filter(|it| it.asked <= steps);
        let promise = allowed.find(|promise| promise.metadata == disk.recovered_metadata());
        let promise = promise.unwrap_or_else(|| panic!("step {steps}: a save was lost"));
        if let Some(rows) = &promise.rows {
            let is_kept =
                |row: &&Row| !self.tuning.is_append_only(&row.key) || *row.key >= *self.start;
            let found = all(disk.snapshot());
            assert!(found.iter().filter(is_kept).eq(rows.iter().filter(is_kept)), "step {steps}");
        }
        disk.scrub(&mut |_| true).unwrap();
        volume.states()
    }

    /// A kill leaves everything, but what was not synced may still be lost during the recovery.
    fn check_every_crash(&self, state: &VolumeState, steps: usize) {
        let rng = &mut Pcg64Mcg::seed_from_u64(steps as u64);
        for recovering in self.check(state.clone(), steps) {
            for chance in [0.0, 0.5, 0.5] {
                self.check(recovering.after_power_loss(|| rng.random_bool(chance)), steps);
            }
        }
    }
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step() {
    for append_only_from in APPEND_ONLY_FROM {
        let volume = SimVolume::new(VolumeState::default(), None);
        let (scenario, ending) = EngineCrashScenario::play(&volume, append_only_from);
        assert_eq!(ending, Ok(()));
        assert!(volume.steps() > 12 * usize::from(ROUNDS));
        for (steps, state) in volume.states().iter().enumerate() {
            scenario.check_every_crash(state, steps);
        }
    }
}

#[test]
fn any_step_may_fail() {
    for append_only_from in APPEND_ONLY_FROM {
        for failing in 0.. {
            let volume = SimVolume::new(VolumeState::default(), Some(failing));
            let (scenario, ending) = EngineCrashScenario::play(&volume, append_only_from);
            assert!(matches!(ending, Ok(()) | Err(StoreError::Disk(_))), "{ending:?}");
            scenario.check_every_crash(&volume.states().pop().unwrap(), volume.steps());
            if volume.steps() <= failing {
                break;
            }
        }
    }
}
