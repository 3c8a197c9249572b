//! The engine is killed, loses power, or meets a failure, at every step of everything that it writes.
//!
//! Each time it must come back with the note of the last save that returned, or of the one that
//! was under way; and with exactly the rows that went with that note.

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

/// With these, no key rises, every key does, and some do.
const RISING_FROM: [u8; 3] = [RESERVED, 0, KEYS];
/// Keys that do not rise are below this.
const KEYS: u8 = 40;

/// What was promised with one note.
struct DurableRows {
    note: Option<Vec<u8>>,
    /// `None` between a clearing and the next save.
    rows: Option<Vec<Row>>,
    /// The steps that had been taken when it was asked for, and when it was kept.
    asked: usize,
    kept: usize,
}

struct EngineCrashScenario {
    tuning: EngineTuning,
    promises: Vec<DurableRows>,
    /// The rising rows before this key may have been discarded.
    start: Vec<u8>,
}

fn open(sim_volume: &SimVolume, tuning: &EngineTuning) -> Result<DiskEngine, StoreError> {
    DiskEngine::on(Arc::new(sim_volume.clone()), Path::new("/store"), tuning)
}

impl EngineCrashScenario {
    /// Saves, merges, clears, loads and discards, until it is done or something fails.
    fn tell(sim_volume: &SimVolume, rising_from: u8) -> (Self, Result<(), StoreError>) {
        let tuning = EngineTuning { rising_from, table_bytes: 1 << 10, ..EngineTuning::tiny() };
        let promises = vec![DurableRows { note: None, rows: Some(Vec::new()), asked: 0, kept: 0 }];
        let mut story = Self { tuning, promises, start: Vec::new() };
        let ending = open(sim_volume, &tuning).and_then(|disk| {
            let twin = MemoryEngine::open(&MemoryDisk::default());
            (0..ROUNDS).try_for_each(|round| story.round(round, sim_volume, &disk, &twin))
        });
        (story, ending)
    }

    fn round(
        &mut self,
        round: u8,
        sim_volume: &SimVolume,
        disk: &DiskEngine,
        twin: &MemoryEngine,
    ) -> Result<(), StoreError> {
        if round == RELOAD {
            self.promise(sim_volume, b"cleared", None, || disk.clear(b"cleared"))?;
            disk.load(&mut all(twin.snapshot()).into_iter())?;
        }
        let rng = &mut Pcg64Mcg::seed_from_u64(round.into());
        for nth in 0..12 {
            let (key, value) = (rng.random_range(0..KEYS), rng.random::<[u8; 100]>());
            let rises = self.tuning.is_rising(&[KEYS * (nth % 2)]);
            for engine in [disk as &dyn Engine, twin] {
                match key % 3 {
                    _ if rises => engine.put(&[KEYS, round, nth], &value),
                    0 => engine.put_version(&[key], Position(round.into()), &value),
                    _ if nth % 4 == 0 => engine.delete(&[key]),
                    _ => engine.put(&[key], &value),
                }
            }
        }
        disk.seal(&[round]);
        self.promise(sim_volume, &[round], Some(all(twin.snapshot())), || disk.save())?;
        if self.tuning.is_rising(&[KEYS]) {
            self.start = vec![KEYS, round / 2];
            disk.discard(&[self.tuning.rising_from], &self.start)?;
        }
        // The merges of the other rounds overlap the next save.
        if round.is_multiple_of(2) { disk.shared.compactor.wait_until(|| false) } else { Ok(()) }
    }

    fn promise(
        &mut self,
        sim_volume: &SimVolume,
        note: &[u8],
        rows: Option<Vec<Row>>,
        keep: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (asked, result) = (sim_volume.steps(), keep());
        let kept = if result.is_ok() { sim_volume.steps() } else { usize::MAX };
        self.promises.push(DurableRows { note: Some(note.into()), rows, asked, kept });
        result
    }

    /// Opens what was left after `steps`, and gives the states that doing so went through.
    fn check(&self, state: VolumeState, steps: usize) -> Vec<VolumeState> {
        let sim_volume = SimVolume::new(state, None);
        let disk =
            open(&sim_volume, &self.tuning).unwrap_or_else(|why| panic!("step {steps}: {why}"));
        let last_kept = self.promises.iter().rposition(|it| it.kept <= steps).unwrap();
        let mut allowed = self.promises[last_kept..].iter().filter(|it| it.asked <= steps);
        let promise = allowed.find(|promise| promise.note == disk.recovered_metadata());
        let promise = promise.unwrap_or_else(|| panic!("step {steps}: a save was lost"));
        if let Some(rows) = &promise.rows {
            let is_kept = |row: &&Row| !self.tuning.is_rising(&row.key) || *row.key >= *self.start;
            let found = all(disk.snapshot());
            assert!(found.iter().filter(is_kept).eq(rows.iter().filter(is_kept)), "step {steps}");
        }
        disk.scrub(&mut |_| true).unwrap();
        sim_volume.states()
    }

    /// A kill leaves everything, but what was not synced may still be lost during the recovery.
    fn check_every_crash(&self, state: &VolumeState, steps: usize) {
        let rng = &mut Pcg64Mcg::seed_from_u64(steps as u64);
        for recovering in self.check(state.clone(), steps) {
            for luck in [0.0, 0.5, 0.5] {
                self.check(recovering.after_power_loss(|| rng.random_bool(luck)), steps);
            }
        }
    }
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step() {
    for rising_from in RISING_FROM {
        let sim_volume = SimVolume::new(VolumeState::default(), None);
        let (story, ending) = EngineCrashScenario::tell(&sim_volume, rising_from);
        assert_eq!(ending, Ok(()));
        assert!(sim_volume.steps() > 12 * usize::from(ROUNDS));
        for (steps, state) in sim_volume.states().iter().enumerate() {
            story.check_every_crash(state, steps);
        }
    }
}

#[test]
fn any_step_may_fail() {
    for rising_from in RISING_FROM {
        for failing in 0.. {
            let sim_volume = SimVolume::new(VolumeState::default(), Some(failing));
            let (story, ending) = EngineCrashScenario::tell(&sim_volume, rising_from);
            assert!(matches!(ending, Ok(()) | Err(StoreError::Disk(_))), "{ending:?}");
            story.check_every_crash(&sim_volume.states().pop().unwrap(), sim_volume.steps());
            if sim_volume.steps() <= failing {
                break;
            }
        }
    }
}
