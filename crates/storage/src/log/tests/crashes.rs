//! The log is killed, loses power, or meets a failure, at every step of everything that it writes,
//! and again at every step of its recovery.
//!
//! Each time it must come back, undamaged, with every write that it reported as synced, and all or
//! none of the one that was under way. What it shows its role then, it may never lose.

use std::cell::RefCell;
use std::ops::Range;

use super::*;
use crate::volume::sim_volume::{SimVolume, VolumeState};

const DIR: &str = "/log";
/// On so small a disk a file is full after a write or two, so files are soon used again.
const DISK_BYTES: u64 = 1 << 20;
const BOOTS: u64 = 3;
const WRITES_PER_BOOT: u64 = 8;
/// The chance that each sector or name that was not synced outlives a power loss.
const LUCKS: [f64; 4] = [0.0, 0.5, 0.9, 1.0];

/// What a role has been told, or may find.
struct DurableState {
    twin: ReferenceLog,
    /// From the step at which it was asked for, until the step at which it was reported.
    pending: Range<usize>,
}

struct CrashScenario {
    sim_volume: SimVolume,
    space: Arc<SpaceMonitor>,
    promises: RefCell<Vec<DurableState>>,
}

impl CrashScenario {
    /// Without room, dead files are deleted instead of being used again.
    fn new(
        state: VolumeState,
        found: ReferenceLog,
        has_room: bool,
        failing: Option<usize>,
    ) -> Self {
        Self {
            sim_volume: SimVolume::new(state, failing),
            space: SpaceMonitor::fixed(DISK_BYTES, if has_room { DISK_BYTES } else { 0 }),
            promises: vec![DurableState { twin: found, pending: 0..0 }].into(),
        }
    }

    /// Several boots on a new disk, each killed while idle; or as far as the first failure.
    fn tell(has_room: bool, failing: Option<usize>) -> Self {
        let story = Self::new(VolumeState::default(), ReferenceLog::default(), has_room, failing);
        let _ = (0..BOOTS).try_for_each(|_| story.run(story.open()?.1, WRITES_PER_BOOT));
        story
    }

    fn open(&self) -> Result<(Arc<LogReader>, LogWriter), RoleFailure> {
        let volume = Arc::new(self.sim_volume.clone());
        LogReader::open(LogDirectory { volume, path: DIR.into() }, &self.space)
    }

    /// Runs the loop of the writing thread, and gives it each write when it reports the last.
    fn run(&self, writer: LogWriter, writes: u64) -> Result<(), RoleFailure> {
        let (sender, queue) = tokio::sync::mpsc::channel(1);
        sender.try_send((self.ask(), Some(SyncId(1)))).unwrap();
        let sender = RefCell::new(Some(sender));
        let report = |synced: Result<SyncId, RoleFailure>| {
            let SyncId(done) = synced.unwrap();
            self.promises.borrow_mut().last_mut().unwrap().pending.end = self.sim_volume.steps();
            if let Some(open) = sender.take().filter(|_| done < writes) {
                open.try_send((self.ask(), Some(SyncId(done + 1)))).unwrap();
                sender.replace(Some(open));
            }
        };
        Ok(write(writer, queue, &DiskMetrics::default(), report)?)
    }

    /// Appends or overwrites, trims all but the last few records, and now and then puts a note.
    fn ask(&self) -> Vec<DiskChange> {
        let mut promises = self.promises.borrow_mut();
        let mut twin = promises.last().unwrap().twin.clone();
        let rng = &mut Pcg64Mcg::seed_from_u64(self.sim_volume.steps() as u64);
        let (tape, last) = (TapeId::Folds, twin.span(TapeId::Folds).map_or(0, |(_, last)| last));
        let first = last + u64::from(last == 0 || rng.random_ratio(4, 5));
        let mut changes = vec![
            append(tape, first, 2, rng.random(), 700 * rng.random_range(0..5)),
            DiskChange::Trim { tape, through: Index(first.saturating_sub(3)) },
        ];
        if last == 0 || rng.random_ratio(1, 8) {
            let value = vec![rng.random(); 3].into();
            changes.push(DiskChange::Put {
                tape: TapeId::CommitBatches,
                key: MetadataKey::HardState,
                value,
            });
        }
        changes.iter().for_each(|change| twin.apply(change.clone()));
        promises.push(DurableState { twin, pending: self.sim_volume.steps()..usize::MAX });
        changes
    }

    /// What a disk may hold after a crash at this step.
    fn allowed(&self, step: usize) -> Vec<ReferenceLog> {
        let promises = self.promises.borrow();
        let kept = promises.iter().rposition(|it| it.pending.end <= step).unwrap();
        let asked = promises[kept..].iter().take_while(|it| it.pending.start <= step);
        asked.map(|promise| promise.twin.clone()).collect()
    }

    /// Recovers, and checks that the log holds one of `allowed`. That is then a promise.
    fn recover(state: VolumeState, allowed: &[ReferenceLog], why: &str) -> (Self, LogWriter) {
        let story = Self::new(state, ReferenceLog::default(), true, None);
        let (tapes, writer) = story.open().unwrap_or_else(|failure| panic!("{why}: {failure}"));
        let holds = |twin: &&ReferenceLog| twin.read_back(&tapes).is_ok_and(|read| read == **twin);
        let twin = allowed.iter().find(holds).unwrap_or_else(|| panic!("{why}: a write was lost"));
        story.promises.replace(vec![DurableState { twin: twin.clone(), pending: 0..0 }]);
        (story, writer)
    }

    /// Kills it or cuts its power at `step`; has it recover and write once more; and cuts its power
    /// again at each step of that.
    fn check_crashes_at(&self, step: usize, state: &VolumeState) {
        let (allowed, rng) = (self.allowed(step), &mut Pcg64Mcg::seed_from_u64(step as u64));
        let cuts = LUCKS.map(|luck| state.after_power_loss(|| rng.random_bool(luck)));
        for (crash, left) in [state.clone()].into_iter().chain(cuts).enumerate() {
            let why = format!("crash {crash} at step {step}");
            let (next, writer) = Self::recover(left, &allowed, &why);
            let recovered_at = next.sim_volume.steps();
            next.run(writer, 1).unwrap();
            for (again, state) in next.sim_volume.states().iter().enumerate() {
                let allowed = if again < recovered_at { &allowed } else { &next.allowed(again) };
                for luck in &LUCKS[..2] {
                    let left = state.after_power_loss(|| rng.random_bool(*luck));
                    Self::recover(left, allowed, &format!("{why}, and again at {again}"));
                }
            }
        }
    }

    fn check_every_crash(&self) {
        let (_, newest) = self.promises.borrow().last().unwrap().twin.span(TapeId::Folds).unwrap();
        let dir = LogDirectory { volume: Arc::new(self.sim_volume.clone()), path: DIR.into() };
        let files = dir.files().unwrap();
        assert!(newest > BOOTS * WRITES_PER_BOOT, "the story was cut short");
        assert!(files.last() > Some(&(files.len() as u64 + 2)), "old files have gone: {files:?}");
        for (step, state) in self.sim_volume.states().iter().enumerate() {
            self.check_crashes_at(step, state);
        }
    }
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step_while_files_are_used_again() {
    CrashScenario::tell(true, None).check_every_crash();
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step_while_files_are_deleted() {
    CrashScenario::tell(false, None).check_every_crash();
}

#[test]
fn any_step_may_fail() {
    for failing in 0.. {
        let story = CrashScenario::tell(true, Some(failing));
        let steps = story.sim_volume.steps();
        story.check_crashes_at(steps, &story.sim_volume.states()[steps]);
        if steps <= failing {
            break;
        }
    }
}
