//! A checkpoint of the archive: its saved objects and runs, byte for byte, and then its watermark.

use std::sync::Arc;

use bytes::Bytes;
use meridian_model::{LogTime, codec};
use meridian_protocol::records::Watermark;
use serde::{Deserialize, Serialize};

use super::FORMAT;
use super::blob_store::{BlobStore, Upload};
use super::catalog::Catalog;
use super::file::FileRef;
use super::names::AttributeBits;
use super::object::ObjectMeta;
use super::postings::{PostingRun, RunHeader};
use crate::StoreError::BadCheckpoint;
use crate::{Checkpoint, Chunk, Result};

/// A chunk's contents, after its number.
#[derive(Serialize, Deserialize)]
pub(super) enum ChunkBody {
    /// The next bytes of a file.
    Of(TransferFile, Bytes),
    End(Watermark, LogTime, AttributeBits),
}

impl ChunkBody {
    pub(super) fn unpack(chunk: &Chunk) -> Result<Self> {
        let (number, piece): (u64, Self) =
            codec::unseal(FORMAT, &chunk.data).map_err(|_| BadCheckpoint)?;
        let agrees = number == chunk.number && chunk.last == matches!(piece, Self::End(..));
        agrees.then_some(piece).ok_or(BadCheckpoint)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum TransferFile {
    Object(Arc<ObjectMeta>),
    Run(RunHeader),
}

impl TransferFile {
    fn file(&self) -> &FileRef {
        match self {
            Self::Object(object) => &object.file,
            Self::Run(run) => &run.file,
        }
    }
}

pub(super) struct ArchiveExport {
    blobs: Arc<dyn BlobStore>,
    /// Holding the catalog keeps its files from being deleted.
    catalog: Arc<Catalog>,
    chunk_bytes: usize,
    chunks: u64,
    parts: usize,
    /// The size and checksum of what has been sent of the current file.
    sent: FileRef,
}

impl ArchiveExport {
    pub(super) fn new(
        blobs: Arc<dyn BlobStore>,
        catalog: Arc<Catalog>,
        chunk_bytes: usize,
    ) -> Self {
        Self { blobs, catalog, chunk_bytes, chunks: 0, parts: 0, sent: FileRef::default() }
    }

    fn next_piece(&mut self) -> Result<ChunkBody> {
        let Catalog { mark, time, names, objects, runs, .. } = &*self.catalog;
        let part = match self.parts.checked_sub(objects.len()).map(|run| runs.get(run)) {
            None => TransferFile::Object(Arc::clone(&objects[self.parts])),
            Some(Some(run)) => TransferFile::Run(run.header.clone()),
            Some(None) => return Ok(ChunkBody::End(*mark, *time, names.clone())),
        };
        let bytes = part.file().read_next(&*self.blobs, &mut self.sent, self.chunk_bytes)?;
        if self.sent.bytes == part.file().bytes {
            (self.parts, self.sent) = (self.parts + 1, FileRef::default());
        }
        Ok(ChunkBody::Of(part, bytes))
    }
}

impl Checkpoint for ArchiveExport {
    fn mark(&self) -> Watermark {
        self.catalog.mark
    }

    fn next_chunk(&mut self) -> Result<Chunk> {
        let (number, piece) = (self.chunks, self.next_piece()?);
        self.chunks += 1;
        let last = matches!(piece, ChunkBody::End(..));
        Ok(Chunk { number, data: codec::seal(FORMAT, &(number, piece)).into(), last })
    }
}

#[derive(Default)]
pub(super) struct ArchiveRestore {
    pub(super) chunks: u64,
    catalog: Catalog,
    /// The file that is arriving, and its size and checksum so far.
    file: Option<(Box<dyn Upload>, FileRef)>,
}

impl ArchiveRestore {
    /// Returns the catalog, not yet committed, if this was the last piece.
    pub(super) fn take(
        &mut self,
        blobs: &dyn BlobStore,
        piece: ChunkBody,
    ) -> Result<Option<Catalog>> {
        self.chunks += 1;
        let is_whole = self.file.is_none() && self.catalog.indexed() == self.catalog.groups();
        match piece {
            ChunkBody::Of(part, bytes) => self.receive(blobs, part, &bytes).map(|()| None),
            ChunkBody::End(..) if !is_whole => Err(BadCheckpoint),
            ChunkBody::End(mark, time, names) => {
                let mut catalog = std::mem::take(&mut self.catalog);
                (catalog.mark, catalog.time, catalog.names) = (mark, time, names);
                Ok(Some(catalog))
            }
        }
    }

    fn receive(&mut self, blobs: &dyn BlobStore, part: TransferFile, bytes: &[u8]) -> Result<()> {
        // The path is recomputed here, so that a chunk cannot choose where it is written.
        let (path, groups, next) = match &part {
            TransferFile::Object(object) => (object.path(), &object.groups, self.catalog.groups()),
            TransferFile::Run(run) => (run.path(), &run.groups, self.catalog.indexed()),
        };
        if groups.start != next || groups.is_empty() {
            return Err(BadCheckpoint);
        }
        let (mut upload, mut arrived) = match self.file.take() {
            Some(begun) => begun,
            None => {
                let path = blobs.unused_path(path);
                (blobs.upload(&path)?, FileRef { path, ..FileRef::default() })
            }
        };
        upload.write(bytes)?;
        arrived.extend(bytes);
        if arrived.bytes < part.file().bytes {
            self.file = Some((upload, arrived));
            return Ok(());
        }
        if (arrived.bytes, arrived.crc32c) != (part.file().bytes, part.file().crc32c) {
            return Err(BadCheckpoint);
        }
        upload.finish()?;
        match part {
            TransferFile::Object(object) => {
                let object = ObjectMeta { file: arrived, ..Arc::unwrap_or_clone(object) };
                self.catalog.objects.push(object.into());
            }
            TransferFile::Run(mut run) => {
                run.file = arrived;
                self.catalog.runs.push(PostingRun::open(blobs, run)?.into());
            }
        }
        Ok(())
    }
}
