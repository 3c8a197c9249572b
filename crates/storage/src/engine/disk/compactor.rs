//! The background thread that compacts the sorted runs chosen by the [`picker`](super::picker).
//!
//! A compaction goes through the keys in steps. Each step commits a manifest, and frees the SSTs
//! that it has passed. So a compaction needs little spare disk, a crash wastes at most one step,
//! and newer runs can be compacted between the steps of a long compaction.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::{Condvar, Mutex};

use super::block::RowChange;
use super::merge_iterator::MergeIterator;
use super::picker::CompactionPicker;
use super::table_writer::TableWriter;
use super::{EngineShared, all_keys, lock};
use crate::engine::{CompactionFilter, CompactionScope, FilterDecision, Slice};
use crate::volume::WritePriority;
use crate::{Result, StoreError};

/// One step reads about this many SSTs.
const STEP_TABLES: usize = 4;

/// The state shared by the compaction thread and the engine.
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

    /// Returns once `ready` is true, or there is nothing left to compact.
    pub(super) fn wait_until(&self, ready: impl Fn() -> bool) -> Result<()> {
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
        // A stack of compactions in progress. The top one has the newest runs, and goes first.
        let mut compactions = Vec::new();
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
            let result = catch_unwind(AssertUnwindSafe(|| step(engine, &mut compactions)))
                .unwrap_or_else(|_| Err(StoreError::Damaged("a compaction panicked".into())));
            let mut state = lock(&self.state);
            state.running = false;
            state.wanted |= result == Ok(true);
            state.failure = result.err();
            self.changed.notify_all();
        }
    }
}

/// Returns false if there was nothing to do.
fn step(engine: &EngineShared, compactions: &mut Vec<Compaction>) -> Result<bool> {
    let free_from = compactions.last().map_or(0, |compaction| compaction.runs[0] + 1);
    compactions.extend(Compaction::begin(engine, free_from));
    let Some(mut compaction) = compactions.pop() else { return Ok(false) };
    if compaction.step(engine)? {
        compactions.push(compaction);
    }
    Ok(true)
}

struct Compaction {
    /// Adjacent runs, newest first. The output goes into the last.
    runs: Vec<u64>,
    scope: CompactionScope,
    /// Between steps, this is positioned at the first row of the next step.
    changes: MergeIterator,
    filter: Option<Box<dyn CompactionFilter>>,
    /// The keys before this are done.
    from: Slice,
    clears: u64,
}

impl Compaction {
    fn begin(engine: &EngineShared, free_from: u64) -> Option<Self> {
        let saved = lock(&engine.saved);
        let (runs, scope) = CompactionPicker::of(&saved, &engine.ssts.tuning).choose(free_from)?;
        let all = &saved.manifest.runs;
        let streams = Vec::from_iter(runs.iter().map(|number| all[number].stream(&all_keys())));
        Some(Self {
            changes: MergeIterator::new(streams.into_iter()),
            filter: saved.make_filter.as_ref().map(|make| make(scope)),
            from: all_keys().start,
            clears: saved.clears,
            runs,
            scope,
        })
    }

    /// Returns whether there is more to do.
    fn step(&mut self, engine: &EngineShared) -> Result<bool> {
        let priority = || {
            WritePriority::normal_if(engine.compactor.is_awaited() || engine.picker().is_behind())
        };
        let mut writer = TableWriter::new(&engine.ssts, &priority);
        let next = self.copy(STEP_TABLES * engine.ssts.tuning.table_bytes, &mut writer)?;
        let done = self.from.clone()..next.clone().unwrap_or(all_keys().end);
        let tables = writer.finish()?;
        let saved = lock(&engine.saved);
        if saved.clears != self.clears {
            return Ok(false);
        }
        let mut manifest = saved.manifest.clone();
        let (oldest, newer) = self.runs.split_last().expect("a compaction has runs");
        for number in newer {
            manifest.runs.entry(*number).or_default().replace(&done, Vec::new());
        }
        manifest.runs.entry(*oldest).or_default().replace(&done, tables);
        engine.commit(saved, manifest, 0)?;
        self.from = done.end;
        Ok(next.is_some())
    }

    /// Copies about `bytes` of rows, and returns the first key that was not copied.
    fn copy(&mut self, mut bytes: usize, writer: &mut TableWriter<'_>) -> Result<Option<Slice>> {
        if self.changes.change().is_none() {
            self.changes.advance()?;
        }
        while let Some(change) = self.changes.change() {
            if bytes == 0 && self.changes.is_new_key() {
                return Ok(Some(change.key.into()));
            }
            bytes = bytes.saturating_sub(change.key.len() + change.value.map_or(0, <[u8]>::len));
            let decision = match (change.value, &mut self.filter) {
                (Some(value), Some(filter)) => filter.decide(change.key, change.version, value),
                (None, _) if self.scope == CompactionScope::Oldest => FilterDecision::Remove,
                _ => FilterDecision::Keep,
            };
            match decision {
                FilterDecision::Keep => writer.write(change)?,
                FilterDecision::Replace(value) => {
                    writer.write(RowChange { value: Some(&value), ..change })?
                }
                FilterDecision::Remove => {}
            }
            self.changes.advance()?;
        }
        Ok(None)
    }
}
