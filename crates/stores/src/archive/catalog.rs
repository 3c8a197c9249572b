//! The archive's files at one moment, and the manifest that commits them.
//!
//! `manifest.json` is the only file that is ever replaced, and replacing it is the atomic step of a
//! save. It lists the newest objects directly, and the rest through immutable *pages*, like
//! Iceberg's manifest list, so that a save does not rewrite the whole list.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use meridian_model::codec::Trailing;
use meridian_model::{LogTime, Mark, codec};
use meridian_protocol::records::Watermark;
use meridian_storage::volume::{FileSystem, Volume};
use serde::{Deserialize, Serialize};

use super::FORMAT;
use super::blob_store::{BlobStore, damaged};
use super::date_index::DateIndex;
use super::file::{FileRef, read_each};
use super::names::AttributeBits;
use super::object::{ObjectMeta, WritesChecksum};
use super::object_writer::ObjectWriter;
use super::postings::{GroupNumber, GroupPosting, PostingRun, RunHeader, RunMerge};
use super::trim::{DailyBase, Forgotten};
use super::write_buffer::WriteBuffer;
use crate::{Result, StoreError, Tuning};

pub const MANIFEST: &str = "manifest.json";
pub(super) const PAGE_FOLDER: &str = "pages";

/// Size limits. They shrink with the memory budget, so that tests reach every boundary.
#[derive(Clone, Copy)]
pub(super) struct ArchiveSizes {
    /// The raw size of a row group. A lookup decodes at least one row group.
    pub(super) group_bytes: usize,
    pub(super) block_len: usize,
    /// The postings that a merge moves in one step: several times what a save can add.
    pub(super) merge_postings: usize,
    page_objects: usize,
    /// The marks in one file of the date index: at the most, those of 50 minutes of a busy log.
    pub(super) date_marks: usize,
    /// The names in one look for late arrivals. S3 gives a thousand for one request.
    pub(super) listed_names: usize,
    /// A backup and a restore join objects that are smaller than this, since each costs round trips.
    pub(super) small_object_bytes: u64,
    /// The memory that the writes of one joined object may take.
    pub(super) joined_bytes: usize,
}

impl ArchiveSizes {
    pub(super) fn new(Tuning { save_bytes, .. }: &Tuning) -> Self {
        Self {
            group_bytes: (save_bytes / 8).min(128 << 10),
            block_len: (save_bytes >> 10).clamp(2, 512),
            merge_postings: save_bytes / 16,
            page_objects: (save_bytes >> 11).clamp(2, 256),
            date_marks: (save_bytes >> 4).min(1 << 20),
            listed_names: (save_bytes >> 9).clamp(8, 1_000),
            small_object_bytes: (save_bytes / 32) as u64,
            joined_bytes: save_bytes / 2,
        }
    }
}

#[derive(Clone, Default)]
pub(super) struct Catalog {
    pub(super) mark: Watermark,
    pub(super) time: LogTime,
    pub(super) names: AttributeBits,
    /// In order of position, with no write in two of them.
    pub(super) objects: Vec<Arc<ObjectMeta>>,
    /// Oldest first. Together they index each row group once, apart from those of the import.
    pub(super) runs: Vec<Arc<PostingRun>>,
    pub(super) dates: DateIndex,
    pub(super) forgotten: Forgotten,
    pub(super) base: DailyBase,
    pages: Vec<FileRef>,
    /// How many of the objects are listed in pages.
    paged: usize,
    /// How many of the first pages have yet to be read, and why. Their objects are not in `objects`,
    /// so it can only be added to and committed.
    unread: Option<(usize, String)>,
}

pub(super) enum FileSlot {
    Object(usize),
    Run(usize),
    Page(usize),
    Dates(usize),
    Base(usize),
}

#[derive(Serialize, Deserialize)]
pub(super) struct ArchiveManifest {
    format: u8,
    saved: Watermark,
    log_time: LogTime,
    pages: Vec<FileRef>,
    objects: Vec<Arc<ObjectMeta>>,
    index: Vec<RunHeader>,
    attributes: AttributeBits,
    /// The CRC of the other fields, in the binary encoding.
    checksum: u32,
    /// These three are absent from version 6.
    dates: Trailing<DateIndex>,
    forgotten: Trailing<Forgotten>,
    base: Trailing<DailyBase>,
}

impl ArchiveManifest {
    fn with_checksum(&mut self) {
        self.checksum = 0;
        // The binary encoding leaves these out.
        let marks = self.objects.iter().filter_map(|object| object.greatest_mark);
        let append = |sum, mark: Mark| crc32c::crc32c_append(sum, &mark.get().to_le_bytes());
        self.checksum = marks.fold(crc32c::crc32c(&codec::encode(self)), append);
    }

    fn parse(json: &[u8]) -> Result<Self> {
        #[derive(Deserialize)]
        struct AnyVersion {
            format: u8,
        }
        let AnyVersion { format } =
            serde_json::from_slice(json).map_err(|why| damaged(MANIFEST, why))?;
        let damage = match Self::parse_as(format, json) {
            Ok(manifest) => return Ok(FORMAT.check(format).map(|()| manifest)?),
            Err(damage) => damage,
        };
        // If the checksum is valid for another version, then the version number is corrupt.
        if FORMAT.readable().any(|version| Self::parse_as(version, json).is_ok()) {
            return Err(damage);
        }
        Err(FORMAT.check(format).map_or_else(StoreError::from, |()| damage))
    }

    fn parse_as(format: u8, json: &[u8]) -> Result<Self> {
        let manifest: Self = serde_json::from_slice(json).map_err(|why| damaged(MANIFEST, why))?;
        let claimed = manifest.checksum;
        let mut manifest = Self { format, ..manifest };
        manifest.with_checksum();
        if manifest.checksum != claimed {
            return Err(damaged(MANIFEST, codec::DecodeError::Checksum));
        }
        Ok(manifest)
    }
}

/// See [`crate::saved_in`].
pub(crate) fn saved_in(folder: &Path) -> Result<Watermark> {
    saved_by(&FileSystem.read_whole(&folder.join(MANIFEST))?)
}

/// The paths of its pages, and of the objects that are on none. A damaged manifest names nothing.
#[cfg(feature = "s3")]
pub(crate) fn files_named_by(manifest: &[u8]) -> Vec<String> {
    let Ok(manifest) = ArchiveManifest::parse(manifest) else { return Vec::new() };
    let objects = manifest.objects.iter().map(|it| &it.file);
    manifest.pages.iter().chain(objects).map(|it| it.path.clone()).collect()
}

pub(crate) fn saved_by(manifest: &[u8]) -> Result<Watermark> {
    Ok(ArchiveManifest::parse(manifest)?.saved)
}

#[derive(Serialize, Deserialize)]
pub(super) struct ManifestPage {
    objects: Vec<Arc<ObjectMeta>>,
}

fn objects_in(blobs: &dyn BlobStore, pages: &[FileRef]) -> Result<Vec<Arc<ObjectMeta>>> {
    let mut objects = Vec::new();
    for (file, page) in pages.iter().zip(read_each(blobs, pages)) {
        let page: ManifestPage =
            serde_json::from_slice(&page?).map_err(|why| damaged(&file.path, why))?;
        objects.extend(page.objects);
    }
    Ok(objects)
}

fn json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("a manifest is plain JSON")
}

impl Catalog {
    pub(super) fn empty(mark: Watermark) -> Self {
        Self { mark, ..Self::default() }
    }

    /// Reads the manifest, given the size of each file on the blob store.
    #[cfg(feature = "s3")]
    pub(super) fn load(blobs: &dyn BlobStore, sizes: &BTreeMap<String, u64>) -> Result<Self> {
        let catalog = Self::load_to_extend(blobs, sizes)?;
        catalog.require_whole().map(|()| catalog)
    }

    /// The same, but it leaves the pages unread if the server refuses one.
    pub(super) fn load_to_extend(
        blobs: &dyn BlobStore,
        sizes: &BTreeMap<String, u64>,
    ) -> Result<Self> {
        let size = sizes.get(MANIFEST).ok_or_else(|| damaged(MANIFEST, "it is missing"))?;
        let manifest = ArchiveManifest::parse(&blobs.read(MANIFEST, 0..*size)?)?;
        // Only a page gives the next row group's number, if an import has filled them exactly.
        let has_groups = !(manifest.objects.is_empty() && manifest.index.is_empty());
        let (objects, unread) = match objects_in(blobs, &manifest.pages) {
            Err(StoreError::Unreadable(why)) if has_groups => {
                (Vec::new(), Some((manifest.pages.len(), why)))
            }
            read => (read?, None),
        };
        let runs = manifest.index.into_iter().map(|run| PostingRun::open(blobs, run).map(Arc::new));
        let catalog = Self {
            mark: manifest.saved,
            time: manifest.log_time,
            names: manifest.attributes,
            runs: runs.collect::<Result<_, _>>()?,
            dates: manifest.dates.0.unwrap_or_default(),
            forgotten: manifest.forgotten.0.unwrap_or_default(),
            base: manifest.base.0.unwrap_or_default(),
            pages: manifest.pages,
            paged: objects.len(),
            objects: [objects, manifest.objects].concat(),
            unread,
        };
        for FileRef { path, bytes, .. } in catalog.files() {
            match sizes.get(path) {
                Some(size) if size == bytes => {}
                Some(size) if size > bytes => return Err(damaged(path, "it has grown")),
                // The listing may be wrong, so only a read says that it is missing or short.
                _ => drop(blobs.read(path, bytes.saturating_sub(1)..*bytes)?),
            }
        }
        Ok(catalog)
    }

    pub(super) fn is_whole(&self) -> bool {
        self.unread.is_none()
    }

    pub(super) fn require_whole(&self) -> Result<()> {
        self.unread.as_ref().map_or(Ok(()), |(_, why)| Err(StoreError::Unreadable(why.clone())))
    }

    pub(super) fn read_pages(&mut self, blobs: &dyn BlobStore) -> Result<()> {
        let unread = self.unread.as_ref().map_or(0, |(count, _)| *count);
        let oldest = objects_in(blobs, &self.pages[..unread])?;
        (self.paged, self.unread) = (self.paged + oldest.len(), None);
        self.objects.splice(..0, oldest);
        Ok(())
    }

    /// Makes this the catalog that a restart will find.
    pub(super) fn commit(&mut self, blobs: &dyn BlobStore, sizes: ArchiveSizes) -> Result<()> {
        while let Some(objects) = self.objects.get(self.paged..self.paged + sizes.page_objects) {
            let page = json(&ManifestPage { objects: objects.into() });
            let mut file = FileRef::default();
            file.extend(&page);
            let path = format!("{PAGE_FOLDER}/{:08}-{:08x}.json", self.pages.len(), file.crc32c);
            file.path = blobs.unused_path(path);
            blobs.put(&file.path, page.into())?;
            self.pages.push(file);
            self.paged += sizes.page_objects;
        }
        let mut manifest = ArchiveManifest {
            format: FORMAT.version(),
            saved: self.mark,
            log_time: self.time,
            pages: self.pages.clone(),
            objects: self.objects[self.paged..].into(),
            index: self.runs.iter().map(|run| run.header.clone()).collect(),
            attributes: self.names.clone(),
            checksum: 0,
            dates: Trailing(Some(self.dates.clone())),
            forgotten: Trailing(Some(self.forgotten)),
            base: Trailing(Some(self.base.clone())),
        };
        manifest.with_checksum();
        blobs.put(MANIFEST, json(&manifest).into())
    }

    /// Writes and indexes one more object, unless there are no `writes`.
    pub(super) fn append(
        &mut self,
        blobs: &dyn BlobStore,
        sizes: ArchiveSizes,
        writes: &WriteBuffer,
    ) -> Result<()> {
        let Some(writer) = ObjectWriter::begin(blobs, writes, self.groups(), sizes)? else {
            return Ok(());
        };
        let (object, postings) = writer.write(&mut self.names)?;
        self.add(blobs, sizes, ObjectMeta { saved: (self.mark, self.time), ..object }, postings)
    }

    /// Lists and indexes an object that is durable.
    pub(super) fn add(
        &mut self,
        blobs: &dyn BlobStore,
        sizes: ArchiveSizes,
        object: ObjectMeta,
        postings: Vec<GroupPosting>,
    ) -> Result<()> {
        if object.is_imported() {
            self.objects.push(object.into());
            return Ok(());
        }
        let groups = object.groups.clone();
        let run = PostingRun::create(blobs, &object.file, groups, postings, sizes.block_len)?;
        self.objects.push(object.into());
        self.runs.push(run.into());
        Ok(())
    }

    /// Finishes a complete merge, and lists its run in place of its inputs, unless those have gone.
    pub(super) fn replace_runs(&mut self, merge: RunMerge) -> Result<()> {
        if let Some(inputs) = merge.place_among(&self.runs) {
            self.runs.splice(inputs, [merge.finish()?.into()]);
        }
        Ok(())
    }

    pub(super) fn replace_first_objects(&mut self, count: usize, with: &[Arc<ObjectMeta>]) {
        assert!(self.is_whole(), "the objects of unread pages would be lost");
        self.objects.splice(..count, with.iter().cloned());
        (self.pages, self.paged) = (Vec::new(), 0);
    }

    /// Of every write that it has ever had.
    pub(super) fn checksum(&self) -> WritesChecksum {
        assert!(self.is_whole(), "it would leave out the objects of unread pages");
        self.forgotten.writes + self.objects.iter().map(|it| it.writes).sum::<WritesChecksum>()
    }

    /// The number of the next row group. A base may leave some unused, which its run still covers.
    pub(super) fn groups(&self) -> GroupNumber {
        let indexed = self.runs.last().map(|run| run.header.groups.end);
        self.objects.last().map(|object| object.groups.end).max(indexed).unwrap_or_default()
    }

    /// The index of the object that has a row group.
    pub(super) fn object_with(&self, group: GroupNumber) -> usize {
        self.objects.partition_point(|object| object.groups.end <= group)
    }

    pub(super) fn imported(&self) -> &[Arc<ObjectMeta>] {
        &self.objects[..self.objects.partition_point(|object| object.is_imported())]
    }

    pub(super) fn files(&self) -> impl Iterator<Item = &FileRef> {
        let objects = self.objects.iter().chain(&self.base.objects).map(|object| &object.file);
        let runs = self.runs.iter().map(|run| &run.header.file);
        objects.chain(runs).chain(&self.pages).chain(self.dates.0.iter().map(|it| &it.file))
    }

    /// Where each file is listed. Adding files to one list moves none in another.
    pub(super) fn slots(&self) -> Vec<FileSlot> {
        let objects = (0..self.objects.len()).map(FileSlot::Object);
        let runs = (0..self.runs.len()).map(FileSlot::Run);
        let dates = (0..self.dates.0.len()).map(FileSlot::Dates);
        let pages = (0..self.pages.len()).map(FileSlot::Page);
        let base = (0..self.base.objects.len()).map(FileSlot::Base);
        objects.chain(runs).chain(pages).chain(dates).chain(base).collect()
    }

    pub(super) fn file(&self, slot: FileSlot) -> Option<&FileRef> {
        match slot {
            FileSlot::Object(nth) => self.objects.get(nth).map(|object| &object.file),
            FileSlot::Run(nth) => self.runs.get(nth).map(|run| &run.header.file),
            FileSlot::Base(nth) => self.base.objects.get(nth).map(|object| &object.file),
            FileSlot::Page(nth) => self.pages.get(nth),
            FileSlot::Dates(nth) => self.dates.0.get(nth).map(|it| &it.file),
        }
    }
}
