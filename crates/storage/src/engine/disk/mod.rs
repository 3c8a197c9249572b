//! The LSM tree: memtables over sorted runs of SSTs, with tiered compaction on one thread.
//!
//! Writes go to the active [`memtable`]. A seal freezes it, and a save flushes the frozen memtables
//! to one [`run`] and commits that run, with the store's metadata, to the [`manifest`]. A read
//! searches the memtables and then the runs, newest first. Append-only keys have a run of their
//! own, which each flush extends and which is never compacted.
//!
//! Readers use an immutable [`LsmVersion`]. A point read takes no lock, and normally does not have
//! to free a memtable or delete an SST.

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
use meridian_model::durations;
use meridian_model::{Position, codec};
use picker::CompactionPicker;
use run::SortedRun;
use table::TableFolder;
use table_writer::TableWriter;

use super::{
    CompactionFilterFactory, Engine, EngineTuning, KeyBuf, LookupLimits, RESERVED, Row, Rows,
    Slice, VersionVisitor,
};
use crate::volume::{FileSystem, Volume, WritePriority};
use crate::{Result, ScrubThrottle, lock};

const TABLES_FOLDER: &str = "tables";

/// How long a commit waits for the readers of the old [`LsmVersion`] to finish.
const READER_GRACE_MS: usize = 10;

/// A paced writer may add this much a second at the highest pressure, and pauses this long at most.
const PACED_BYTES_PER_S: f64 = 16e6;
const LONGEST_PAUSE: Duration = Duration::from_millis(250);

pub struct DiskEngine {
    shared: Arc<EngineShared>,
    recovered_metadata: Option<Vec<u8>>,
    /// The metadata of the last seal, until it is saved. Locked while the memtable is frozen.
    sealed: Mutex<Option<Vec<u8>>>,
    /// A flushed memtable, emptied for reuse.
    spare: Mutex<Option<Memtable>>,
    compactor: Option<JoinHandle<()>>,
}

struct EngineShared {
    folder: PathBuf,
    ssts: Arc<TableFolder>,
    /// Locked while the manifest is written.
    saved: Mutex<SavedState>,
    version: ArcSwap<LsmVersion>,
    compactor: Compactor,
}

struct SavedState {
    manifest: EngineManifest,
    make_filter: Option<CompactionFilterFactory>,
    /// Counts calls of `clear`. A compaction that began before one is abandoned.
    clears: u64,
}

/// The memtables and runs at one moment, like RocksDB's `SuperVersion`.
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

    fn search(&self, search: &mut PointLookup<'_>, buffer: &mut Vec<u8>) -> LookupFlow {
        for memtable in self.memtables() {
            if memtable.search(search, buffer)?.is_break() {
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

/// A search for one key's versions.
struct PointLookup<'a> {
    key: &'a [u8],
    hash: FilterHash,
    /// Versions from this one up are too new, or have been visited already.
    below: Position,
    limits: &'a mut LookupLimits,
    visit: VersionVisitor<'a>,
}

/// Whether a search should continue into older data.
type LookupFlow = Result<ControlFlow<()>>;

impl<'a> PointLookup<'a> {
    fn new(
        key: &'a [u8],
        at: Position,
        limits: &'a mut LookupLimits,
        visit: VersionVisitor<'a>,
    ) -> Self {
        Self { key, hash: FilterHash::of(key), below: at.next(), limits, visit }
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

fn all_keys() -> Range<Slice> {
    Slice::default()..Slice::from([RESERVED])
}

/// A snapshot of `memtables`.
fn streams_of<'a, L>(memtables: L, range: &Range<Slice>) -> impl BlockSources + use<L>
where
    L: Iterator<Item = &'a Arc<Memtable>>,
{
    Vec::from_iter(memtables.map(|memtable| memtable.streams(range.clone()))).into_iter().flatten()
}

impl DiskEngine {
    pub fn open(folder: &Path, tuning: &EngineTuning) -> Result<Self> {
        Self::on(Arc::new(FileSystem), folder, tuning)
    }

    /// What [`Engine::recovered_metadata`] would give, without opening the engine.
    pub fn saved_metadata(folder: &Path) -> Result<Option<Vec<u8>>> {
        EngineManifest::read_metadata(&FileSystem, folder)
    }

    fn on(volume: Arc<dyn Volume>, folder: &Path, tuning: &EngineTuning) -> Result<Self> {
        let ssts = Arc::new(TableFolder::new(volume, folder.join(TABLES_FOLDER), *tuning));
        let manifest = EngineManifest::open(folder, &ssts)?;
        let recovered_metadata = manifest.metadata.clone();
        let lsm = LsmVersion { runs: Arc::new(manifest.runs.clone()), ..LsmVersion::default() };
        let shared = Arc::new(EngineShared {
            folder: folder.into(),
            ssts,
            saved: Mutex::new(SavedState { manifest, make_filter: None, clears: 0 }),
            version: ArcSwap::from_pointee(lsm),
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
            self.shared.install_version(|lsm| {
                lsm.active = Arc::clone(&successor);
                lsm.sealed.push(Arc::clone(&active));
            });
        }
    }

    /// Whether writes outrun the flushes. A writer that has overfilled a memtable waits for its
    /// flush, and so leaves the next one empty.
    fn is_behind(&self) -> bool {
        let (lsm, usual) = (self.shared.version(), self.shared.ssts.tuning.save_bytes);
        let sealed: usize = lsm.sealed.iter().map(|memtable| memtable.bytes()).sum();
        lsm.active.bytes() >= usual / 2 || sealed >= usual / 2 * 3
    }

    /// Flushes the oldest `memtables` frozen memtables to a run. `None` keeps the saved metadata.
    fn flush(&self, memtables: usize, metadata: Option<Vec<u8>>) -> Result<()> {
        let EngineShared { ssts, saved, compactor, .. } = &*self.shared;
        let mut sealed = self.shared.version().sealed[..memtables].to_vec();
        // A flush without metadata is holding up a bulk load.
        let priority = || WritePriority::normal_if(metadata.is_none() || self.is_behind());
        let mut writer = TableWriter::new(ssts, &priority);
        let mut changes = MergeIterator::new(streams_of(sealed.iter().rev(), &all_keys()));
        while let Some(change) = changes.advance()? {
            writer.write(change)?;
        }
        drop(changes);
        let (tables, saved) = (writer.finish()?, lock(saved));
        let mut manifest = saved.manifest.clone();
        manifest.metadata = metadata.or(manifest.metadata);
        manifest.add(ssts, tables, None);
        self.shared.commit(saved, manifest, memtables)?;
        compactor.wake();
        // An oversized memtable is not reused, since it would keep its memory for ever.
        let is_usual = |memtable: &Memtable| memtable.bytes() < ssts.tuning.save_bytes / 2 * 3;
        if let Some(memtable) = sealed.pop().and_then(Arc::into_inner).filter(is_usual) {
            *lock(&self.spare) = Some(memtable.recycled());
        }
        Ok(())
    }

    /// The newest run's number, if `row` sorts after everything in that run.
    fn run_before(&self, row: &Row) -> Result<Option<u64>> {
        let (runs, tuning) = (Arc::clone(&self.shared.version().runs), &self.shared.ssts.tuning);
        let newest = runs.iter().rfind(|(_, run)| !run.is_append_only(tuning));
        let Some((number, run)) = newest else { return Ok(None) };
        let is_last_key = run.last_key() <= Some(&*row.key);
        let mut stop = |_, _: &[u8]| Ok(ControlFlow::Break(()));
        let mut limits = LookupLimits::NONE;
        let mut search = PointLookup::new(&row.key, row.version, &mut limits, &mut stop);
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
    ) -> Result<()> {
        let mut search = PointLookup::new(key, at, limits, visit);
        codec::with_scratch(|buffer| self.shared.version().search(&mut search, buffer)).map(drop)
    }

    fn range(&self, start: &[u8], end: &[u8]) -> Rows {
        if start >= end {
            return Box::new(std::iter::empty());
        }
        let (lsm, range) = (Arc::clone(&self.shared.version()), start.into()..end.into());
        let runs = Vec::from_iter(lsm.runs.values().rev().map(|run| run.stream(&range)));
        MergeIterator::new(streams_of(lsm.memtables(), &range).chain(runs)).rows(range.end.clone())
    }

    fn approximate_rows(&self) -> u64 {
        let lsm = Arc::clone(&self.shared.version());
        let saved = lsm.runs.values().flat_map(|run| &run.0).map(|slice| slice.table.footer.rows);
        lsm.memtables().map(|memtable| memtable.rows()).chain(saved).sum()
    }

    fn last_saved_key(&self) -> Option<Slice> {
        let lsm = self.shared.version();
        lsm.runs.values().filter_map(SortedRun::last_key).max().map(Slice::from)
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

    fn pace(&self, bytes: usize) {
        let seconds = self.shared.picker().pressure() * bytes as f64 / PACED_BYTES_PER_S;
        thread::sleep(durations::seconds(seconds).min(LONGEST_PAUSE));
    }

    fn seal(&self, metadata: &[u8]) {
        let mut sealed = lock(&self.sealed);
        *sealed = Some(metadata.to_vec());
        self.freeze_memtable();
    }

    fn save(&self) -> Result<()> {
        self.shared.compactor.wait_until(|| self.shared.picker().has_room())?;
        let mut sealed = lock(&self.sealed);
        let Some(metadata) = sealed.take() else { return Ok(()) };
        let memtables = self.shared.version().sealed.len();
        drop(sealed);
        self.flush(memtables, Some(metadata))
    }

    fn recovered_metadata(&self) -> Option<Vec<u8>> {
        self.recovered_metadata.clone()
    }

    fn clear(&self, metadata: &[u8]) -> Result<()> {
        *lock(&self.sealed) = None;
        self.freeze_memtable();
        let memtables = self.shared.version().sealed.len();
        let mut saved = lock(&self.shared.saved);
        (saved.make_filter, saved.clears) = (None, saved.clears + 1);
        let manifest = EngineManifest { metadata: Some(metadata.to_vec()), runs: Runs::new() };
        self.shared.commit(saved, manifest, memtables)
    }

    fn load(&self, rows: &mut dyn Iterator<Item = Row>) -> Result<()> {
        let EngineShared { ssts, saved, compactor, .. } = &*self.shared;
        self.freeze_memtable();
        let memtables = self.shared.version().sealed.len();
        if memtables > 0 {
            *lock(&self.sealed) = None;
            self.flush(memtables, None)?;
        }
        // A run must not grow while it is being compacted.
        compactor.wait_until(|| false)?;
        let mut rows = rows.peekable();
        let Some(first) = rows.peek() else { return Ok(()) };
        let (run, mut writer) =
            (self.run_before(first)?, TableWriter::new(ssts, &|| WritePriority::High));
        for Row { key, version, value } in rows {
            writer.write(RowChange { key: &key, version, value: Some(&value) })?;
        }
        let (tables, saved) = (writer.finish()?, lock(saved));
        let mut manifest = saved.manifest.clone();
        manifest.add(ssts, tables, run);
        self.shared.commit(saved, manifest, 0)?;
        compactor.wake();
        Ok(())
    }

    fn discard(&self, start: &[u8], end: &[u8]) -> Result<()> {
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

    fn set_compaction_filter(&self, make_filter: CompactionFilterFactory) {
        lock(&self.shared.saved).make_filter = Some(make_filter);
    }

    fn scrub(&self, throttle: ScrubThrottle<'_>) -> Result<()> {
        // Holding an SST keeps its file, so only one is held at a time. SSTs written since the
        // start are left for the next scrub.
        let tables: Vec<_> =
            lock(&self.shared.saved).manifest.tables().map(Arc::downgrade).collect();
        for table in tables.iter().filter_map(std::sync::Weak::upgrade) {
            if !table.scrub(throttle)? {
                break;
            }
        }
        Ok(())
    }
}

impl Drop for DiskEngine {
    /// Waits for the current compaction step, so that the folder can be opened again.
    fn drop(&mut self) {
        self.shared.compactor.close();
        self.compactor.take().map(JoinHandle::join);
        self.shared.ssts.is_closed.store(true, SeqCst);
    }
}

impl EngineShared {
    fn version(&self) -> Guard<Arc<LsmVersion>> {
        self.version.load()
    }

    fn picker(&self) -> CompactionPicker {
        CompactionPicker::of(&lock(&self.saved), &self.ssts.tuning)
    }

    /// Returns the old version. `change` is retried if another thread installs a version first.
    fn install_version(&self, change: impl Fn(&mut LsmVersion)) -> Arc<LsmVersion> {
        self.version.rcu(|lsm| {
            let mut next = LsmVersion::clone(lsm);
            change(&mut next);
            next
        })
    }

    /// Makes `manifest` durable, and publishes it in place of the oldest `memtables` frozen
    /// memtables.
    fn commit(
        &self,
        mut saved: MutexGuard<'_, SavedState>,
        manifest: EngineManifest,
        memtables: usize,
    ) -> Result<()> {
        saved.manifest.replace(&*self.ssts.volume, &self.folder, manifest)?;
        let runs = Arc::new(saved.manifest.runs.clone());
        let old = self.install_version(|lsm| {
            lsm.runs = Arc::clone(&runs);
            lsm.sealed.drain(..memtables);
        });
        drop(saved);
        // The last holder frees memtables and deletes files, which is too slow for a get to do.
        for _ in (0..READER_GRACE_MS).take_while(|_| Arc::strong_count(&old) > 1) {
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}
