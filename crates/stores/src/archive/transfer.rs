//! A checkpoint of the archive: its saved objects after some position, and then its watermark.
//!
//! Copies end their objects at different positions, so the donor cuts the one that spans the
//! recipient's. The rest go byte for byte, and the recipient numbers and indexes their row groups.
//! Each object carries the watermark of its save, so the recipient is a sound, lagging copy after
//! each one. Any sibling can go on from there.
//!
//! For a backup, the donor also joins small objects into one, since the recipient commits each.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use meridian_model::{Edition, Editions, LogTime, Position, codec};
use meridian_protocol::records::Watermark;
use serde::{Deserialize, Serialize};

use super::FORMAT;
use super::blob_store::{BlobStore, Upload};
use super::catalog::{ArchiveSizes, Catalog};
use super::columns::ArchiveRow;
use super::compaction::TierMerges;
use super::date_index::DateMark;
use super::file::{FileRef, read_each};
use super::names::AttributeMask;
use super::object::{ObjectMeta, RowGroupMeta, WritesChecksum};
use super::object_writer::ObjectWriter;
use super::postings::{GroupPosting, PostingHash};
use super::trim::Forgotten;
use super::write_buffer::WriteBuffer;
use crate::StoreError::BadCheckpoint;
use crate::{Checkpoint, Chunk, MemoryDisk, Result};

/// An object is held in memory while it is indexed. No save is nearly this large.
const OBJECT_BYTES: u64 = 1 << 30;

/// The most objects that are joined into one. The recipient hears nothing while they are read.
const MOST_JOINED: usize = 1_024;

/// A chunk's contents, after its number.
#[derive(Serialize, Deserialize)]
pub(super) enum ChunkBody {
    /// What the recipient must already have. `None` replaces all that it has.
    Begin(Option<(Position, Option<WritesChecksum>)>),
    /// The next bytes of an object.
    Of(Arc<ObjectMeta>, Bytes),
    End(Watermark, LogTime),
    /// The next marks of the date index. Those through a watermark come before whatever reaches it.
    Dates(Vec<DateMark>),
    /// Comes before the objects of a base.
    Forgotten(Forgotten),
}

impl ChunkBody {
    pub(super) fn pack(&self, number: u64) -> Chunk {
        let last = matches!(self, Self::End(..));
        Chunk { number, data: codec::seal(FORMAT, &(number, self)).into(), last }
    }

    pub(super) fn unpack(chunk: &Chunk) -> Result<Self> {
        let (number, piece): (u64, Self) =
            codec::unseal(FORMAT, &chunk.data).map_err(|_| BadCheckpoint)?;
        let agrees = number == chunk.number
            && (number == 0) == matches!(piece, Self::Begin(_))
            && chunk.last == matches!(piece, Self::End(..));
        agrees.then_some(piece).ok_or(BadCheckpoint)
    }
}

pub(super) struct ArchiveExport {
    /// Holding the catalog keeps its files from being deleted.
    catalog: Arc<Catalog>,
    blobs: Arc<dyn BlobStore>,
    /// The unsent chunks that come before any object.
    begin: VecDeque<ChunkBody>,
    /// The marks that have been read and not sent, and the position of the last that was read.
    dates: (VecDeque<DateMark>, Position),
    unsent: VecDeque<(Arc<ObjectMeta>, Arc<dyn BlobStore>)>,
    chunk_bytes: usize,
    chunks: u64,
    /// The size and checksum of what has been read of the current object, and what of that is unsent.
    read: (FileRef, Bytes),
    /// `None` unless small objects are joined.
    joining: Option<ArchiveSizes>,
}

impl ArchiveExport {
    pub(super) fn whole(
        blobs: &Arc<dyn BlobStore>,
        catalog: Arc<Catalog>,
        chunk_bytes: usize,
    ) -> Self {
        let unsent = catalog.objects.iter().map(|it| (Arc::clone(it), Arc::clone(blobs))).collect();
        let mut begin = VecDeque::from([ChunkBody::Begin(None)]);
        let (forgotten, read) = (catalog.forgotten, Default::default());
        begin
            .extend((forgotten != Forgotten::default()).then_some(ChunkBody::Forgotten(forgotten)));
        let (blobs, dates) = (Arc::clone(blobs), Default::default());
        Self { catalog, blobs, begin, dates, unsent, chunk_bytes, chunks: 0, read, joining: None }
    }

    /// A sibling must not be sent joined objects, since a retention deletes only whole ones.
    pub(super) fn joining_small_objects(self, sizes: ArchiveSizes) -> Self {
        Self { joining: Some(sizes), ..self }
    }

    /// Replaces the next objects by one in memory, if several in a row are small. They are all of one
    /// timeline, so the recipient still learns the last write of each.
    fn join_next_objects(&mut self, sizes: ArchiveSizes) -> Result<()> {
        let Some((first, _)) = self.unsent.front() else { return Ok(()) };
        let joinable = self.unsent.iter().take(MOST_JOINED).take_while(|(object, blobs)| {
            Arc::ptr_eq(blobs, &self.blobs)
                && object.file.bytes < sizes.small_object_bytes
                && object.first_position > self.catalog.forgotten.through
                && object.saved.0.hash.timeline == first.saved.0.hash.timeline
        });
        let joinable = Vec::from_iter(joinable.map(|(object, _)| Arc::clone(object)));
        if joinable.len() < 2 {
            return Ok(());
        }
        let (mut writes, mut memory, mut count) = (WriteBuffer::default(), 0, 0);
        let files = read_each(&*self.blobs, joinable.iter().map(|object| &object.file));
        for (object, file) in joinable.iter().zip(files) {
            for (group, bytes) in object.split(file?)? {
                object.scan((&group, bytes), "", None, |row| memory += writes.push(row))?;
            }
            count += 1;
            if memory >= sizes.joined_bytes {
                break;
            }
        }
        let joined = in_memory(&writes, &joinable[count - 1], sizes)?;
        self.unsent.drain(..count);
        self.unsent.push_front(joined);
        Ok(())
    }

    /// Leaves out the writes through `after`, unless that is 0: an import may yet be undone there.
    /// Nor if the changes just after it are forgotten: the recipient must then take the base,
    /// unless it has just the start of one. The rest of any base fits that, since a base keeps the last
    /// write of every cell, and each last removal.
    pub(super) fn after(
        mut self,
        after: Position,
        is_inside_base: bool,
        sizes: ArchiveSizes,
    ) -> Result<Self> {
        if after == Position::ZERO {
            self.begin[0] = ChunkBody::Begin(Some(Default::default()));
        }
        let forgotten = Some(self.catalog.forgotten).filter(|it| after < it.through);
        if after == Position::ZERO || (forgotten.is_some() && !is_inside_base) {
            return Ok(self);
        }
        let mut skipped = self.catalog.forgotten.writes;
        while let Some((object, blobs)) =
            self.unsent.pop_front_if(|(object, _)| object.first_position <= after)
        {
            skipped += object.writes;
            if object.last_position > after {
                let rest = cut(&object, &*blobs, after, sizes)?;
                skipped -= rest.0.writes;
                self.unsent.push_front(rest);
            }
        }
        let skipped = Some(skipped).filter(|_| !self.catalog.forgotten.is_uncounted);
        let mut begin = VecDeque::from([ChunkBody::Begin(Some((after, skipped)))]);
        begin.extend(forgotten.map(ChunkBody::Forgotten));
        // The recipient may have stopped before that mark was made. Release 0.3.0 would refuse it.
        let span_end = self.catalog.dates.span_end_at(&*self.blobs, after)?;
        let span_end = span_end.filter(|_| Editions::in_force().written >= Edition::THIRD);
        Ok(Self { begin, dates: (span_end.into_iter().collect(), after), ..self })
    }

    /// A chunk's worth of the marks that the next object's watermark covers, or the checkpoint's.
    fn next_dates(&mut self) -> Result<Vec<DateMark>> {
        let (unsent, read_through) = &mut self.dates;
        if unsent.is_empty() {
            *unsent = self.catalog.dates.next_marks(&*self.blobs, *read_through)?.into();
            *read_through = unsent.back().map_or(*read_through, |mark| mark.1);
        }
        let next = self.unsent.front().map_or(self.catalog.mark, |(object, _)| object.saved.0);
        let due = unsent.partition_point(|mark| mark.1 <= next.position);
        Ok(unsent.drain(..due.min(self.chunk_bytes.div_ceil(size_of::<DateMark>()))).collect())
    }

    fn next_piece(&mut self) -> Result<ChunkBody> {
        if let Some(begin) = self.begin.pop_front() {
            return Ok(begin);
        }
        if let Some(sizes) = self.joining {
            self.join_next_objects(sizes)?;
        }
        let dates = self.next_dates()?;
        if !dates.is_empty() {
            return Ok(ChunkBody::Dates(dates));
        }
        let Some((object, blobs)) = self.unsent.front().cloned() else {
            return Ok(ChunkBody::End(self.catalog.mark, self.catalog.time));
        };
        let (seen, held) = &mut self.read;
        if held.is_empty() {
            let wanted =
                if blobs.is_remote() { blobs.sequential_bytes() } else { self.chunk_bytes };
            *held = object.file.read_next(&*blobs, seen, wanted)?;
        }
        let bytes = held.split_to(self.chunk_bytes.min(held.len()));
        if seen.bytes == object.file.bytes && held.is_empty() {
            self.unsent.pop_front();
            self.read = Default::default();
        }
        Ok(ChunkBody::Of(object, bytes))
    }
}

/// An object in memory, of the writes that `object` has after a position.
fn cut(
    object: &ObjectMeta,
    blobs: &dyn BlobStore,
    after: Position,
    sizes: ArchiveSizes,
) -> Result<(Arc<ObjectMeta>, Arc<dyn BlobStore>)> {
    let mut later = WriteBuffer::default();
    for (group, bytes) in object.read_groups(blobs)? {
        object.scan((&group, bytes), "", None, |row| {
            if row.position > after {
                later.push(row);
            }
        })?;
    }
    in_memory(&later, object, sizes)
}

/// An object of `writes`, which end with those of `last`, and so have its watermark.
fn in_memory(
    writes: &WriteBuffer,
    last: &ObjectMeta,
    sizes: ArchiveSizes,
) -> Result<(Arc<ObjectMeta>, Arc<dyn BlobStore>)> {
    let (object, bytes) = ObjectWriter::in_memory(writes, sizes)?.expect("it has a last write");
    let memory = MemoryDisk::default();
    memory.set_file(&object.file.path, Some(bytes))?;
    Ok((ObjectMeta { saved: last.saved, ..object }.into(), Arc::new(memory)))
}

impl Checkpoint for ArchiveExport {
    fn mark(&self) -> Watermark {
        self.catalog.mark
    }

    fn next_chunk(&mut self) -> Result<Chunk> {
        let chunk = self.next_piece()?.pack(self.chunks);
        self.chunks += 1;
        Ok(chunk)
    }
}

impl Catalog {
    /// Whether it has only the start of a base, which is the state at no position.
    pub(super) fn is_inside_base(&self) -> bool {
        self.mark.position < self.forgotten.through
    }
}

pub(super) struct ArchiveRestore {
    pub(super) chunks: u64,
    /// Whether each object is to be committed as it arrives.
    pub(super) is_incremental: bool,
    /// Even those of a base. That is for a backup, which answers no queries.
    pub(super) keeps_base_part: bool,
    pub(super) catalog: Catalog,
    arriving: Option<ArrivingObject>,
    merges: TierMerges,
}

struct ArrivingObject {
    upload: Box<dyn Upload>,
    /// Its size and checksum so far.
    file: FileRef,
    bytes: Vec<u8>,
}

impl ArchiveRestore {
    pub(super) fn onto(catalog: Catalog, is_incremental: bool) -> Self {
        Self {
            chunks: 1,
            is_incremental,
            keeps_base_part: false,
            catalog,
            arriving: None,
            merges: TierMerges::default(),
        }
    }

    /// Takes a chunk other than the first or the last. Returns whether the catalog has reached a
    /// later watermark.
    pub(super) fn take(
        &mut self,
        blobs: &dyn BlobStore,
        sizes: ArchiveSizes,
        body: ChunkBody,
    ) -> Result<bool> {
        let has_advanced = match body {
            ChunkBody::Of(object, piece) => {
                self.receive(blobs, sizes, Arc::unwrap_or_clone(object), &piece)?
            }
            ChunkBody::Dates(marks) => self.receive_dates(blobs, sizes, marks).map(|()| false)?,
            ChunkBody::Forgotten(forgotten) if self.catalog.mark.position == Position::ZERO => {
                (self.catalog.forgotten, self.chunks) = (forgotten, self.chunks + 1);
                false
            }
            ChunkBody::Forgotten(Forgotten { through, .. }) if self.catalog.is_inside_base() => {
                let own = &mut self.catalog.forgotten.through;
                (*own, self.chunks) = (through.max(*own), self.chunks + 1);
                false
            }
            ChunkBody::Begin(_) | ChunkBody::End(..) | ChunkBody::Forgotten(_) => {
                return Err(BadCheckpoint);
            }
        };
        if has_advanced {
            while let Some(merge) = self.merges.step(blobs, sizes, &self.catalog)? {
                self.catalog.replace_runs(merge)?;
            }
        }
        Ok(has_advanced && (!self.catalog.is_inside_base() || self.keeps_base_part))
    }

    pub(super) fn end(mut self, mark: Watermark, time: LogTime) -> Result<Catalog> {
        if self.arriving.is_some() || mark.position < self.catalog.forgotten.through {
            return Err(BadCheckpoint);
        }
        self.advance(mark, time).map(|()| self.catalog)
    }

    fn advance(&mut self, mark: Watermark, time: LogTime) -> Result<()> {
        let reached = self.catalog.mark.position.max(self.catalog.dates.last_position());
        // An object that a replay saved is in no fold.
        if (mark.fold < self.catalog.mark.fold && mark.destination().is_none())
            || mark.position < reached
        {
            return Err(BadCheckpoint);
        }
        (self.catalog.mark, self.catalog.time) = (mark, time);
        Ok(())
    }

    fn receive_dates(
        &mut self,
        blobs: &dyn BlobStore,
        sizes: ArchiveSizes,
        marks: Vec<DateMark>,
    ) -> Result<()> {
        self.chunks += 1;
        if !marks.is_sorted_by_key(|(_, position)| position)
            || marks.first().is_none_or(|it| it.1 < self.catalog.dates.last_position())
        {
            return Err(BadCheckpoint);
        }
        self.catalog.dates.append(blobs, sizes.date_marks, marks)
    }

    /// Returns whether the catalog has reached a later watermark.
    fn receive(
        &mut self,
        blobs: &dyn BlobStore,
        sizes: ArchiveSizes,
        mut object: ObjectMeta,
        piece: &[u8],
    ) -> Result<bool> {
        self.chunks += 1;
        object.groups = self.catalog.groups()..self.catalog.groups();
        let mut arriving = match self.arriving.take() {
            Some(begun) => begun,
            None => {
                // The path is recomputed here, so that a chunk cannot choose where it is written.
                let file = FileRef { path: blobs.unused_path(object.path()), ..FileRef::default() };
                ArrivingObject { upload: blobs.upload(&file.path)?, file, bytes: Vec::new() }
            }
        };
        arriving.upload.write(piece)?;
        arriving.file.extend(piece);
        arriving.bytes.extend_from_slice(piece);
        if arriving.file.bytes < object.file.bytes.min(OBJECT_BYTES) {
            self.arriving = Some(arriving);
            return Ok(false);
        }
        let ArrivingObject { upload, file, bytes } = arriving;
        if (file.bytes, file.crc32c) != (object.file.bytes, object.file.crc32c) {
            return Err(BadCheckpoint);
        }
        object.file = file;
        let postings = self.index(&mut object, bytes.into())?;
        let has_advanced = !object.is_imported();
        if has_advanced {
            self.advance(object.saved.0, object.saved.1)?;
        }
        upload.finish()?;
        self.catalog.add(blobs, sizes, object, postings).map(|()| has_advanced)
    }

    /// Checks that an object follows the catalog, numbers its row groups, and returns its postings.
    fn index(&mut self, object: &mut ObjectMeta, bytes: Bytes) -> Result<Vec<GroupPosting>> {
        let (reached, positions) =
            (self.catalog.mark.position, object.first_position..=object.last_position);
        let mut follows = if object.is_imported() {
            reached == Position::ZERO
        } else {
            reached < object.first_position && object.last_position <= object.saved.0.position
        };
        let (names, mut postings) = (&mut self.catalog.names, Vec::<GroupPosting>::new());
        let mut greatest_mark = None;
        let mut visit = |nth, row: ArchiveRow<'_>| {
            greatest_mark = greatest_mark.max(row.precedence.mark());
            follows &= positions.contains(&row.position);
            let mut touched =
                if row.removed { AttributeMask::REMOVAL } else { AttributeMask::NOTHING };
            row.changes.iter().for_each(|(name, _)| touched.add(names.learn(name)));
            let (key, group) =
                (PostingHash::of(row.entity.as_bytes()), object.groups.start.plus(nth));
            match postings.last_mut().filter(|last| (last.key, last.group) == (key, group)) {
                Some(last) => last.touched.add(touched),
                None => postings.push(GroupPosting { key, group, touched }),
            }
        };
        let groups = object.split(bytes).map_err(|_| BadCheckpoint)?;
        // An import has no postings, so its rows need not be decoded.
        let is_indexed =
            |group: &RowGroupMeta| !object.is_imported() || group.most_position > Position::ZERO;
        for (nth, (group, bytes)) in groups.iter().enumerate().filter(|(_, it)| is_indexed(&it.0)) {
            let scanned = object.scan((group, bytes.clone()), "", None, |row| visit(nth, row));
            scanned.map_err(|_| BadCheckpoint)?;
        }
        if !follows || groups.is_empty() {
            return Err(BadCheckpoint);
        }
        object.greatest_mark = greatest_mark;
        object.groups.end = object.groups.start.plus(groups.len());
        Ok(postings)
    }
}
