//! Merges runs, so that there are few of them and old versions go.
//!
//! Which runs to merge is for the [`picker`](super::picker) to say.
//!
//! A merge goes through the keys in steps. Each step is committed, and frees the tables that it
//! has passed. So a merge needs little spare disk, a crash wastes one step, and newer runs can be
//! merged between the steps of a long one.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Condvar, Mutex};

use super::block::RowChange;
use super::merge_iterator::MergeIterator;
use super::picker::CompactionPicker;
use super::table_writer::TableWriter;
use super::{EngineShared, all_keys, lock};
use crate::StoreError;
use crate::engine::{CompactionFilter, CompactionScope, FilterDecision, Slice};
use crate::volume::WritePriority;

/// A step reads about this many tables' worth.
const STEP_TABLES: usize = 4;

/// What the compactor's thread and the engine tell each other.
#[derive(Default)]
pub(super) struct Compactor {
    state: Mutex<CompactorState>,
    changed: Condvar,
}

#[derive(Default)]
struct CompactorState {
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
        let waits = |now: &mut CompactorState| {
            now.failure.is_none() && (now.wanted || now.running) && !ready()
        };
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

    pub(super) fn run_until_closed(&self, engine: &EngineShared) {
        // Those under way. Each is of newer runs than the one before, and goes first.
        let mut merges = Vec::new();
        loop {
            let idle = |now: &mut CompactorState| !now.wanted && !now.closing;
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
fn step(engine: &EngineShared, merges: &mut Vec<Compaction>) -> Result<bool, StoreError> {
    let free_from = merges.last().map_or(0, |merge| merge.runs[0] + 1);
    merges.extend(Compaction::begin(engine, free_from));
    let Some(mut merge) = merges.pop() else { return Ok(false) };
    if merge.step(engine)? {
        merges.push(merge);
    }
    Ok(true)
}

struct Compaction {
    /// Neighbours, newest first. What is merged goes into the last.
    runs: Vec<u64>,
    reach: CompactionScope,
    /// Between steps, it has the first change of the next in hand.
    changes: MergeIterator,
    sweep: Option<Box<dyn CompactionFilter>>,
    /// The keys before this are done.
    from: Slice,
    clearings: u64,
}

impl Compaction {
    fn begin(engine: &EngineShared, free_from: u64) -> Option<Self> {
        let saved = lock(&engine.saved);
        let (runs, reach) =
            CompactionPicker::of(&saved, &engine.table_folder.tuning).choose(free_from)?;
        let all = &saved.manifest.runs;
        let streams = Vec::from_iter(runs.iter().map(|number| all[number].stream(&all_keys())));
        Some(Self {
            changes: MergeIterator::new(streams.into_iter()),
            sweep: saved.sweeper.as_ref().map(|sweeper| sweeper(reach)),
            from: all_keys().start,
            clearings: saved.clearings,
            runs,
            reach,
        })
    }

    /// Whether there is more to do.
    fn step(&mut self, engine: &EngineShared) -> Result<bool, StoreError> {
        let write_priority = || {
            WritePriority::normal_if(engine.compactor.is_awaited() || engine.picker().is_behind())
        };
        let mut table_writer = TableWriter::new(&engine.table_folder, &write_priority);
        let next =
            self.copy(STEP_TABLES * engine.table_folder.tuning.table_bytes, &mut table_writer)?;
        let done = self.from.clone()..next.clone().unwrap_or(all_keys().end);
        let tables = table_writer.finish()?;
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
        table_writer: &mut TableWriter<'_>,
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
                (Some(value), Some(sweep)) => sweep.decide(change.key, change.version, value),
                (None, _) if self.reach == CompactionScope::Oldest => FilterDecision::Remove,
                _ => FilterDecision::Keep,
            };
            match fate {
                FilterDecision::Keep => table_writer.write(change)?,
                FilterDecision::Replace(value) => {
                    table_writer.write(RowChange { value: Some(&value), ..change })?
                }
                FilterDecision::Remove => {}
            }
            self.changes.advance()?;
        }
        Ok(None)
    }
}
