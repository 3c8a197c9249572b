//! The log is killed, loses power, or meets an IO error, at every step of everything that it
//! writes, and again at every step of its recovery.
//!
//! Each time it must recover, uncorrupted, with every write that it reported as synced, and all or
//! none of the write in progress. Whatever recovery then shows the role must never be lost.

use std::ops::Range;

use super::*;
use crate::volume::sim_volume::{SimVolume, VolumeState};

const DIR: &str = "/log";
/// On so small a disk a file is full after a write or two, so files are soon recycled.
const DISK_BYTES: u64 = 1 << 20;
const BOOTS: u64 = 3;
const WRITES_PER_BOOT: u64 = 8;
/// The chance that each sector or name that was not synced outlives a power loss.
const SURVIVAL_CHANCES: [f64; 4] = [0.0, 0.5, 0.9, 1.0];

/// A state that a role has been promised, or may find.
struct DurableState {
    model: ReferenceLog,
    /// From the step at which it was asked for, until the step at which it was reported.
    pending: Range<usize>,
}

struct CrashScenario {
    volume: SimVolume,
    space: Arc<SpaceMonitor>,
    promises: RefCell<Vec<DurableState>>,
    /// A second tape grows now and then, and is never trimmed, so its records are moved.
    has_backlog: bool,
}

impl CrashScenario {
    /// Without space, dead files are deleted instead of being recycled.
    fn new(
        state: VolumeState,
        found: ReferenceLog,
        has_space: bool,
        failing: Option<usize>,
    ) -> Self {
        Self {
            volume: SimVolume::new(state, failing),
            space: SpaceMonitor::fixed(DISK_BYTES, if has_space { DISK_BYTES } else { 0 }),
            promises: vec![DurableState { model: found, pending: 0..0 }].into(),
            has_backlog: false,
        }
    }

    /// Several boots on a new disk, each killed while idle; or as far as the first failure.
    fn play(has_space: bool, failing: Option<usize>) -> Self {
        let scenario =
            Self::new(VolumeState::default(), ReferenceLog::default(), has_space, failing);
        scenario.boot_repeatedly()
    }

    fn play_with_backlog(has_space: bool, failing: Option<usize>) -> Self {
        let scenario =
            Self::new(VolumeState::default(), ReferenceLog::default(), has_space, failing);
        Self { has_backlog: true, ..scenario }.boot_repeatedly()
    }

    fn boot_repeatedly(self) -> Self {
        let _ = (0..BOOTS).try_for_each(|_| self.run(self.open()?.1, WRITES_PER_BOOT));
        self
    }

    fn open(&self) -> Result<(Arc<LogReader>, LogWriter), RoleFailure> {
        let volume = Arc::new(self.volume.clone());
        LogReader::open(LogDirectory { volume, path: DIR.into() }, &self.space)
    }

    /// Runs the writer thread's loop, and sends each write when the previous one is reported.
    fn run(&self, writer: LogWriter, writes: u64) -> Result<(), RoleFailure> {
        let (sender, queue) = tokio::sync::mpsc::channel(1);
        sender.try_send((self.ask(), Some(SyncId(1)))).unwrap();
        let sender = RefCell::new(Some(sender));
        let report = |synced: Result<SyncId, RoleFailure>| {
            let SyncId(done) = synced.unwrap();
            self.promises.borrow_mut().last_mut().unwrap().pending.end = self.volume.steps();
            if let Some(open) = sender.take().filter(|_| done < writes) {
                open.try_send((self.ask(), Some(SyncId(done + 1)))).unwrap();
                sender.replace(Some(open));
            }
        };
        Ok(write(writer, queue, &DiskMetrics::default(), report)?)
    }

    /// Appends or overwrites, trims all but the last few records, and sometimes writes metadata.
    fn ask(&self) -> Vec<DiskChange> {
        let mut promises = self.promises.borrow_mut();
        let mut model = promises.last().unwrap().model.clone();
        let rng = &mut Pcg64Mcg::seed_from_u64(self.volume.steps() as u64);
        let (tape, last) = (TapeId::Folds, model.span(TapeId::Folds).map_or(0, |(_, last)| last));
        let first = last + u64::from(last == 0 || rng.random_ratio(4, 5));
        let mut changes = vec![
            append(tape, first, 2, rng.random(), 700 * rng.random_range(0..5)),
            DiskChange::Trim { tape, through: Index(first.saturating_sub(3)) },
        ];
        if last == 0 || rng.random_ratio(1, 8) {
            changes.push(super::put(vec![rng.random::<u8>(); 3]));
        }
        if self.has_backlog && (last == 0 || rng.random_ratio(1, 3)) {
            let next = model.span(TAPES[2]).map_or(1, |(_, last)| last + 1);
            changes.push(append(TAPES[2], next, 2, rng.random(), 100));
        }
        changes.iter().for_each(|change| model.apply(change.clone()));
        promises.push(DurableState { model, pending: self.volume.steps()..usize::MAX });
        changes
    }

    /// What a disk may hold after a crash at this step.
    fn allowed(&self, step: usize) -> Vec<ReferenceLog> {
        let promises = self.promises.borrow();
        let kept = promises.iter().rposition(|it| it.pending.end <= step).unwrap();
        let asked = promises[kept..].iter().take_while(|it| it.pending.start <= step);
        asked.map(|promise| promise.model.clone()).collect()
    }

    /// Recovers, and checks that the log holds one of `allowed`. That state is then a promise.
    fn recover(state: VolumeState, allowed: &[ReferenceLog], why: &str) -> (Self, LogWriter) {
        let scenario = Self::new(state, ReferenceLog::default(), true, None);
        let (reader, writer) = scenario.open().unwrap_or_else(|failure| panic!("{why}: {failure}"));
        let holds =
            |model: &&ReferenceLog| model.read_back(&reader).is_ok_and(|read| read == **model);
        let model = allowed.iter().find(holds).unwrap_or_else(|| panic!("{why}: a write was lost"));
        scenario.promises.replace(vec![DurableState { model: model.clone(), pending: 0..0 }]);
        (scenario, writer)
    }

    /// Kills the log or cuts its power at `step`; recovers and writes once more; and cuts the power
    /// again at each step of that.
    fn check_crashes_at(&self, step: usize, state: &VolumeState) {
        let (allowed, rng) = (self.allowed(step), &mut Pcg64Mcg::seed_from_u64(step as u64));
        let cuts =
            SURVIVAL_CHANCES.map(|chance| state.after_power_loss(|| rng.random_bool(chance)));
        for (crash, left) in [state.clone()].into_iter().chain(cuts).enumerate() {
            let why = format!("crash {crash} at step {step}");
            let (next, writer) = Self::recover(left, &allowed, &why);
            let recovered_at = next.volume.steps();
            next.run(writer, 1).unwrap();
            for (again, state) in next.volume.states().iter().enumerate() {
                let allowed = if again < recovered_at { &allowed } else { &next.allowed(again) };
                for chance in &SURVIVAL_CHANCES[..2] {
                    let left = state.after_power_loss(|| rng.random_bool(*chance));
                    Self::recover(left, allowed, &format!("{why}, and again at {again}"));
                }
            }
        }
    }

    fn check_every_crash(&self) {
        let (_, newest) = self.promises.borrow().last().unwrap().model.span(TapeId::Folds).unwrap();
        let dir = LogDirectory { volume: Arc::new(self.volume.clone()), path: DIR.into() };
        let files = dir.files().unwrap();
        assert!(newest > BOOTS * WRITES_PER_BOOT, "the scenario was cut short");
        assert!(files.last() > Some(&(files.len() as u64 + 2)), "old files have gone: {files:?}");
        for (step, state) in self.volume.states().iter().enumerate() {
            self.check_crashes_at(step, state);
        }
    }

    /// In recovery too, which must not put at risk what it has found.
    fn check_every_torn_block(&self) {
        for (step, state) in self.volume.states().iter().enumerate() {
            let (allowed, why) = (self.allowed(step), format!("a torn block at step {step}"));
            for left in state.after_torn_blocks().into_iter().chain([state.clone()]) {
                let (next, _) = Self::recover(left, &allowed, &why);
                for again in next.volume.states().iter().flat_map(VolumeState::after_torn_blocks) {
                    Self::recover(again, &allowed, &format!("{why}, and in recovery"));
                }
            }
        }
    }
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step_while_files_are_used_again() {
    CrashScenario::play(true, None).check_every_crash();
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step_while_files_are_deleted() {
    CrashScenario::play(false, None).check_every_crash();
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step_while_records_are_moved() {
    CrashScenario::play_with_backlog(false, None).check_every_crash();
}

#[test]
fn a_power_cut_may_ruin_any_block_while_records_are_moved_to_recycled_files() {
    CrashScenario::play_with_backlog(true, None).check_every_torn_block();
}

#[test]
fn a_power_cut_may_ruin_any_block_that_is_being_written() {
    CrashScenario::play(true, None).check_every_torn_block();
}

/// One boot of a log that has no other replica.
fn only_copy(writes: u64) -> CrashScenario {
    let scenario = CrashScenario::new(VolumeState::default(), ReferenceLog::default(), true, None);
    let (_, mut writer) = scenario.open().unwrap();
    writer.is_only_copy = true;
    scenario.run(writer, writes).unwrap();
    scenario
}

#[test]
fn a_power_cut_may_ruin_any_block_of_an_only_copy_too() {
    only_copy(WRITES_PER_BOOT).check_every_torn_block();
}

/// The power is cut the moment that a write is reported, and a byte of the newest file changes.
#[test]
fn an_only_copy_never_takes_damage_to_a_reported_write_for_a_tear() {
    let scenario = only_copy(3 * WRITES_PER_BOOT);
    let states = scenario.volume.states();
    for promise in &scenario.promises.borrow()[1..] {
        let left = states[promise.pending.end].after_power_loss(|| false);
        let dir = |volume| LogDirectory { volume: Arc::new(volume), path: DIR.into() };
        let intact = dir(SimVolume::new(left.clone(), None));
        let path = intact.path_of(*intact.files().unwrap().last().unwrap());
        let bytes = intact.volume.read_whole(&path).unwrap();
        let used = bytes.iter().rposition(|byte| *byte != 0).unwrap().min(48 << 10);
        for at in (WRITES_AT as usize..used).step_by(1_000) {
            let damaged = dir(SimVolume::new(left.clone(), None));
            damaged.volume.replace(&path, &flip(&bytes, at)).unwrap();
            match LogReader::open(damaged, &scenario.space) {
                Ok((reader, _)) => {
                    let read = promise.model.read_back(&reader);
                    assert!(read.is_ok_and(|it| it == promise.model), "a write was lost");
                }
                Err(failure) => assert!(matches!(failure, RoleFailure::Damaged(_))),
            }
        }
    }
}

/// What a failed sync covered can still be read, but will never be written.
#[test]
fn any_step_may_fail() {
    fail_every_step(CrashScenario::play);
}

#[test]
fn any_step_may_fail_while_records_are_moved() {
    fail_every_step(CrashScenario::play_with_backlog);
}

fn fail_every_step(play: fn(bool, Option<usize>) -> CrashScenario) {
    for failing in 0.. {
        let scenario = play(true, Some(failing));
        let steps = scenario.volume.steps();
        scenario.check_crashes_at(steps, &scenario.volume.states()[steps]);
        if steps <= failing {
            break;
        }
    }
}
