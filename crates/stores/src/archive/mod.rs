//! The archive: every write there has ever been, in Parquet objects that any tool can read.
//!
//! ```text
//! manifest.json        the saved mark, and the files that count
//! pages/*.json         the older part of the manifest's list of objects
//! objects/*.parquet    one for each save that had writes; several, at position 0, for an import
//! index/*.postings     which row groups hold each entity, apart from those of an import
//! ```
//!
//! - An object is written once and never merged, so the objects hold each write exactly once.
//! - Every file is durable before the manifest names it, and no name is used for other bytes.
//! - A file is deleted only when neither the manifest nor any reader here names it. For an object
//!   that means that its save crashed, or that the whole copy is being seeded afresh.
//! - Nothing is decoded before its checksum has been checked.

mod blob_store;
mod catalog;
mod columns;
mod digest;
mod file;
mod folder;
mod names;
mod object;
mod object_writer;
mod postings;
mod row_group;
mod snapshot;
#[cfg(test)]
mod tests;
mod transfer;
mod write_buffer;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, Mutex, MutexGuard, Weak};

pub use blob_store::{BlobStore, Upload};
pub use catalog::MANIFEST;
use catalog::{ArchiveCatalog, ArchiveSizes};
use folder::LocalBlobStore;
use meridian_model::query::{Query, QueryAnswer, QueryError};
use meridian_model::{FoldNumber, Format, FormatRegistry, LogTime, Position, StoreKind, Write};
use meridian_protocol::records::{FeedBatch, Watermark};
use meridian_storage::volume::FileSystem;
use postings::RunMerge;
use snapshot::ArchiveSnapshot;
use transfer::{ArchiveExport, ArchiveRestore, ChunkBody};
use write_buffer::{SpareSegments, WriteBuffer};

use crate::{
    AnswerError, Checkpoint, Chunk, Dataset, Medium, QueryMeter, SaveUrgency, ScrubThrottle, Store,
    StoreError, StoreSpec, assert_follows,
};

const FORMAT: Format = Format::Store(StoreKind::Archive);
const FOLDERS: [&str; 3] = [object::FOLDER, postings::FOLDER, catalog::PAGE_FOLDER];

/// An import's objects need not be large to be found quickly, and small ones are quicker to make.
const IMPORT_BYTES: usize = 32 << 20;

/// Locks are taken in the order of the fields.
pub(crate) struct Archive {
    blob_store: Arc<dyn BlobStore>,
    spec: StoreSpec,
    sizes: ArchiveSizes,
    writer: Mutex<ArchiveWriter>,
    /// Never held during IO.
    live: Mutex<ArchiveState>,
    /// It is following the log, and the next save is far from due. A folder then takes its time.
    keeps_up: Arc<AtomicBool>,
}

/// Held by whoever changes the blob store.
#[derive(Default)]
struct ArchiveWriter {
    /// Every catalog that someone may still be reading.
    published: Vec<Weak<ArchiveCatalog>>,
    /// An object or a page may be on the blob store only because an old catalog was still being
    /// read.
    has_orphans: bool,
    incoming: Option<ArchiveRestore>,
    merges: BTreeMap<u8, RunMerge>,
}

#[derive(Default)]
struct ArchiveState {
    /// What the manifest says.
    saved: Arc<ArchiveCatalog>,
    /// The same, but for an import that is not saved yet. `None` while it is being replaced.
    current: Option<Arc<ArchiveCatalog>>,
    unsaved: WriteBuffer,
    spares: SpareSegments,
    applied: Watermark,
    time: LogTime,
    /// When the last save began, and the memory taken by what has been applied since.
    cut_at: LogTime,
    uncut_bytes: usize,
    /// An import is too costly to risk doing twice.
    imported: bool,
}

impl ArchiveState {
    fn new(saved: Arc<ArchiveCatalog>, serving: bool) -> Self {
        let (applied, time, current) = (saved.mark, saved.time, serving.then(|| saved.clone()));
        Self { saved, current, applied, time, cut_at: time, ..Self::default() }
    }
}

impl ArchiveWriter {
    fn publish(&mut self, catalog: ArchiveCatalog) -> Arc<ArchiveCatalog> {
        let catalog = Arc::new(catalog);
        self.published.retain(|old| old.strong_count() > 0);
        self.published.push(Arc::downgrade(&catalog));
        catalog
    }

    /// Deletes the files in `folders` that no catalog in use names.
    fn remove_orphans(
        &self,
        blob_store: &dyn BlobStore,
        folders: &[&str],
    ) -> Result<(), StoreError> {
        let in_use: Vec<_> = self.published.iter().filter_map(Weak::upgrade).collect();
        for folder in folders {
            let mut orphans = blob_store.list(folder)?;
            for file in in_use.iter().flat_map(|catalog| catalog.files()) {
                orphans.remove(&file.path);
            }
            orphans.keys().try_for_each(|path| blob_store.delete(path))?;
        }
        Ok(())
    }

    fn remove_all_orphans(&mut self, blob_store: &dyn BlobStore) -> Result<(), StoreError> {
        self.has_orphans = self.published.iter().filter(|it| it.strong_count() > 0).count() > 1;
        self.remove_orphans(blob_store, &FOLDERS)
    }
}

pub(crate) fn describe_format(formats: &mut impl FormatRegistry) {
    formats.shape::<catalog::ArchiveManifest>(FORMAT, "manifest");
    formats.shape::<catalog::ManifestPage>(FORMAT, "page");
    formats.shape::<Vec<object::RowGroupMeta>>(FORMAT, "directory");
    formats.shape::<Vec<postings::GroupPosting>>(FORMAT, "postings");
    formats.shape::<Vec<postings::FencePointer>>(FORMAT, "fences");
    formats.shape::<(u64, ChunkBody)>(FORMAT, "chunk");
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}

impl Archive {
    pub(crate) fn open(spec: &StoreSpec, medium: Medium<'_>) -> Result<Self, StoreError> {
        match medium {
            Medium::Folder(folder) => {
                let keeps_up = Arc::default();
                let folder =
                    LocalBlobStore::open(Arc::new(FileSystem), folder, Arc::clone(&keeps_up))?;
                Ok(Self { keeps_up, ..Self::on(Arc::new(folder), spec)? })
            }
            Medium::Memory(disk) => Self::on(Arc::new(disk.clone()), spec),
        }
    }

    pub(crate) fn on(blob_store: Arc<dyn BlobStore>, spec: &StoreSpec) -> Result<Self, StoreError> {
        let (sizes, mut writer) = (ArchiveSizes::new(&spec.tuning), ArchiveWriter::default());
        let mut files = blob_store.list("")?;
        // From now on there is always a manifest, so files without one are never taken for orphans.
        if !files.keys().any(|path| FOLDERS.iter().any(|folder| path.starts_with(folder)))
            && !files.contains_key(catalog::MANIFEST)
        {
            ArchiveCatalog::default().commit(&*blob_store, sizes)?;
            files = blob_store.list("")?;
        }
        let live =
            ArchiveState::new(writer.publish(ArchiveCatalog::load(&*blob_store, &files)?), true);
        writer.remove_all_orphans(&*blob_store)?;
        let (writer, live, keeps_up) = (writer.into(), live.into(), Arc::default());
        Ok(Self { blob_store, spec: spec.clone(), sizes, writer, live, keeps_up })
    }

    /// Saves `catalog` in place of everything that the archive had.
    fn replace(
        &self,
        keeper: &mut ArchiveWriter,
        mut catalog: ArchiveCatalog,
        serving: bool,
    ) -> Result<(), StoreError> {
        keeper.merges.clear();
        self.keeps_up.store(false, Ordering::Relaxed);
        catalog.commit(&*self.blob_store, self.sizes)?;
        *lock(&self.live) = ArchiveState::new(keeper.publish(catalog), serving);
        keeper.remove_all_orphans(&*self.blob_store)
    }
}

impl Store for Archive {
    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<(), StoreError> {
        let (mut keeper, mark) = (lock(&self.writer), self.applied());
        assert_eq!(mark.position, Position::ZERO, "only an empty log imports");
        done.store(0, Ordering::Relaxed);
        let mut catalog = ArchiveCatalog::empty(mark);
        self.replace(&mut keeper, catalog.clone(), false)?;
        let mut entities = dataset.entities(self.spec.buckets).peekable();
        let mut spares = SpareSegments::default();
        while entities.peek().is_some() {
            let (mut writes, mut bytes) = (WriteBuffer::default(), 0);
            while bytes < self.spec.tuning.save_bytes.min(IMPORT_BYTES)
                && let Some((entity, changes)) = entities.next()
            {
                let write = Write { entity, removed: false, changes };
                bytes += writes.extend([(Position::ZERO, &write)].into_iter(), &mut spares);
                done.fetch_add(1, Ordering::Relaxed);
            }
            catalog.append(&*self.blob_store, self.sizes, &writes)?;
            spares = writes.into_spares();
        }
        let mut live = lock(&self.live);
        (live.current, live.imported) = (Some(keeper.publish(catalog)), true);
        Ok(())
    }

    fn apply(&self, first: FoldNumber, batches: &[FeedBatch]) -> Result<(), StoreError> {
        for (batch, nth) in batches.iter().zip(0..) {
            let live = &mut *lock(&self.live);
            assert!(live.current.is_some(), "nothing is applied half way through a restore");
            live.applied = assert_follows(live.applied, first + nth, batch);
            live.time = live.time.max(batch.time);
            let writes = (batch.entries.iter())
                .flat_map(|entry| entry.writes.iter().map(|write| (entry.position, write)));
            live.uncut_bytes += live.unsaved.extend(writes, &mut live.spares);
            self.keeps_up
                .store(live.uncut_bytes < self.spec.tuning.save_bytes / 2, Ordering::Relaxed);
        }
        Ok(())
    }

    fn applied(&self) -> Watermark {
        lock(&self.live).applied
    }

    fn saved(&self) -> Watermark {
        lock(&self.live).saved.mark
    }

    fn save_urgency(&self) -> SaveUrgency {
        let (live, tuning) = (lock(&self.live), &self.spec.tuning);
        if live.uncut_bytes >= 2 * tuning.save_bytes {
            SaveUrgency::Full
        } else if live.uncut_bytes >= tuning.save_bytes
            || live.time - live.cut_at >= tuning.save_every
            || live.imported
        {
            SaveUrgency::Due
        } else {
            SaveUrgency::NotNeeded
        }
    }

    fn save(&self) -> Result<(), StoreError> {
        let (mut keeper, mut live) = (lock(&self.writer), lock(&self.live));
        let Some(mut catalog) = live.current.as_deref().cloned() else { return Ok(()) };
        (catalog.mark, catalog.time) = (live.applied, live.time);
        (live.cut_at, live.uncut_bytes, live.imported) = (live.time, 0, false);
        self.keeps_up.store(true, Ordering::Relaxed);
        let cut = live.unsaved.cut();
        drop(live);

        catalog.append(&*self.blob_store, self.sizes, &cut)?;
        catalog.merge(&*self.blob_store, self.sizes, &mut keeper.merges)?;
        catalog.commit(&*self.blob_store, self.sizes)?;

        let (catalog, mut live) = (keeper.publish(catalog), lock(&self.live));
        (live.saved, live.current) = (Arc::clone(&catalog), Some(catalog));
        live.unsaved.forget(&cut);
        live.spares = cut.into_spares();
        drop(live);
        if keeper.has_orphans {
            keeper.remove_all_orphans(&*self.blob_store)
        } else {
            keeper.remove_orphans(&*self.blob_store, &[postings::FOLDER])
        }
    }

    fn answer_under(
        &self,
        query_meter: &QueryMeter,
        at: Position,
        query: &Query,
    ) -> Result<QueryAnswer, AnswerError> {
        let live = lock(&self.live);
        let catalog = live.current.clone().filter(|_| at <= live.applied.position);
        let (catalog, unsaved) = (catalog.ok_or(QueryError::Unavailable)?, live.unsaved.clone());
        drop(live);
        let snapshot =
            ArchiveSnapshot { blob_store: &*self.blob_store, catalog, unsaved, at, query_meter };
        match query {
            Query::History { entity, after, limit } => snapshot.history(entity, *after, *limit),
            Query::Get(entities) => snapshot.get(entities),
            Query::Digest { changes_after, .. } => {
                let memory = self.spec.tuning.save_bytes;
                Ok(QueryAnswer::Digest(digest::digest(&snapshot, *changes_after, memory)?))
            }
            Query::Scan { .. } | Query::Search { .. } | Query::Events { .. } => {
                Err(QueryError::Unsupported.into())
            }
        }
    }

    fn checkpoint(&self) -> Result<Option<Box<dyn Checkpoint>>, StoreError> {
        let live = lock(&self.live);
        let (blob_store, chunk_bytes) =
            (Arc::clone(&self.blob_store), self.spec.tuning.chunk_bytes);
        let saved = live.current.is_some().then(|| Arc::clone(&live.saved));
        Ok(saved.map(|saved| Box::new(ArchiveExport::new(blob_store, saved, chunk_bytes)) as _))
    }

    fn restore(&self, chunk: &Chunk) -> Result<(), StoreError> {
        let mut keeper = lock(&self.writer);
        let (mut incoming, piece) = (keeper.incoming.take(), ChunkBody::unpack(chunk)?);
        if chunk.number == 0 {
            incoming = Some(ArchiveRestore::default());
            self.replace(&mut keeper, ArchiveCatalog::default(), false)?;
        }
        let incoming = incoming.filter(|incoming| incoming.chunks == chunk.number);
        let mut incoming = incoming.ok_or(StoreError::BadCheckpoint)?;
        if let Some(catalog) = incoming.take(&*self.blob_store, piece)? {
            return self.replace(&mut keeper, catalog, true);
        }
        keeper.incoming = Some(incoming);
        Ok(())
    }

    fn scrub(&self, pace: ScrubThrottle<'_>) -> Result<(), StoreError> {
        // Holding a catalog keeps its files, so each is held only for as long as one file takes.
        for nth in 0.. {
            let catalog = Arc::clone(&lock(&self.live).saved);
            let Some(file) = catalog.files().nth(nth) else { break };
            if !file.scrub(&*self.blob_store, pace)? {
                break;
            }
        }
        Ok(())
    }
}
