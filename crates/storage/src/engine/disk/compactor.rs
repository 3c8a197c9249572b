//! Merges runs, so that there are few of them and old versions go.
//!
//! Which runs to merge is for the [`census`](super::census) to say.
//!
//! A merge goes through the keys in steps. Each step is committed, and frees the tables that it
//! has passed. So a merge needs little spare disk, a crash wastes one step, and newer runs can be
//! merged between the steps of a long one.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Condvar, Mutex};

use super::block::Change;
use super::census::Census;
use super::merged::Merged;
use super::scribe::Scribe;
use super::{Shared, all_keys, lock};
use crate::StoreError;
use crate::engine::{Fate, Reach, Slice, Sweep};
use crate::volume::Haste;

/// A step reads about this many tables' worth.
const STEP_TABLES: usize = 4;

/// What the compactor's thread and the engine tell each other.
#[derive(Default)]
pub(super) struct Compactor {
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    wanted: bool,
    running: bool,
    closing: bool,
    waiters: usize,
    failure: Option<StoreError>,
}

impl Compactor {
    pub(super) fn wake(&self) {
        lock(&self.state).wanted = true;
        self.changed.notify_all();
    }

    pub(super) fn close(&self) {
        lock(&self.state).closing = true;
        self.changed.notify_all();
    }

    /// Returns once the engine is `ready`, or there is nothing left to merge.
    pub(super) fn wait_until(&self, ready: impl Fn() -> bool) -> Result<(), StoreError> {
        let waits =
            |now: &mut State| now.failure.is_none() && (now.wanted || now.running) && !ready();
        let mut state = lock(&self.state);
        state.waiters += 1;
        let mut state = self.changed.wait_while(state, waits).expect("no holder panics");
        state.waiters -= 1;
        state.failure.clone().map_or(Ok(()), Err)
    }

    fn is_awaited(&self) -> bool {
        let state = lock(&self.state);
        state.closing || state.waiters > 0
    }

    pub(super) fn run_until_closed(&self, engine: &Shared) {
        // Those under way. Each is of newer runs than the one before, and goes first.
        let mut merges = Vec::new();
        loop {
            let idle = |now: &mut State| !now.wanted && !now.closing;
            let state = self.changed.wait_while(lock(&self.state), idle);
            let mut state = state.expect("no holder panics");
            if state.closing || state.failure.is_some() {
                return;
            }
            (state.wanted, state.running) = (false, true);
            drop(state);
            // A panic here would leave saves waiting.
            let result = catch_unwind(AssertUnwindSafe(|| step(engine, &mut merges)))
                .unwrap_or_else(|_| Err(StoreError::Damaged("a compaction panicked".into())));
            let mut state = lock(&self.state);
            state.running = false;
            state.wanted |= result == Ok(true);
            state.failure = result.err();
            self.changed.notify_all();
        }
    }
}

/// Whether there was anything to do.
fn step(engine: &Shared, merges: &mut Vec<Merge>) -> Result<bool, StoreError> {
    let free_from = merges.last().map_or(0, |merge| merge.runs[0] + 1);
    merges.extend(Merge::begin(engine, free_from));
    let Some(mut merge) = merges.pop() else { return Ok(false) };
    if merge.step(engine)? {
        merges.push(merge);
    }
    Ok(true)
}

struct Merge {
    /// Neighbours, newest first. What is merged goes into the last.
    runs: Vec<u64>,
    reach: Reach,
    /// Between steps, it has the first change of the next in hand.
    changes: Merged,
    sweep: Option<Box<dyn Sweep>>,
    /// The keys before this are done.
    from: Slice,
    clearings: u64,
}

impl Merge {
    fn begin(engine: &Shared, free_from: u64) -> Option<Self> {
        let saved = lock(&engine.saved);
        let (runs, reach) = Census::of(&saved, &engine.shelf.tuning).choose(free_from)?;
        let all = &saved.manifest.runs;
        let streams = Vec::from_iter(runs.iter().map(|number| all[number].stream(&all_keys())));
        Some(Self {
            changes: Merged::new(streams.into_iter()),
            sweep: saved.sweeper.as_ref().map(|sweeper| sweeper(reach)),
            from: all_keys().start,
            clearings: saved.clearings,
            runs,
            reach,
        })
    }

    /// Whether there is more to do.
    fn step(&mut self, engine: &Shared) -> Result<bool, StoreError> {
        let haste =
            || Haste::brisk_if(engine.compactor.is_awaited() || engine.census().is_behind());
        let mut scribe = Scribe::new(&engine.shelf, &haste);
        let next = self.copy(STEP_TABLES * engine.shelf.tuning.table_bytes, &mut scribe)?;
        let done = self.from.clone()..next.clone().unwrap_or(all_keys().end);
        let tables = scribe.finish()?;
        let saved = lock(&engine.saved);
        if saved.clearings != self.clearings {
            return Ok(false);
        }
        let mut manifest = saved.manifest.clone();
        let (oldest, newer) = self.runs.split_last().expect("a merge has runs");
        for number in newer {
            manifest.runs.entry(*number).or_default().replace(&done, Vec::new());
        }
        manifest.runs.entry(*oldest).or_default().replace(&done, tables);
        engine.commit(saved, manifest, 0)?;
        self.from = done.end;
        Ok(next.is_some())
    }

    /// Goes through about `bytes`, and gives the key that it stopped before.
    fn copy(
        &mut self,
        mut bytes: usize,
        scribe: &mut Scribe<'_>,
    ) -> Result<Option<Slice>, StoreError> {
        if self.changes.change().is_none() {
            self.changes.advance()?;
        }
        while let Some(change) = self.changes.change() {
            if bytes == 0 && self.changes.is_new_key() {
                return Ok(Some(change.key.into()));
            }
            bytes = bytes.saturating_sub(change.key.len() + change.value.map_or(0, <[u8]>::len));
            let fate = match (change.value, &mut self.sweep) {
                (Some(value), Some(sweep)) => sweep.fate(change.key, change.version, value),
                (None, _) if self.reach == Reach::Oldest => Fate::Vanish,
                _ => Fate::Keep,
            };
            match fate {
                Fate::Keep => scribe.write(change)?,
                Fate::Replace(value) => scribe.write(Change { value: Some(&value), ..change })?,
                Fate::Vanish => {}
            }
            self.changes.advance()?;
        }
        Ok(None)
    }
}
