//! The engine on a real disk: layers in memory over sorted runs, and one thread that merges those.
//!
//! Writes go to the newest [`layer`]. A seal starts another, and a save writes the sealed ones out
//! as one [`run`] and names it, with the note, in the [`manifest`]. A read asks the layers and then
//! the runs, newest first, and stops as soon as it has enough. Rising keys lie in a run of their own,
//! which each save extends and no merge touches.
//!
//! Readers use a [`Shape`], which is replaced and never changed. A point read takes no lock, and is
//! not left to free a layer or delete a table.

#![allow(clippy::disallowed_methods, reason = "it waits for its readers")]

mod arena;
mod block;
mod census;
mod compactor;
mod layer;
pub(crate) mod manifest;
mod merged;
mod run;
mod scribe;
pub(crate) mod summary;
mod table;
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
use block::Change;
use census::Census;
use compactor::Compactor;
use layer::Layer;
use manifest::{Manifest, Runs};
use merged::{Merged, Streams};
use meridian_model::Position;
use run::Run;
use scribe::Scribe;
use summary::Print;
use table::Shelf;

use super::{Engine, EngineTuning, KeyBuf, Limits, RESERVED, Row, Rows, Slice, Sweeper, Visit};
use crate::volume::{FileSystem, Haste, Volume};
use crate::{Pace, StoreError};

const TABLES_FOLDER: &str = "tables";

/// How many milliseconds an old shape's readers are given to finish.
const RETIRING_MS: usize = 10;

/// The most that a thread keeps from one lookup to the next.
const KEPT_BUFFER_BYTES: usize = 16 << 10;

pub struct DiskEngine {
    shared: Arc<Shared>,
    recovered_note: Option<Vec<u8>>,
    /// The note of the last seal, until it is saved. It is held while layers are set aside.
    sealed: Mutex<Option<Vec<u8>>>,
    /// The next layer to be written to, in the memory of one that has been saved.
    spare: Mutex<Option<Layer>>,
    compactor: Option<JoinHandle<()>>,
}

struct Shared {
    folder: PathBuf,
    shelf: Arc<Shelf>,
    /// Held while the manifest is written.
    saved: Mutex<Saved>,
    shape: ArcSwap<Shape>,
    compactor: Compactor,
}

struct Saved {
    manifest: Manifest,
    sweeper: Option<Sweeper>,
    /// A merge that a clearing has overtaken is given up.
    clearings: u64,
}

/// Where the rows are, at one moment.
#[derive(Clone, Default)]
struct Shape {
    active: Arc<Layer>,
    /// Oldest first.
    sealed: Vec<Arc<Layer>>,
    runs: Arc<Runs>,
}

impl Shape {
    /// Newest first.
    fn layers(&self) -> impl Iterator<Item = &Arc<Layer>> {
        std::iter::once(&self.active).chain(self.sealed.iter().rev())
    }

    fn search(&self, search: &mut Search<'_>, steps: &mut usize, buffer: &mut Vec<u8>) -> Flow {
        for layer in self.layers() {
            if layer.search(search, steps, buffer)?.is_break() {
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
struct Search<'a> {
    key: &'a [u8],
    print: Print,
    /// Versions from this one up are too new, or were given already.
    below: Position,
    may_wait: bool,
    visit: Visit<'a>,
}

/// Whether a search is to go on.
type Flow = Result<ControlFlow<()>, StoreError>;

impl<'a> Search<'a> {
    fn new(key: &'a [u8], at: Position, visit: Visit<'a>) -> Self {
        Self { key, print: Print::of(key), below: at.next(), may_wait: true, visit }
    }

    fn offer(&mut self, version: Position, value: Option<&[u8]>) -> Flow {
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

/// What `layers` hold now.
fn streams_of<'a, L>(layers: L, start: &Slice) -> impl Streams + use<L>
where
    L: Iterator<Item = &'a Arc<Layer>>,
{
    Vec::from_iter(layers.map(|layer| layer.streams(start.clone()))).into_iter().flatten()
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
        let shelf = Arc::new(Shelf::new(volume, folder.join(TABLES_FOLDER), *tuning));
        let manifest = Manifest::open(folder, &shelf)?;
        let recovered_note = manifest.note.clone();
        let shape = Shape { runs: Arc::new(manifest.runs.clone()), ..Shape::default() };
        let shared = Arc::new(Shared {
            folder: folder.into(),
            shelf,
            saved: Mutex::new(Saved { manifest, sweeper: None, clearings: 0 }),
            shape: ArcSwap::from_pointee(shape),
            compactor: Compactor::default(),
        });
        let compactor = thread::Builder::new().name("compactor".into()).spawn({
            let shared = Arc::clone(&shared);
            move || shared.compactor.run_until_closed(&shared)
        })?;
        let (sealed, spare) = Default::default();
        Ok(Self { shared, recovered_note, sealed, spare, compactor: Some(compactor) })
    }

    fn set_active_aside(&self) {
        let active = Arc::clone(&self.shared.shape().active);
        if active.bytes() > 0 {
            let successor = Arc::new(lock(&self.spare).take().unwrap_or_default());
            self.shared.reshape(|shape| {
                shape.active = Arc::clone(&successor);
                shape.sealed.push(Arc::clone(&active));
            });
        }
    }

    /// Makes a run of the oldest `layers` sealed layers. With no `note`, the last one stands.
    fn write_out(&self, layers: usize, note: Option<Vec<u8>>) -> Result<(), StoreError> {
        let Shared { shelf, saved, compactor, .. } = &*self.shared;
        let mut sealed = self.shared.shape().sealed[..layers].to_vec();
        // A load waits for a save that has no note.
        let is_behind = || note.is_none() || self.unsealed_bytes() >= shelf.tuning.save_bytes / 2;
        let haste = || Haste::brisk_if(is_behind());
        let mut scribe = Scribe::new(shelf, &haste);
        let mut changes = Merged::new(streams_of(sealed.iter().rev(), &Slice::default()));
        while let Some(change) = changes.advance()? {
            scribe.write(change)?;
        }
        drop(changes);
        let (tables, saved) = (scribe.finish()?, lock(saved));
        let mut manifest = saved.manifest.clone();
        manifest.note = note.or(manifest.note);
        manifest.add(shelf, tables, None);
        self.shared.commit(saved, manifest, layers)?;
        compactor.wake();
        // One that grew while saves were behind would keep its memory for good.
        let is_usual = |layer: &Layer| layer.bytes() < shelf.tuning.save_bytes / 2 * 3;
        if let Some(layer) = sealed.pop().and_then(Arc::into_inner).filter(is_usual) {
            *lock(&self.spare) = Some(layer.recycled());
        }
        Ok(())
    }

    /// The newest run's number, if `row` comes after all that it holds.
    fn run_before(&self, row: &Row) -> Result<Option<u64>, StoreError> {
        let (runs, tuning) = (Arc::clone(&self.shared.shape().runs), &self.shared.shelf.tuning);
        let newest = runs.iter().rfind(|(_, run)| !run.is_rising(tuning));
        let Some((number, run)) = newest else { return Ok(None) };
        let is_last_key = run.last_key() <= Some(&*row.key);
        let mut stop = |_, _: &[u8]| Ok(ControlFlow::Break(()));
        let mut search = Search::new(&row.key, row.version, &mut stop);
        Ok((is_last_key && run.search(&mut search, &mut Vec::new())?.is_continue())
            .then_some(*number))
    }
}

impl Engine for DiskEngine {
    fn versions_within(
        &self,
        key: &[u8],
        at: Position,
        limits: &mut Limits,
        visit: Visit<'_>,
    ) -> Result<(), StoreError> {
        let (shape, mut search) = (self.shared.shape(), Search::new(key, at, visit));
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
        let (shape, range) = (Arc::clone(&self.shared.shape()), start.into()..end.into());
        let runs = Vec::from_iter(shape.runs.values().rev().map(|run| run.stream(&range)));
        Merged::new(streams_of(shape.layers(), &range.start).chain(runs)).rows(range.end.clone())
    }

    fn approximate_rows(&self) -> u64 {
        let shape = Arc::clone(&self.shared.shape());
        let saved =
            shape.runs.values().flat_map(|run| &run.0).map(|piece| piece.table.summary.rows);
        shape.layers().map(|layer| layer.rows()).chain(saved).sum()
    }

    fn last_saved_key(&self) -> Option<Slice> {
        let shape = self.shared.shape();
        shape.runs.values().filter_map(Run::last_key).max().map(Slice::from)
    }

    fn prefetch(&self, keys: &mut dyn Iterator<Item = KeyBuf>) {
        self.shared.shape().active.prefetch(keys);
    }

    fn put_version(&self, key: &[u8], version: Position, value: &[u8]) {
        self.shared.shape().active.write(Change { key, version, value: Some(value) });
    }

    fn delete(&self, key: &[u8]) {
        self.shared.shape().active.write(Change { key, version: Position::ZERO, value: None });
    }

    fn unsealed_bytes(&self) -> usize {
        self.shared.shape().active.bytes()
    }

    fn seal(&self, note: &[u8]) {
        let mut sealed = lock(&self.sealed);
        *sealed = Some(note.to_vec());
        self.set_active_aside();
    }

    fn save(&self) -> Result<(), StoreError> {
        self.shared.compactor.wait_until(|| self.shared.census().has_room())?;
        let mut sealed = lock(&self.sealed);
        let Some(note) = sealed.take() else { return Ok(()) };
        let layers = self.shared.shape().sealed.len();
        drop(sealed);
        self.write_out(layers, Some(note))
    }

    fn recovered_note(&self) -> Option<Vec<u8>> {
        self.recovered_note.clone()
    }

    fn clear(&self, note: &[u8]) -> Result<(), StoreError> {
        *lock(&self.sealed) = None;
        self.set_active_aside();
        let layers = self.shared.shape().sealed.len();
        let mut saved = lock(&self.shared.saved);
        (saved.sweeper, saved.clearings) = (None, saved.clearings + 1);
        let manifest = Manifest { note: Some(note.to_vec()), runs: Runs::new() };
        self.shared.commit(saved, manifest, layers)
    }

    fn load(&self, rows: &mut dyn Iterator<Item = Row>) -> Result<(), StoreError> {
        let Shared { shelf, saved, compactor, .. } = &*self.shared;
        self.set_active_aside();
        let layers = self.shared.shape().sealed.len();
        if layers > 0 {
            *lock(&self.sealed) = None;
            self.write_out(layers, None)?;
        }
        // A run must not grow while it is being merged.
        compactor.wait_until(|| false)?;
        let mut rows = rows.peekable();
        let Some(first) = rows.peek() else { return Ok(()) };
        let (run, mut scribe) = (self.run_before(first)?, Scribe::new(shelf, &|| Haste::Hurried));
        for Row { key, version, value } in rows {
            scribe.write(Change { key: &key, version, value: Some(&value) })?;
        }
        let (tables, saved) = (scribe.finish()?, lock(saved));
        let mut manifest = saved.manifest.clone();
        manifest.add(shelf, tables, run);
        self.shared.commit(saved, manifest, 0)?;
        compactor.wake();
        Ok(())
    }

    fn discard(&self, start: &[u8], end: &[u8]) -> Result<(), StoreError> {
        let saved = lock(&self.shared.saved);
        let is_due = |run: &Run| run.first_key() >= Some(start) && run.has_table_before(end);
        if !saved.manifest.runs.values().any(is_due) {
            return Ok(());
        }
        let mut manifest = saved.manifest.clone();
        let due = manifest.runs.values_mut().filter(|run| is_due(run));
        due.for_each(|run| run.drop_tables_before(end));
        self.shared.commit(saved, manifest, 0)
    }

    fn sweep_with(&self, sweeper: Sweeper) {
        lock(&self.shared.saved).sweeper = Some(sweeper);
    }

    fn scrub(&self, pace: Pace<'_>) -> Result<(), StoreError> {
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
        self.shared.shelf.is_closed.store(true, SeqCst);
    }
}

impl Shared {
    fn shape(&self) -> Guard<Arc<Shape>> {
        self.shape.load()
    }

    fn census(&self) -> Census {
        Census::of(&lock(&self.saved), &self.shelf.tuning)
    }

    /// Returns the old shape. If another change gets in first, this one is made again.
    fn reshape(&self, change: impl Fn(&mut Shape)) -> Arc<Shape> {
        self.shape.rcu(|shape| {
            let mut next = Shape::clone(shape);
            change(&mut next);
            next
        })
    }

    /// Makes `manifest` durable, and shows it to readers in place of the oldest `layers` layers.
    fn commit(
        &self,
        mut saved: MutexGuard<'_, Saved>,
        manifest: Manifest,
        layers: usize,
    ) -> Result<(), StoreError> {
        saved.manifest.replace(&*self.shelf.volume, &self.folder, manifest)?;
        let runs = Arc::new(saved.manifest.runs.clone());
        let old = self.reshape(|shape| {
            shape.runs = Arc::clone(&runs);
            shape.sealed.drain(..layers);
        });
        drop(saved);
        // Its last holder frees layers and deletes files, which is too slow for a get to do.
        for _ in (0..RETIRING_MS).take_while(|_| Arc::strong_count(&old) > 1) {
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    }
}
