//! The log is killed, loses power, or meets a failure, at every step of everything that it writes,
//! and again at every step of its recovery.
//!
//! Each time it must come back, undamaged, with every write that it reported as synced, and all or
//! none of the one that was under way. What it shows its role then, it may never lose.

use std::cell::RefCell;
use std::ops::Range;

use super::*;
use crate::volume::platter::{Platter, State};

const DIR: &str = "/log";
/// On so small a disk a file is full after a write or two, so files are soon used again.
const DISK_BYTES: u64 = 1 << 20;
const BOOTS: u64 = 3;
const WRITES_PER_BOOT: u64 = 8;
/// The chance that each sector or name that was not synced outlives a power loss.
const LUCKS: [f64; 4] = [0.0, 0.5, 0.9, 1.0];

/// What a role has been told, or may find.
struct Promise {
    twin: Twin,
    /// From the step at which it was asked for, until the step at which it was reported.
    pending: Range<usize>,
}

struct Story {
    platter: Platter,
    space: Arc<Space>,
    promises: RefCell<Vec<Promise>>,
}

impl Story {
    /// Without room, dead files are deleted instead of being used again.
    fn new(state: State, found: Twin, has_room: bool, failing: Option<usize>) -> Self {
        Self {
            platter: Platter::new(state, failing),
            space: Space::fixed(DISK_BYTES, if has_room { DISK_BYTES } else { 0 }),
            promises: vec![Promise { twin: found, pending: 0..0 }].into(),
        }
    }

    /// Several boots on a new disk, each killed while idle; or as far as the first failure.
    fn tell(has_room: bool, failing: Option<usize>) -> Self {
        let story = Self::new(State::default(), Twin::default(), has_room, failing);
        let _ = (0..BOOTS).try_for_each(|_| story.run(story.open()?.1, WRITES_PER_BOOT));
        story
    }

    fn open(&self) -> Result<(Arc<Tapes>, Writer), Failure> {
        let volume = Arc::new(self.platter.clone());
        Tapes::open(Directory { volume, path: DIR.into() }, &self.space)
    }

    /// Runs the loop of the writing thread, and gives it each write when it reports the last.
    fn run(&self, writer: Writer, writes: u64) -> Result<(), Failure> {
        let (sender, queue) = tokio::sync::mpsc::channel(1);
        sender.try_send((self.ask(), Some(SyncId(1)))).unwrap();
        let sender = RefCell::new(Some(sender));
        let report = |synced: Result<SyncId, Failure>| {
            let SyncId(done) = synced.unwrap();
            self.promises.borrow_mut().last_mut().unwrap().pending.end = self.platter.steps();
            if let Some(open) = sender.take().filter(|_| done < writes) {
                open.try_send((self.ask(), Some(SyncId(done + 1)))).unwrap();
                sender.replace(Some(open));
            }
        };
        Ok(write(writer, queue, &DiskMetrics::default(), report)?)
    }

    /// Appends or overwrites, trims all but the last few records, and now and then puts a note.
    fn ask(&self) -> Vec<Change> {
        let mut promises = self.promises.borrow_mut();
        let mut twin = promises.last().unwrap().twin.clone();
        let dice = &mut Pcg64Mcg::seed_from_u64(self.platter.steps() as u64);
        let (tape, last) = (TapeId::Folds, twin.span(TapeId::Folds).map_or(0, |(_, last)| last));
        let first = last + u64::from(last == 0 || dice.random_ratio(4, 5));
        let mut changes = vec![
            append(tape, first, 2, dice.random(), 700 * dice.random_range(0..5)),
            Change::Trim { tape, through: Index(first.saturating_sub(3)) },
        ];
        if last == 0 || dice.random_ratio(1, 8) {
            let value = vec![dice.random(); 3].into();
            changes.push(Change::Put { tape: TapeId::Shares, note: Note::Ballot, value });
        }
        changes.iter().for_each(|change| twin.apply(change.clone()));
        promises.push(Promise { twin, pending: self.platter.steps()..usize::MAX });
        changes
    }

    /// What a disk may hold after a crash at this step.
    fn allowed(&self, step: usize) -> Vec<Twin> {
        let promises = self.promises.borrow();
        let kept = promises.iter().rposition(|it| it.pending.end <= step).unwrap();
        let asked = promises[kept..].iter().take_while(|it| it.pending.start <= step);
        asked.map(|promise| promise.twin.clone()).collect()
    }

    /// Recovers, and checks that the log holds one of `allowed`. That is then a promise.
    fn recover(state: State, allowed: &[Twin], why: &str) -> (Self, Writer) {
        let story = Self::new(state, Twin::default(), true, None);
        let (tapes, writer) = story.open().unwrap_or_else(|failure| panic!("{why}: {failure}"));
        let holds = |twin: &&Twin| twin.read_back(&tapes).is_ok_and(|read| read == **twin);
        let twin = allowed.iter().find(holds).unwrap_or_else(|| panic!("{why}: a write was lost"));
        story.promises.replace(vec![Promise { twin: twin.clone(), pending: 0..0 }]);
        (story, writer)
    }

    /// Kills it or cuts its power at `step`; has it recover and write once more; and cuts its power
    /// again at each step of that.
    fn check_crashes_at(&self, step: usize, state: &State) {
        let (allowed, dice) = (self.allowed(step), &mut Pcg64Mcg::seed_from_u64(step as u64));
        let cuts = LUCKS.map(|luck| state.after_power_loss(|| dice.random_bool(luck)));
        for (crash, left) in [state.clone()].into_iter().chain(cuts).enumerate() {
            let why = format!("crash {crash} at step {step}");
            let (next, writer) = Self::recover(left, &allowed, &why);
            let recovered_at = next.platter.steps();
            next.run(writer, 1).unwrap();
            for (again, state) in next.platter.states().iter().enumerate() {
                let allowed = if again < recovered_at { &allowed } else { &next.allowed(again) };
                for luck in &LUCKS[..2] {
                    let left = state.after_power_loss(|| dice.random_bool(*luck));
                    Self::recover(left, allowed, &format!("{why}, and again at {again}"));
                }
            }
        }
    }

    fn check_every_crash(&self) {
        let (_, newest) = self.promises.borrow().last().unwrap().twin.span(TapeId::Folds).unwrap();
        let dir = Directory { volume: Arc::new(self.platter.clone()), path: DIR.into() };
        let files = dir.files().unwrap();
        assert!(newest > BOOTS * WRITES_PER_BOOT, "the story was cut short");
        assert!(files.last() > Some(&(files.len() as u64 + 2)), "old files have gone: {files:?}");
        for (step, state) in self.platter.states().iter().enumerate() {
            self.check_crashes_at(step, state);
        }
    }
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step_while_files_are_used_again() {
    Story::tell(true, None).check_every_crash();
}

#[test]
fn it_may_be_killed_or_lose_power_at_any_step_while_files_are_deleted() {
    Story::tell(false, None).check_every_crash();
}

#[test]
fn any_step_may_fail() {
    for failing in 0.. {
        let story = Story::tell(true, Some(failing));
        let steps = story.platter.steps();
        story.check_crashes_at(steps, &story.platter.states()[steps]);
        if steps <= failing {
            break;
        }
    }
}
