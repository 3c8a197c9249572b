//! The archive: every write that is retained, in Parquet objects that any tool can read.
//!
//! ```text
//! manifest.json        the saved watermark, and the live files
//! pages/*.json         the older part of the manifest's list of objects
//! objects/**/*.parquet one for each save that had writes; several, at position 0, for an import
//! index/*.postings     which row groups hold each entity, apart from those of an import
//! index/*.dates        the position that the log had reached at each time
//! base/*.base          old objects without their overwritten cells, for a replay
//! ```
//!
//! - An object is immutable, and those that the manifest lists hold each write exactly once. Only a
//!   [`trim`] replaces any.
//! - Every file is durable before the manifest lists it, and no name is reused for other contents.
//! - A file is deleted only when neither the manifest nor any reader here refers to it. For an
//!   object, that means that its save failed, or that a trim or a seeding has replaced it.
//! - Nothing is decoded before its checksum has been verified.

#[cfg(feature = "s3")]
pub mod backup;
mod blob_store;
mod catalog;
mod cells;
mod columns;
mod compaction;
mod date_index;
mod digest;
mod encodings;
mod file;
mod folder;
mod inherit;
mod lookalikes;
mod names;
mod object;
mod object_writer;
mod pages;
mod postings;
mod read_ahead;
mod redaction;
mod replay;
mod row_group;
mod scan;
mod snapshot;
mod staging;
#[cfg(test)]
mod tests;
mod transfer;
mod trim;
mod write_buffer;

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

pub use blob_store::{BlobStore, Upload};
pub use catalog::MANIFEST;
pub(crate) use catalog::saved_in;
use catalog::{ArchiveSizes, Catalog};
#[cfg(feature = "s3")]
pub(crate) use catalog::{files_named_by, saved_by};
use columns::Provenance;
use compaction::Compaction;
use date_index::DateMark;
pub(crate) use folder::LocalBlobStore;
use folder::SharedPriority;
use meridian_model::query::{Query, QueryAnswer, QueryError};
use meridian_model::{
    Buckets, Date, Edition, Editions, FoldNumber, Format, FormatRegistry, LogTime, Name, Position,
    RestoredHistory, StoreKind, Write, codec,
};
use meridian_protocol::planted::Bug;
use meridian_protocol::records::{FeedBatch, Watermark};
use meridian_storage::volume::{FileSystem, Volume, WritePriority};
use object::WritesChecksum;
use read_ahead::{PartCache, Prefetcher};
use replay::ReplayExport;
use snapshot::ArchiveSnapshot;
use transfer::{ArchiveExport, ArchiveRestore, ChunkBody};
use write_buffer::{NewWrite, SpareSegments, WriteBuffer};

use crate::answers::ScanBuilder;
use crate::{
    AnswerResult, Checkpoint, Chunk, Dataset, Medium, QueryMeter, ReplayTarget, ReplayedHistory,
    Result, SaveUrgency, ScrubThrottle, Store, StoreError, StoreSpec, assert_follows, lock,
};

const FORMAT: Format = Format::Store(StoreKind::Archive);
const FOLDERS: [&str; 4] =
    [object::FOLDER, postings::FOLDER, catalog::PAGE_FOLDER, trim::BASE_FOLDER];
const EXTENSIONS: [&str; 5] = ["parquet", "postings", "dates", "json", "base"];

/// The size of an import's objects. Small ones are as quick to search, and quicker to write.
const IMPORT_BYTES: usize = 32 << 20;

/// About an hour's saves.
const MOST_SKIPPED_SWEEPS: u32 = 180;

/// Locks are taken in the order of the fields.
pub(crate) struct Archive {
    blobs: Arc<dyn BlobStore>,
    spec: StoreSpec,
    sizes: ArchiveSizes,
    /// Also held by a seeding, which makes its own merges.
    compaction: Mutex<Compaction>,
    writer: Mutex<ArchiveWriter>,
    /// Never held during IO.
    live: Mutex<ArchiveState>,
    /// Used only with a remote blob store.
    cache: Mutex<PartCache>,
    /// That of a local blob store's writes. It is low while the next save is far from due.
    priority: SharedPriority,
}

/// Held by whoever changes the blob store.
#[derive(Default)]
struct ArchiveWriter {
    /// Every catalog that a reader may still be using.
    published: Vec<Weak<Catalog>>,
    /// Some objects or pages may have been kept only for the readers of an old catalog.
    has_orphans: bool,
    /// Where the search for late arrivals goes on from.
    swept_through: String,
    /// How many sweeps for orphans are still to be skipped, since the server refused a deletion; and how
    /// many were then to be. That doubles with each refusal, since the listings only grow meanwhile.
    sweeps_to_skip: u32,
    sweep_backoff: u32,
    incoming: Option<ArchiveRestore>,
    /// The part of a backup that has arrived so far.
    staging: Option<(RestoredHistory, ArchiveRestore)>,
}

#[derive(Default)]
struct ArchiveState {
    /// The catalog in the durable manifest.
    saved: Arc<Catalog>,
    /// The same, or one with an unsaved import. `None` during an import or a restore.
    current: Option<Arc<Catalog>>,
    unsaved: WriteBuffer,
    unsaved_dates: Vec<DateMark>,
    spares: SpareSegments,
    applied: Watermark,
    time: LogTime,
    /// Of the last fold that has been applied since it was opened.
    date: Date,
    /// The log time of the last write, if that has been applied since it was opened.
    written: Option<LogTime>,
    /// See [`Store::limit_ageing`].
    ages_through: Option<LogTime>,
    /// The log time at which the last save began.
    save_began: LogTime,
    unsaved_bytes: usize,
    imported: bool,
    /// A trim has ended since the last save began, or that save lacks some of the manifest's pages.
    wants_save: bool,
    /// A whole backup, which waits for its entry in the log.
    staged: Option<(RestoredHistory, Arc<Catalog>)>,
}

impl ArchiveState {
    fn new(saved: Arc<Catalog>, serving: bool) -> Self {
        let (applied, time, current) = (saved.mark, saved.time, serving.then(|| saved.clone()));
        // A compaction follows each save, and tries the pages again.
        let wants_save = !saved.is_whole();
        Self { saved, current, wants_save, applied, time, save_began: time, ..Self::default() }
    }

    /// Marks a fold that took a position, or that may end an undated span.
    fn note_date(&mut self, batch: &FeedBatch) {
        let Some(date) = batch.date else { return };
        let last = std::mem::replace(&mut self.date, date);
        // The last date is zero after a restart. The next save drops a mark that ends no span.
        let may_end_span = (last.is_undated() || last == Date::ZERO) && !date.is_undated();
        let has_marks = !self.unsaved_dates.is_empty() || !self.saved.dates.0.is_empty();
        if batch.through > batch.after || (may_end_span && has_marks) {
            self.unsaved_dates.push((date, batch.through));
            self.unsaved_bytes += size_of::<DateMark>();
        }
    }
}

impl ArchiveWriter {
    fn publish(&mut self, catalog: Catalog) -> Arc<Catalog> {
        let catalog = Arc::new(catalog);
        self.published.retain(|old| old.strong_count() > 0);
        self.published.push(Arc::downgrade(&catalog));
        catalog
    }

    /// Deletes the files in `folders` that no live catalog lists.
    fn remove_orphans(&mut self, blobs: &dyn BlobStore, folders: &[&str]) -> Result<()> {
        if self.sweeps_to_skip > 0 {
            (self.sweeps_to_skip, self.has_orphans) = (self.sweeps_to_skip - 1, true);
            return Ok(());
        }
        let listings = folders.iter().map(|it| blobs.list(it)).collect::<Result<Vec<_>>>()?;
        self.remove_unlisted(blobs, listings.into_iter().flat_map(|it| it.into_keys()))
    }

    /// A file that the server will not delete is left for a later sweep.
    fn remove_unlisted(
        &mut self,
        blobs: &dyn BlobStore,
        paths: impl Iterator<Item = String>,
    ) -> Result<()> {
        let mut orphans = BTreeSet::from_iter(paths.filter(|path| is_archive_file(path)));
        let in_use: Vec<_> = self.published.iter().filter_map(Weak::upgrade).collect();
        // A page that has not been read may list any object.
        if !in_use.iter().all(|catalog| catalog.is_whole()) {
            orphans.retain(|path| !path.starts_with(object::FOLDER));
        }
        let staging = self.staging.iter().map(|(_, it)| it);
        let incoming = self.incoming.iter().chain(staging).map(|it| &it.catalog);
        for file in in_use.iter().map(Arc::as_ref).chain(incoming).flat_map(Catalog::files) {
            orphans.remove(&file.path);
        }
        if orphans.is_empty() {
            return Ok(());
        }
        match blobs.delete_many(&Vec::from_iter(orphans)) {
            Err(StoreError::Unreachable(_)) => {
                self.sweep_backoff = (2 * self.sweep_backoff).clamp(1, MOST_SKIPPED_SWEEPS);
                (self.sweeps_to_skip, self.has_orphans) = (self.sweep_backoff, true);
                Ok(())
            }
            deleted => deleted.map(|()| self.sweep_backoff = 0),
        }
    }

    /// Deletes files whose put took effect after it had failed, or after its process had died. It
    /// lists `limit` names around the newest objects, where those nearly always are, and the next
    /// `limit` of a lap through all the names. So it finds any, however late, at a constant cost.
    fn remove_late_arrivals(
        &mut self,
        blobs: &dyn BlobStore,
        saved: &Catalog,
        limit: usize,
    ) -> Result<()> {
        if self.sweeps_to_skip > 0 {
            return Ok(());
        }
        let lap = blobs.late_arrivals(&self.swept_through, limit)?;
        self.swept_through = lap.get(limit - 1).cloned().unwrap_or_default();
        let recent = saved.objects.iter().nth_back(limit / 2);
        let recent =
            blobs.late_arrivals(recent.map_or(object::FOLDER, |it| &it.file.path), limit)?;
        self.remove_unlisted(blobs, lap.into_iter().chain(recent))
    }

    fn remove_all_orphans(&mut self, blobs: &dyn BlobStore) -> Result<()> {
        self.has_orphans = self.published.iter().filter(|it| it.strong_count() > 0).count() > 1;
        self.remove_orphans(blobs, &FOLDERS)
    }
}

fn writes_of<'a>(batch: &'a FeedBatch, regions: &'a [Name]) -> impl Iterator<Item = NewWrite<'a>> {
    batch.entries.iter().flat_map(|entry| {
        let origin = regions.get(entry.origin.index()).map_or("", Name::as_str);
        let id = entry.id.as_ref().map(|id| (id.client.as_str(), id.sequence));
        let provenance = batch.date.map(|time| Provenance { time, origin, id });
        entry.writes.iter().map(move |write| (entry.position, provenance, write))
    })
}

/// Leaves an empty archive in place of whatever `blobs` has.
#[cfg(feature = "s3")]
pub(crate) fn erase(blobs: &dyn BlobStore) -> Result<()> {
    Catalog::default().commit(blobs, ArchiveSizes::new(&crate::Tuning::default()))?;
    blobs.delete_many(&Vec::from_iter(blobs.list("")?.into_keys().filter(|it| is_archive_file(it))))
}

/// Whether the archive gives its files such names. Any other file is somebody else's, and is left alone.
pub(crate) fn is_archive_file(path: &str) -> bool {
    let mut parts = path.split('/');
    let (folder, name) = (parts.next().unwrap_or_default(), parts.next_back().unwrap_or_default());
    let (stem, extension) = name.split_once('.').unwrap_or_default();
    FOLDERS.contains(&folder)
        && parts.all(|it| it.starts_with(object::SUBFOLDER))
        && stem.starts_with(|it: char| it.is_ascii_digit())
        && stem.chars().all(|it| it.is_ascii_hexdigit() || it == '-')
        && EXTENSIONS.contains(&extension)
}

pub(crate) fn describe_format(formats: &mut impl FormatRegistry) {
    formats.shape::<catalog::ArchiveManifest>(FORMAT, "manifest");
    formats.shape::<catalog::ManifestPage>(FORMAT, "page");
    formats.shape::<object::Directory>(FORMAT, "directory");
    formats.shape::<Vec<postings::GroupPosting>>(FORMAT, "postings");
    formats.shape::<Vec<postings::FencePointer>>(FORMAT, "fences");
    formats.shape::<date_index::DateSteps>(FORMAT, "dates");
    formats.shape::<Provenance<'_>>(FORMAT, "provenance");
    formats.shape::<(u64, ChunkBody)>(FORMAT, "chunk");
}

impl Archive {
    pub(crate) fn open(spec: &StoreSpec, medium: Medium<'_>) -> Result<Self> {
        match medium {
            Medium::Folder(folder) => Self::in_folder(Arc::new(FileSystem), folder, spec),
            Medium::Memory(disk) => Self::on(Arc::new(disk.clone()), spec),
        }
    }

    fn in_folder(volume: Arc<dyn Volume>, folder: &Path, spec: &StoreSpec) -> Result<Self> {
        let priority = SharedPriority::default();
        let folder = LocalBlobStore::open(volume, folder, priority.clone())?;
        Ok(Self { priority, ..Self::on(Arc::new(folder), spec)? })
    }

    pub(crate) fn on(blobs: Arc<dyn BlobStore>, spec: &StoreSpec) -> Result<Self> {
        let (sizes, mut writer) = (ArchiveSizes::new(&spec.tuning), ArchiveWriter::default());
        let mut files = blobs.list("")?;
        // A manifest always precedes other files, so a lost one cannot make them look like orphans.
        if !files.keys().any(|path| is_archive_file(path)) && !files.contains_key(catalog::MANIFEST)
        {
            Catalog::default().commit(&*blobs, sizes)?;
            files = blobs.list("")?;
        }
        let catalog = Catalog::load_to_extend(&*blobs, &files)?;
        let live = ArchiveState::new(writer.publish(catalog), true);
        writer.remove_all_orphans(&*blobs)?;
        let oldest = live.saved.objects.first().map(|object| &object.file.path);
        if oldest.is_some_and(|path| !path.contains(object::SUBFOLDER))
            && !files.contains_key(object::NOTICE)
        {
            blobs.put(object::NOTICE, object::NOTICE_TEXT.into())?;
        }
        let (writer, live) = (writer.into(), live.into());
        Ok(Self {
            blobs,
            spec: spec.clone(),
            sizes,
            compaction: Mutex::default(),
            writer,
            live,
            cache: PartCache::new(spec.tuning.cache_bytes).into(),
            priority: SharedPriority::default(),
        })
    }

    /// Commits `catalog` in place of everything that the archive had.
    fn replace(
        &self,
        writer: &mut ArchiveWriter,
        mut catalog: Catalog,
        serving: bool,
    ) -> Result<()> {
        self.priority.set(WritePriority::Normal);
        catalog.commit(&*self.blobs, self.sizes)?;
        *lock(&self.live) = ArchiveState::new(writer.publish(catalog), serving);
        writer.remove_all_orphans(&*self.blobs)
    }

    /// Hurries the writing of files if this much is unsaved. An empty log has no syncs to make way
    /// for, so a backup is staged as fast as the disk allows.
    fn pace_writes(&self, live: &ArchiveState, behind_bytes: usize) {
        self.priority.set(match live.applied.position {
            Position::ZERO => WritePriority::High,
            _ => WritePriority::normal_if(live.unsaved_bytes >= behind_bytes),
        });
    }

    /// `None` during an import or a restore, and while it has unread pages.
    fn saved_catalog(&self) -> Option<Arc<Catalog>> {
        let live = lock(&self.live);
        (live.current.is_some() && live.saved.is_whole()).then(|| Arc::clone(&live.saved))
    }

    fn export(&self) -> Option<ArchiveExport> {
        Some(ArchiveExport::whole(&self.blobs, self.saved_catalog()?, self.spec.tuning.chunk_bytes))
    }

    fn export_after(&self, after: Position, is_inside_base: bool) -> Result<Option<ArchiveExport>> {
        let export = self.export().filter(|export| export.mark().position >= after);
        export.map(|export| export.after(after, is_inside_base, self.sizes)).transpose()
    }

    /// `prefix` is what the donor has left out.
    fn begin_restore(
        &self,
        writer: &mut ArchiveWriter,
        prefix: Option<(Position, Option<WritesChecksum>)>,
    ) -> Result<ArchiveRestore> {
        writer.staging = None;
        let saved = Arc::clone(&lock(&self.live).saved);
        saved.require_whole()?;
        match prefix {
            Some((position, _)) if position != saved.mark.position => {
                Err(StoreError::BadCheckpoint)
            }
            None | Some((Position::ZERO, _)) => {
                // If the donor is lost it may go back to its feed, which is trimmed behind that fold.
                let mark = Some(saved.mark).filter(|it| it.position == Position::ZERO);
                self.replace(writer, Catalog::empty(mark.unwrap_or_default()), false)?;
                Ok(ArchiveRestore::onto(Catalog::default(), prefix.is_some()))
            }
            Some((_, Some(theirs)))
                if !saved.forgotten.is_uncounted && theirs != saved.checksum() =>
            {
                Err(StoreError::Diverged)
            }
            Some(_) => Ok(ArchiveRestore::onto(Catalog::clone(&saved), true)),
        }
    }

    /// Commits a catalog that a seeding has added an object to, in place of any unsaved writes.
    fn extend(&self, writer: &mut ArchiveWriter, catalog: &mut Catalog) -> Result<()> {
        self.priority.set(WritePriority::Normal);
        catalog.commit(&*self.blobs, self.sizes)?;
        *lock(&self.live) = ArchiveState::new(writer.publish(catalog.clone()), true);
        writer.remove_orphans(&*self.blobs, &[postings::FOLDER])
    }
}

impl Store for Archive {
    fn import(&self, dataset: &dyn Dataset, done: &AtomicU64) -> Result<()> {
        let (mut writer, mark) = (lock(&self.writer), self.applied());
        assert_eq!(mark.position, Position::ZERO, "only an empty log imports");
        done.store(0, Ordering::Relaxed);
        let mut catalog = Catalog::empty(mark);
        self.replace(&mut writer, catalog.clone(), false)?;
        let mut entities = dataset.entities(self.spec.buckets).peekable();
        let mut spares = SpareSegments::default();
        while entities.peek().is_some() {
            let (mut writes, mut bytes) = (WriteBuffer::default(), 0);
            while bytes < self.spec.tuning.save_bytes.min(IMPORT_BYTES)
                && let Some((entity, changes)) = entities.next()
            {
                let write = Write { entity, removed: false, changes };
                bytes += writes.extend([(Position::ZERO, None, &write)].into_iter(), &mut spares);
                done.fetch_add(1, Ordering::Relaxed);
            }
            catalog.append(&*self.blobs, self.sizes, &writes)?;
            spares = writes.into_spares();
        }
        let mut live = lock(&self.live);
        (live.current, live.imported) = (Some(writer.publish(catalog)), true);
        Ok(())
    }

    fn apply(&self, first: FoldNumber, batches: &[FeedBatch]) -> Result<()> {
        for (batch, nth) in batches.iter().zip(0..) {
            let mut restoring = batch.restore().map(|restore| (lock(&self.writer), restore));
            if let Some((writer, restore)) = &mut restoring {
                self.adopt(writer, *restore, (first + nth, batch))?;
            }
            let live = &mut *lock(&self.live);
            if live.current.is_none() {
                assert!(
                    live.saved.objects.is_empty(),
                    "a restore that is given up leaves it empty"
                );
                live.current = Some(Arc::clone(&live.saved));
            }
            live.applied = assert_follows(live.applied, first + nth, batch);
            live.time = live.time.max(batch.time);
            live.written = batch.entries.last().map(|_| live.time).or(live.written);
            live.note_date(batch);
            let writes = writes_of(batch, &self.spec.regions);
            live.unsaved_bytes += live.unsaved.extend(writes, &mut live.spares);
            self.pace_writes(live, self.spec.tuning.save_bytes / 2);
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
        let live = lock(&self.live);
        let is_urgent = live.imported || live.wants_save;
        self.spec.tuning.urgency(live.unsaved_bytes, live.time - live.save_began, is_urgent)
    }

    fn save(&self) -> Result<()> {
        let (mut writer, mut live) = (lock(&self.writer), lock(&self.live));
        let Some(mut catalog) = live.current.as_deref().cloned() else { return Ok(()) };
        (catalog.mark, catalog.time) = (live.applied, live.time);
        if catalog.mark.position > Position::ZERO {
            writer.has_orphans |= live.staged.take().is_some() | writer.staging.take().is_some();
        }
        // A full archive applies nothing until this save ends, so no apply would hurry it.
        self.pace_writes(&live, self.spec.tuning.full_bytes());
        (live.save_began, live.unsaved_bytes, live.imported) = (live.time, 0, false);
        live.wants_save = false;
        let (cut, dates) = (live.unsaved.cut(), live.unsaved_dates.clone());
        drop(live);

        catalog.append(&*self.blobs, self.sizes, &cut)?;
        catalog.dates.append(&*self.blobs, self.sizes.date_marks, dates.clone())?;
        catalog.commit(&*self.blobs, self.sizes)?;

        let (catalog, mut live) = (writer.publish(catalog), lock(&self.live));
        (live.saved, live.current) = (Arc::clone(&catalog), Some(Arc::clone(&catalog)));
        live.unsaved.remove_saved(&cut);
        live.unsaved_dates.drain(..dates.len());
        live.spares = cut.into_spares();
        drop(live);
        writer.remove_late_arrivals(&*self.blobs, &catalog, self.sizes.listed_names)?;
        if writer.has_orphans {
            writer.remove_all_orphans(&*self.blobs)
        } else {
            writer.remove_orphans(&*self.blobs, &[postings::FOLDER])
        }
    }

    fn limit_ageing(&self, through: LogTime) {
        lock(&self.live).ages_through = Some(through);
    }

    fn compact(&self, retention: Option<Duration>) -> Result<bool> {
        lock(&self.compaction).step(self, retention)
    }

    fn answer_under(&self, meter: &QueryMeter, at: Position, query: &Query) -> AnswerResult {
        let live = lock(&self.live);
        let catalog = live.current.clone().filter(|_| at <= live.applied.position);
        let (catalog, unsaved) = (catalog.ok_or(QueryError::Unavailable)?, live.unsaved.clone());
        catalog.require_whole()?;
        let is_about_time = matches!(query, Query::PositionAt(_));
        let unsaved_dates = if is_about_time { live.unsaved_dates.clone() } else { Vec::new() };
        let (oldest, newest) = (catalog.forgotten.through, live.applied.position);
        drop(live);
        let gone = Err(QueryError::TooOld { oldest, newest }.into());
        let (blobs, regions) = (&Prefetcher::new(&*self.blobs, &self.cache), &self.spec.regions);
        let snapshot = ArchiveSnapshot { blobs, catalog, unsaved, regions, at, meter };
        match query {
            _ if at < oldest => gone,
            Query::Digest { floors, .. } if floors.changes_after < oldest => gone,
            Query::PositionAt(date) => {
                let dates = &snapshot.catalog.dates;
                if unsaved_dates.first().is_none_or(|mark| *date < mark.0) {
                    meter.spend(dates.work_at(*date))?;
                }
                match dates.position_at(blobs, &unsaved_dates, *date)? {
                    // The marks that followed an earlier one may have been forgotten.
                    Ok(found) if found.unwrap_or_default() < oldest => gone,
                    Err(span) if span.through < oldest => gone,
                    Err(span) if Editions::in_force().written >= Edition::THIRD => {
                        Ok(QueryAnswer::Undated(span))
                    }
                    found => Ok(QueryAnswer::Position(found.unwrap_or_default())),
                }
            }
            Query::History { entity, after, limit } => snapshot.history(entity, *after, *limit),
            Query::Get(entities) => snapshot.get(entities),
            Query::Scan { filter, after, after_attribute, limit }
            | Query::ScanWithMarks { filter, after, after_attribute, limit } => {
                let page = ScanBuilder::new(snapshot.meter, *limit, query.lists_marks());
                scan::scan(&snapshot, filter, (after.as_ref(), after_attribute.as_ref()), page)
            }
            Query::Digest { floors, .. } => digest::digest(&snapshot, *floors, &self.spec),
            _ => Err(QueryError::Unsupported.into()),
        }
    }

    fn checkpoint(&self) -> Result<Option<Box<dyn Checkpoint>>> {
        Ok(self.export().map(|export| Box::new(export) as _))
    }

    fn checkpoint_after(&self, after: Position) -> Result<Option<Box<dyn Checkpoint>>> {
        Ok(self.export_after(after, false)?.map(|export| Box::new(export) as _))
    }

    fn backup_after(
        &self,
        after: Position,
        is_inside_base: bool,
    ) -> Result<Option<Box<dyn Checkpoint>>> {
        let export = self.export_after(after, is_inside_base)?;
        Ok(export.map(|export| Box::new(export.joining_small_objects(self.sizes)) as _))
    }

    fn replay_after(
        &self,
        after: Position,
        buckets: Buckets,
        into: ReplayTarget,
    ) -> Result<Option<Box<dyn Checkpoint>>> {
        let (own, blobs) = (self.spec.buckets, Arc::clone(&self.blobs));
        let holds_them = own.start <= buckets.start && buckets.end <= own.end;
        // Short of the purge, it would lack some markers.
        let least = match Bug::DonateShortOfPurge.is_planted() {
            true => after,
            false => after.max(into.purged_through),
        };
        let saved = self.saved_catalog().filter(|it| holds_them && it.mark.position >= least);
        let (wanted, now) = ((buckets, after, into), lock(&self.live).date);
        let export = saved.map(|it| ReplayExport::new(blobs, it, wanted, now, &self.spec));
        Ok(export.transpose()?.map(|export| Box::new(export) as _))
    }

    fn lookalikes(&self, through: Position) -> Result<Option<crate::KeySearch>> {
        self.search_for_lookalikes(through)
    }

    fn inherit(&self, span: &FeedBatch, history: &ReplayedHistory) {
        self.inherit_history(span, history);
    }

    fn restore(&self, chunk: &Chunk) -> Result<()> {
        let mut compaction = lock(&self.compaction);
        *compaction = Compaction::default();
        let (mut writer, blobs) = (lock(&self.writer), &*self.blobs);
        let incoming = writer.incoming.take().filter(|incoming| incoming.chunks == chunk.number);
        let incoming = incoming.ok_or(StoreError::BadCheckpoint);
        writer.incoming = Some(match ChunkBody::unpack(chunk)? {
            ChunkBody::Begin(prefix) => self.begin_restore(&mut writer, prefix)?,
            ChunkBody::End(mark, time) => {
                return self.replace(&mut writer, incoming?.end(mark, time)?, true);
            }
            body => {
                let mut incoming = incoming?;
                if incoming.take(blobs, self.sizes, body)? && incoming.is_incremental {
                    self.extend(&mut writer, &mut incoming.catalog)?;
                }
                incoming
            }
        });
        Ok(())
    }

    fn stage(&self, history: RestoredHistory, chunk: &Chunk) -> Result<()> {
        self.stage_chunk(history, chunk)
    }

    fn staged(&self) -> Option<RestoredHistory> {
        lock(&self.live).staged.as_ref().map(|(history, _)| *history)
    }

    fn scrub(&self, throttle: ScrubThrottle<'_>) -> Result<()> {
        // A pass may take months. So it leaves what is added meanwhile to the next, and begins
        // anywhere, or restarts would keep it among the oldest objects.
        let saved = Arc::clone(&lock(&self.live).saved);
        let mut slots = saved.slots();
        let first = codec::fingerprint(&saved.mark) as usize % slots.len().max(1);
        slots.rotate_left(first);
        // Holding a catalog keeps its files, so a catalog is held for only one file at a time.
        drop(saved);
        let mut outcome = Ok(());
        for slot in slots {
            let catalog = Arc::clone(&lock(&self.live).saved);
            let Some(file) = catalog.file(slot) else { continue };
            let goes_on = match file.scrub(&*self.blobs, throttle) {
                Err(error @ StoreError::Unreadable(_)) => {
                    outcome = Err(error);
                    throttle(meridian_storage::SCRUB_BYTES)
                }
                other => other?,
            };
            if !goes_on {
                break;
            }
        }
        outcome
    }
}
