//! The engine on a real disk: memtables in memory over sorted runs, and one thread that merges
//! those.
//!
//! Writes go to the newest [`memtable`]. A seal starts another, and a save writes the sealed ones
//! out as one [`run`] and names it, with the note, in the [`manifest`]. A read asks the memtables
//! and then the runs, newest first, and stops as soon as it has enough. Rising keys lie in a run of
//! their own, which each save extends and no merge touches.
//!
//! Readers use a [`LsmVersion`], which is replaced and never changed. A point read takes no lock,
//! and is not left to free a memtable or delete a table.

#![allow(clippy::disallowed_methods, reason = "it waits for its readers")]

mod arena;
mod block;
mod compactor;
pub(crate) mod footer;
pub(crate) mod manifest;
mod memtable;
mod merge_iterator;
mod picker;
mod run;
mod table;
mod table_writer;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use arc_swap::{ArcSwap, Guard};
use block::RowChange;
use compactor::Compactor;
use footer::FilterHash;
use manifest::{EngineManifest, Runs};
use memtable::Memtable;
use merge_iterator::{BlockSources, MergeIterator};
use meridian_model::Position;
use picker::CompactionPicker;
use run::SortedRun;
use table::TableFolder;
use table_writer::TableWriter;

use super::{
    CompactionFilterFactory, Engine, EngineTuning, KeyBuf, LookupLimits, RESERVED, Row, Rows,
    Slice, VersionVisitor,
};
use crate::volume::{FileSystem, Volume, WritePriority};
use crate::{ScrubThrottle, StoreError};

const TABLES_FOLDER: &str = "tables";

/// How many milliseconds an old shape's readers are given to finish.
const RETIRING_MS: usize = 10;

/// The most that a thread keeps from one lookup to the next.
const KEPT_BUFFER_BYTES: usize = 16 << 10;

pub struct DiskEngine {
    shared: Arc<EngineShared>,
    recovered_metadata: Option<Vec<u8>>,
    /// The note of the last seal, until it is saved. It is held while memtables are set aside.
    sealed: Mutex<Option<Vec<u8>>>,
    /// The next memtable to be written to, in the memory of one that has been saved.
    spare: Mutex<Option<Memtable>>,
    compactor: Option<JoinHandle<()>>,
}

struct EngineShared {
    folder: PathBuf,
    table_folder: Arc<TableFolder>,
    /// Held while the manifest is written.
    saved: Mutex<SavedState>,
    version: ArcSwap<LsmVersion>,
    compactor: Compactor,
}

struct SavedState {
    manifest: EngineManifest,
    sweeper: Option<CompactionFilterFactory>,
    /// A merge that a clearing has overtaken is given up.
    clearings: u64,
}

/// Where the rows are, at one moment.
#[derive(Clone, Default)]
struct LsmVersion {
    active: Arc<Memtable>,
    /// Oldest first.
    sealed: Vec<Arc<Memtable>>,
    runs: Arc<Runs>,
}

impl LsmVersion {
    /// Newest first.
    fn memtables(&self) -> impl Iterator<Item = &Arc<Memtable>> {
        std::iter::once(&self.active).chain(self.sealed.iter().rev())
    }

    fn search(
        &self,
        search: &mut PointLookup<'_>,
        steps: &mut usize,
        buffer: &mut Vec<u8>,
    ) -> LookupFlow {
        for memtable in self.memtables() {
            if memtable.search(search, steps, buffer)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        for run in self.runs.values().rev() {
            if run.search(search, buffer)?.is_break() {
                return Ok(ControlFlow::Break(()));
            }
        }
        Ok(ControlFlow::Continue(()))
    }
}

/// One key's versions, on their way to a visitor.
struct PointLookup<'a> {
    key: &'a [u8],
    hash: FilterHash,
    /// Versions from this one up are too new, or were given already.
    below: Position,
    may_wait: bool,
    visit: VersionVisitor<'a>,
}

/// Whether a search is to go on.
type LookupFlow = Result<ControlFlow<()>, StoreError>;

impl<'a> PointLookup<'a> {
    fn new(key: &'a [u8], at: Position, visit: VersionVisitor<'a>) -> Self {
        Self { key, hash: FilterHash::of(key), below: at.next(), may_wait: true, visit }
    }

    fn offer(&mut self, version: Position, value: Option<&[u8]>) -> LookupFlow {
        if version >= self.below {
            return Ok(ControlFlow::Continue(()));
        }
        self.below = version;
        match value.map(|value| (self.visit)(version, value)).transpose()? {
            Some(ControlFlow::Continue(())) | None if version > Position::ZERO => {
                Ok(ControlFlow::Continue(()))
            }
            _ => Ok(ControlFlow::Break(())),
        }
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

fn all_keys() -> Range<Slice> {
    Slice::default()..Slice::from([RESERVED])
}

/// What `memtables` hold now.
fn streams_of<'a, L>(memtables: L, start: &Slice) -> impl BlockSources + use<L>
where
    L: Iterator<Item = &'a Arc<Memtable>>,
{
    Vec::from_iter(memtables.map(|memtable| memtable.streams(start.clone()))).into_iter().flatten()
}

impl DiskEngine {
    pub fn open(folder: &Path, tuning: &EngineTuning) -> Result<Self, StoreError> {
        Self::on(Arc::new(FileSystem), folder, tuning)
    }

    fn on(
        volume: Arc<dyn Volume>,
        folder: &Path,
        tuning: &EngineTuning,
    ) -> Result<Self, StoreError> {
        let table_folder = Arc::new(TableFolder::new(volume, folder.join(TABLES_FOLDER), *tuning));
        let manifest = EngineManifest::open(folder, &table_folder)?;
        let recovered_metadata = manifest.metadata.clone();
        let shape = LsmVersion { runs: Arc::new(manifest.runs.clone()), ..LsmVersion::default() };
        let shared = Arc::new(EngineShared {
            folder: folder.into(),
            table_folder,
            saved: Mutex::new(SavedState { manifest, sweeper: None, clearings: 0 }),
            version: ArcSwap::from_pointee(shape),
            compactor: Compactor::default(),
        });
        let compactor = thread::Builder::new().name("compactor".into()).spawn({
            let shared = Arc::clone(&shared);
            move || shared.compactor.run_until_closed(&shared)
        })?;
        let (sealed, spare) = Default::default();
        Ok(Self { shared, recovered_metadata, sealed, spare, compactor: Some(compactor) })
    }

    fn freeze_memtable(&self) {
        let active = Arc::clone(&self.shared.version().active);
        if active.bytes() > 0 {
            let successor = Arc::new(lock(&self.spare).take().unwrap_or_default());
            self.shared.install_version(|shape| {
                shape.active = Arc::clone(&successor);
                shape.sealed.push(Arc::clone(&active));
            });
        }
    }

    /// Makes a run of the oldest `memtables` sealed memtables. With no `note`, the last one stands.
    fn flush(&self, memtables: usize, note: Option<Vec<u8>>) -> Result<(), StoreError> {
        let EngineShared { table_folder, saved, compactor, .. } = &*self.shared;
        let mut sealed = self.shared.version().sealed[..memtables].to_vec();
        // A load waits for a save that has no note.
        let is_behind =
            || note.is_none() || self.unsealed_bytes() >= table_folder.tuning.save_bytes / 2;
        let write_priority = || WritePriority::normal_if(is_behind());
        let mut table_writer = TableWriter::new(table_folder, &write_priority);
        let mut changes = MergeIterator::new(streams_of(sealed.iter().rev(), &Slice::default()));
        while let Some(change) = changes.advance()? {
            table_writer.write(change)?;
        }
        drop(changes);
        let (tables, saved) = (table_writer.finish()?, lock(saved));
        let mut manifest = saved.manifest.clone();
        manifest.metadata = note.or(manifest.metadata);
        manifest.add(table_folder, tables, None);
        self.shared.commit(saved, manifest, memtables)?;
        compactor.wake();
        // One that grew while saves were behind would keep its memory for good.
        let is_usual =
            |memtable: &Memtable| memtable.bytes() < table_folder.tuning.save_bytes / 2 * 3;
        if let Some(memtable) = sealed.pop().and_then(Arc::into_inner).filter(is_usual) {
            *lock(&self.spare) = Some(memtable.recycled());
        }
        Ok(())
    }

    /// The newest run's number, if `row` comes after all that it holds.
    fn run_before(&self, row: &Row) -> Result<Option<u64>, StoreError> {
        let (runs, tuning) =
            (Arc::clone(&self.shared.version().runs), &self.shared.table_folder.tuning);
        let newest = runs.iter().rfind(|(_, run)| !run.is_rising(tuning));
        let Some((number, run)) = newest else { return Ok(None) };
        let is_last_key = run.last_key() <= Some(&*row.key);
        let mut stop = |_, _: &[u8]| Ok(ControlFlow::Break(()));
        let mut search = PointLookup::new(&row.key, row.version, &mut stop);
        Ok((is_last_key && run.search(&mut search, &mut Vec::new())?.is_continue())
            .then_some(*number))
    }
}

impl Engine for DiskEngine {
    fn versions_within(
        &self,
        key: &[u8],
        at: Position,
        limits: &mut LookupLimits,
        visit: VersionVisitor<'_>,
    ) -> Result<(), StoreError> {
        let (shape, mut search) = (self.shared.version(), PointLookup::new(key, at, visit));
        search.may_wait = limits.may_wait;
        // Memory that is used again and again stays in the processor's cache.
        thread_local!(static BUFFER: RefCell<Vec<u8>> = RefCell::default());
        BUFFER.with_borrow_mut(|buffer| {
            let flow = shape.search(&mut search, &mut limits.steps, buffer);
            if buffer.capacity() > KEPT_BUFFER_BYTES {
                *buffer = Vec::new();
            }
            flow.map(drop)
        })
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Rows {
        if start >= end {
            return Box::new(std::iter::empty());
        }
        let (shape, range) = (Arc::clone(&self.shared.version()), start.into()..end.into());
        let runs = Vec::from_iter(shape.runs.values().rev().map(|run| run.stream(&range)));
        MergeIterator::new(streams_of(shape.memtables(), &range.start).chain(runs))
            .rows(range.end.clone())
    }

    fn approximate_rows(&self) -> u64 {
        let shape = Arc::clone(&self.shared.version());
        let saved = shape.runs.values().flat_map(|run| &run.0).map(|piece| piece.table.footer.rows);
        shape.memtables().map(|memtable| memtable.rows()).chain(saved).sum()
    }

    fn last_saved_key(&self) -> Option<Slice> {
        let shape = self.shared.version();
        shape.runs.values().filter_map(SortedRun::last_key).max().map(Slice::from)
    }

    fn prefetch(&self, keys: &mut dyn Iterator<Item = KeyBuf>) {
        self.shared.version().active.prefetch(keys);
    }

    fn put_version(&self, key: &[u8], version: Position, value: &[u8]) {
        self.shared.version().active.write(RowChange { key, version, value: Some(value) });
    }

    fn delete(&self, key: &[u8]) {
        self.shared.version().active.write(RowChange { key, version: Position::ZERO, value: None });
    }

    fn unsealed_bytes(&self) -> usize {
        self.shared.version().active.bytes()
    }

    fn seal(&self, note: &[u8]) {
        let mut sealed = lock(&self.sealed);
        *sealed = Some(note.to_vec());
        self.freeze_memtable();
    }

    fn save(&self) -> Result<(), StoreError> {
        self.shared.compactor.wait_until(|| self.shared.picker().has_room())?;
        let mut sealed = lock(&self.sealed);
        let Some(note) = sealed.take() else { return Ok(()) };
        let memtables = self.shared.version().sealed.len();
        drop(sealed);
        self.flush(memtables, Some(note))
    }

    fn recovered_metadata(&self) -> Option<Vec<u8>> {
        self.recovered_metadata.clone()
    }

    fn clear(&self, note: &[u8]) -> Result<(), StoreError> {
        *lock(&self.sealed) = None;
        self.freeze_memtable();
        let memtables = self.shared.version().sealed.len();
        let mut saved = lock(&self.shared.saved);
        (saved.sweeper, saved.clearings) = (None, saved.clearings + 1);
        let manifest = EngineManifest { metadata: Some(note.to_vec()), runs: Runs::new() };
        self.shared.commit(saved, manifest, memtables)
    }

    fn load(&self, rows: &mut dyn Iterator<Item = Row>) -> Result<(), StoreError> {
        let EngineShared { table_folder, saved, compactor, .. } = &*self.shared;
        self.freeze_memtable();
        let memtables = self.shared.version().sealed.len();
        if memtables > 0 {
            *lock(&self.sealed) = None;
            self.flush(memtables, None)?;
        }
        // A run must not grow while it is being merged.
        compactor.wait_until(|| false)?;
        let mut rows = rows.peekable();
        let Some(first) = rows.peek() else { return Ok(()) };
        let (run, mut table_writer) =
            (self.run_before(first)?, TableWriter::new(table_folder, &|| WritePriority::High));
        for Row { key, version, value } in rows {
            table_writer.write(RowChange { key: &key, version, value: Some(&value) })?;
        }
        let (tables, saved) = (table_writer.finish()?, lock(saved));
        let mut manifest = saved.manifest.clone();
        manifest.add(table_folder, tables, run);
        self.shared.commit(saved, manifest, 0)?;
        compactor.wake();
        Ok(())
    }

    fn discard(&self, start: &[u8], end: &[u8]) -> Result<(), StoreError> {
        let saved = lock(&self.shared.saved);
        let is_due = |run: &SortedRun| run.first_key() >= Some(start) && run.has_table_before(end);
        if !saved.manifest.runs.values().any(is_due) {
            return Ok(());
        }
        let mut manifest = saved.manifest.clone();
        let due = manifest.runs.values_mut().filter(|run| is_due(run));
        due.for_each(|run| run.drop_tables_before(end));
        self.shared.commit(saved, manifest, 0)
    }

    fn set_compaction_filter(&self, sweeper: CompactionFilterFactory) {
        lock(&self.shared.saved).sweeper = Some(sweeper);
    }

    fn scrub(&self, pace: ScrubThrottle<'_>) -> Result<(), StoreError> {
        // Holding a table keeps its file, so only one is held at a time. Those written since the
        // start are left for the next scrub.
        let tables: Vec<_> =
            lock(&self.shared.saved).manifest.tables().map(Arc::downgrade).collect();
        for table in tables.iter().filter_map(std::sync::Weak::upgrade) {
            if !table.scrub(pace)? {
                break;
            }
        }
        Ok(())
    }
}

impl Drop for DiskEngine {
    /// Waits for the step of a merge in hand, so that the folder can be opened again.
    fn drop(&mut self) {
        self.shared.compactor.close();
        self.compactor.take().map(JoinHandle::join);
        self.shared.table_folder.is_closed.store(true, SeqCst);
    }
}

impl EngineShared {
    fn version(&self) -> Guard<Arc<LsmVersion>> {
        self.version.load()
    }

    fn picker(&self) -> CompactionPicker {
        CompactionPicker::of(&lock(&self.saved), &self.table_folder.tuning)
    }

    /// Returns the old shape. If another change gets in first, this one is made again.
    fn install_version(&self, change: impl Fn(&mut LsmVersion)) -> Arc<LsmVersion> {
        self.version.rcu(|shape| {
            let mut next = LsmVersion::clone(shape);
            change(&mut next);
            next
        })
    }

    /// Makes `manifest` durable, and shows it to readers in place of the oldest `memtables`
    /// memtables.
    fn commit(
        &self,
        mut saved: MutexGuard<'_, SavedState>,
        manifest: EngineManifest,
        memtables: usize,
    ) -> Result<(), StoreError> {
        saved.manifest.replace(&*self.table_folder.volume, &self.folder, manifest)?;
        let runs = Arc::new(saved.manifest.runs.clone());
        let old = self.install_version(|shape| {
            shape.runs = Arc::clone(&runs);
            shape.sealed.drain(..memtables);
        });
        drop(saved);
        // Its last holder frees memtables and deletes files, which is too slow for a get to do.
        for _ in (0..RETIRING_MS).take_while(|_| Arc::strong_count(&old) > 1) {
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}
