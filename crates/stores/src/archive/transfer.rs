//! A checkpoint of the archive: its saved objects and runs, byte for byte, and then its mark.

use std::sync::Arc;

use bytes::Bytes;
use meridian_model::{LogTime, codec};
use meridian_protocol::records::Mark;
use serde::{Deserialize, Serialize};

use super::FORMAT;
use super::catalog::Catalog;
use super::file::File;
use super::names::Names;
use super::object::Object;
use super::postings::{Run, RunHeader};
use super::shelf::{Shelf, Upload};
use crate::StoreError::{self, BadCheckpoint};
use crate::{Checkpoint, Chunk};

/// What a chunk holds, beside its number.
#[derive(Serialize, Deserialize)]
pub(super) enum Piece {
    /// The next bytes of a file.
    Of(Part, Bytes),
    End(Mark, LogTime, Names),
}

impl Piece {
    pub(super) fn unpack(chunk: &Chunk) -> Result<Self, StoreError> {
        let (number, piece): (u64, Self) =
            codec::unseal(FORMAT, &chunk.data).map_err(|_| BadCheckpoint)?;
        let agrees = number == chunk.number && chunk.last == matches!(piece, Self::End(..));
        agrees.then_some(piece).ok_or(BadCheckpoint)
    }
}

#[derive(Serialize, Deserialize)]
pub(super) enum Part {
    Object(Arc<Object>),
    Run(RunHeader),
}

impl Part {
    fn file(&self) -> &File {
        match self {
            Self::Object(object) => &object.file,
            Self::Run(run) => &run.file,
        }
    }
}

pub(super) struct Outgoing {
    shelf: Arc<dyn Shelf>,
    /// Holding it keeps its files on the shelf.
    catalog: Arc<Catalog>,
    chunk_bytes: usize,
    chunks: u64,
    parts: usize,
    /// What has been sent of the next part.
    sent: File,
}

impl Outgoing {
    pub(super) fn new(shelf: Arc<dyn Shelf>, catalog: Arc<Catalog>, chunk_bytes: usize) -> Self {
        Self { shelf, catalog, chunk_bytes, chunks: 0, parts: 0, sent: File::default() }
    }

    fn next_piece(&mut self) -> Result<Piece, StoreError> {
        let Catalog { mark, time, names, objects, runs, .. } = &*self.catalog;
        let part = match self.parts.checked_sub(objects.len()).map(|run| runs.get(run)) {
            None => Part::Object(Arc::clone(&objects[self.parts])),
            Some(Some(run)) => Part::Run(run.header.clone()),
            Some(None) => return Ok(Piece::End(*mark, *time, names.clone())),
        };
        let bytes = part.file().read_on(&*self.shelf, &mut self.sent, self.chunk_bytes)?;
        if self.sent.bytes == part.file().bytes {
            (self.parts, self.sent) = (self.parts + 1, File::default());
        }
        Ok(Piece::Of(part, bytes))
    }
}

impl Checkpoint for Outgoing {
    fn mark(&self) -> Mark {
        self.catalog.mark
    }

    fn next_chunk(&mut self) -> Result<Chunk, StoreError> {
        let (number, piece) = (self.chunks, self.next_piece()?);
        self.chunks += 1;
        let last = matches!(piece, Piece::End(..));
        Ok(Chunk { number, data: codec::seal(FORMAT, &(number, piece)).into(), last })
    }
}

#[derive(Default)]
pub(super) struct Incoming {
    pub(super) chunks: u64,
    catalog: Catalog,
    /// The file that is arriving, and what has come of it.
    file: Option<(Box<dyn Upload>, File)>,
}

impl Incoming {
    /// Returns the catalog, not yet committed, if this was the last piece.
    pub(super) fn take(
        &mut self,
        shelf: &dyn Shelf,
        piece: Piece,
    ) -> Result<Option<Catalog>, StoreError> {
        self.chunks += 1;
        match piece {
            Piece::Of(part, bytes) => self.receive(shelf, part, &bytes).map(|()| None),
            Piece::End(..)
                if self.file.is_some() || self.catalog.indexed() != self.catalog.groups() =>
            {
                Err(BadCheckpoint)
            }
            Piece::End(mark, time, names) => {
                let mut catalog = std::mem::take(&mut self.catalog);
                (catalog.mark, catalog.time, catalog.names) = (mark, time, names);
                Ok(Some(catalog))
            }
        }
    }

    fn receive(&mut self, shelf: &dyn Shelf, part: Part, bytes: &[u8]) -> Result<(), StoreError> {
        // The path is worked out here, so that no chunk can choose where it is written.
        let (path, groups, next) = match &part {
            Part::Object(object) => (object.path(), &object.groups, self.catalog.groups()),
            Part::Run(run) => (run.path(), &run.groups, self.catalog.indexed()),
        };
        if groups.start != next || groups.is_empty() {
            return Err(BadCheckpoint);
        }
        let (mut upload, mut arrived) = match self.file.take() {
            Some(begun) => begun,
            None => (shelf.upload(&path)?, File::empty(path)),
        };
        upload.write(bytes)?;
        arrived.extend(bytes);
        if arrived.bytes < part.file().bytes {
            self.file = Some((upload, arrived));
            return Ok(());
        }
        if arrived != *part.file() {
            return Err(BadCheckpoint);
        }
        upload.finish()?;
        match part {
            Part::Object(object) => self.catalog.objects.push(object),
            Part::Run(run) => self.catalog.runs.push(Run::open(shelf, run)?.into()),
        }
        Ok(())
    }
}
