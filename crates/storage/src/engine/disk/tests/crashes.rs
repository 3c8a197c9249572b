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
use crate::volume::platter::{Platter, State};

const ROUNDS: u8 = 14;
const RELOAD: u8 = 9;

/// With these, no key rises, every key does, and some do.
const RISING_FROM: [u8; 3] = [RESERVED, 0, KEYS];
/// Keys that do not rise are below this.
const KEYS: u8 = 40;

/// What was promised with one note.
struct Promise {
    note: Option<Vec<u8>>,
    /// `None` between a clearing and the next save.
    rows: Option<Vec<Row>>,
    /// The steps that had been taken when it was asked for, and when it was kept.
    asked: usize,
    kept: usize,
}

struct Story {
    tuning: EngineTuning,
    promises: Vec<Promise>,
    /// The rising rows before this key may have been discarded.
    start: Vec<u8>,
}

fn open(platter: &Platter, tuning: &EngineTuning) -> Result<DiskEngine, StoreError> {
    DiskEngine::on(Arc::new(platter.clone()), Path::new("/store"), tuning)
}

impl Story {
    /// Saves, merges, clears, loads and discards, until it is done or something fails.
    fn tell(platter: &Platter, rising_from: u8) -> (Self, Result<(), StoreError>) {
        let tuning = EngineTuning { rising_from, table_bytes: 1 << 10, ..EngineTuning::tiny() };
        let promises = vec![Promise { note: None, rows: Some(Vec::new()), asked: 0, kept: 0 }];
        let mut story = Self { tuning, promises, start: Vec::new() };
        let ending = open(platter, &tuning).and_then(|disk| {
            let twin = MemoryEngine::open(&MemoryDisk::default());
            (0..ROUNDS).try_for_each(|round| story.round(round, platter, &disk, &twin))
        });
        (story, ending)
    }

    fn round(
        &mut self,
        round: u8,
        platter: &Platter,
        disk: &DiskEngine,
        twin: &MemoryEngine,
    ) -> Result<(), StoreError> {
        if round == RELOAD {
            self.promise(platter, b"cleared", None, || disk.clear(b"cleared"))?;
            disk.load(&mut all(twin.snapshot()).into_iter())?;
        }
        let dice = &mut Pcg64Mcg::seed_from_u64(round.into());
        for nth in 0..12 {
            let (key, value) = (dice.random_range(0..KEYS), dice.random::<[u8; 100]>());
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
        self.promise(platter, &[round], Some(all(twin.snapshot())), || disk.save())?;
        if self.tuning.is_rising(&[KEYS]) {
            self.start = vec![KEYS, round / 2];
            disk.discard(&[self.tuning.rising_from], &self.start)?;
        }
        // The merges of the other rounds overlap the next save.
        if round.is_multiple_of(2) { disk.shared.compactor.wait_until(|| false) } else { Ok(()) }
    }

    fn promise(
        &mut self,
        platter: &Platter,
        note: &[u8],
        rows: Option<Vec<Row>>,
        keep: impl FnOnce() -> Result<(), StoreError>,
    ) -> Result<(), StoreError> {
        let (asked, result) = (platter.steps(), keep());
        let kept = if result.is_ok() { platter.steps() } else { usize::MAX };
        self.promises.push(Promise { note: Some(note.into()), rows, asked, kept });
        result
    }

    /// Opens what was left after `steps`, and gives the states that doing so went through.
    fn check(&self, state: State, steps: usize) -> Vec<State> {
        let platter = Platter::new(state, None);
        let disk = open(&platter, &self.tuning).unwrap_or_else(|why| panic!("step {steps}: {why}"));
        let last_kept = self.promises.iter().rposition(|it| it.kept <= steps).unwrap();
        let mut allowed = self.promises[last_kept..].iter().filter(|it| it.asked <= steps);
        let promise = allowed.find(|promise| promise.note == disk.recovered_note());
        let promise = promise.unwrap_or_else(|| panic!("step {steps}: a save was lost"));
        if let Some(rows) = &promise.rows {
            let is_kept = |row: &&Row| !self.tuning.is_rising(&row.key) || *row.key >= *self.start;
            let found = all(disk.snapshot());
            assert!(found.iter().filter(is_kept).eq(rows.iter().filter(is_kept)), "step {steps}");
        }
        disk.scrub(&mut |_| true).unwrap();
        platter.states()
    }

    /// A kill leaves everything, but what was not synced may still be lost during the recovery.
    fn check_every_crash(&self, state: &State, steps: usize) {
        let dice = &mut Pcg64Mcg::seed_from_u64(steps as u64);
        for recovering in self.check(state.clone(), steps) {
            for luck in [0.0, 0.5, 0.5] {
                self.check(recovering.after_power_loss(|| dice.random_bool(luck)), steps);
            }
        }
    }
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step() {
    for rising_from in RISING_FROM {
        let platter = Platter::new(State::default(), None);
        let (story, ending) = Story::tell(&platter, rising_from);
        assert_eq!(ending, Ok(()));
        assert!(platter.steps() > 12 * usize::from(ROUNDS));
        for (steps, state) in platter.states().iter().enumerate() {
            story.check_every_crash(state, steps);
        }
    }
}

#[test]
fn any_step_may_fail() {
    for rising_from in RISING_FROM {
        for failing in 0.. {
            let platter = Platter::new(State::default(), Some(failing));
            let (story, ending) = Story::tell(&platter, rising_from);
            assert!(matches!(ending, Ok(()) | Err(StoreError::Disk(_))), "{ending:?}");
            story.check_every_crash(&platter.states().pop().unwrap(), platter.steps());
            if platter.steps() <= failing {
                break;
            }
        }
    }
}
