//! The files of a spool: a sibling's checkpoint, and the feed that follows it, on the local disk.
//!
//! Each file is a *segment* of consecutive chunks or records, and appears atomically. All of it can
//! be fetched again, so one that cannot be read is never taken for damage to the store.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use meridian_model::{Format, Peer, codec};
use meridian_protocol::records::Watermark;
use serde::{Deserialize, Serialize};

use super::donor::CheckpointId;
use crate::{BlobStore, Chunk, Medium, Result, StoreError, archive, replay};

/// Where a replica keeps what it is seeded with, until its store can take it.
pub struct Spool {
    pub(super) blobs: Arc<dyn BlobStore>,
    room: Box<dyn Fn() -> u64 + Send + Sync>,
    /// What an earlier boot left, in order.
    pub(super) found: Vec<Segment>,
    /// The transfer that it left, and whether the last chunk had arrived.
    pub(super) found_transfer: Option<(TransferHeader, bool)>,
}

/// What a recipient must know to go on with a transfer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct TransferHeader {
    pub(super) source: Peer,
    pub(super) transfer: u64,
    pub(super) checkpoint: CheckpointId,
    pub(super) mark: Watermark,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum SegmentKind {
    Chunks,
    Feed,
}

#[derive(Clone, Debug)]
pub(super) struct Segment {
    pub(super) kind: SegmentKind,
    /// Chunk numbers, or folds.
    pub(super) items: Range<u64>,
    pub(super) bytes: u64,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct SegmentBody {
    /// For chunks: their transfer, and whether they end it.
    pub(super) transfer: Option<(TransferHeader, bool)>,
    pub(super) first: u64,
    pub(super) items: Vec<Bytes>,
}

impl Segment {
    fn path(&self) -> String {
        let kind = if self.kind == SegmentKind::Feed { "feed" } else { "chunks" };
        format!("{}-{}.{kind}", self.items.start, self.items.end)
    }

    fn parse(path: &str, bytes: u64) -> Option<Self> {
        let (items, kind) = path.split_once('.')?;
        let (start, end) = items.split_once('-')?;
        let kind = if kind == "feed" { SegmentKind::Feed } else { SegmentKind::Chunks };
        let segment = Self { kind, items: start.parse().ok()?..end.parse().ok()?, bytes };
        (segment.path() == path).then_some(segment)
    }
}

impl Spool {
    /// `room` says how many more bytes the disk can spare.
    pub fn open(
        medium: Medium<'_>,
        room: impl Fn() -> u64 + Send + Sync + 'static,
    ) -> Result<Self> {
        let blobs: Arc<dyn BlobStore> = match medium {
            Medium::Folder(folder) => Arc::new(archive::LocalBlobStore::flat(folder)?),
            Medium::Memory(disk) => Arc::new(disk.clone()),
        };
        replay::discard_staged(&*blobs)?;
        let files = blobs.list("")?;
        let mut found =
            Vec::from_iter(files.iter().filter_map(|(path, bytes)| Segment::parse(path, *bytes)));
        found.sort_by_key(|segment| (segment.kind, segment.items.start));
        let mut spool = Self { blobs, room: Box::new(room), found, found_transfer: None };
        let last = spool.found.iter().rfind(|segment| segment.kind == SegmentKind::Chunks);
        spool.found_transfer = last.and_then(|last| spool.read(last)?.transfer);
        Ok(spool)
    }

    /// `None` unless the disk has room for it and for `spare` more.
    pub(super) fn write(&self, body: &SegmentBody, spare: u64) -> Result<Option<Segment>> {
        let sealed = codec::seal(Format::Peer, body);
        let kind = body.transfer.map_or(SegmentKind::Feed, |_| SegmentKind::Chunks);
        let items = body.first..body.first + body.items.len() as u64;
        let segment = Segment { kind, items, bytes: sealed.len() as u64 };
        if (self.room)() < spare + segment.bytes {
            return Ok(None);
        }
        match self.blobs.put(&segment.path(), sealed.into()) {
            Err(StoreError::Full) => Ok(None),
            written => written.map(|()| Some(segment)),
        }
    }

    pub(super) fn read(&self, segment: &Segment) -> Option<SegmentBody> {
        let sealed = self.blobs.read(&segment.path(), 0..segment.bytes).ok()?;
        let body: SegmentBody = codec::unseal(Format::Peer, &sealed).ok()?;
        (segment.items == (body.first..body.first + body.items.len() as u64)).then_some(body)
    }

    /// Reads chunks for the store. They are deleted at once if it needs their room.
    pub(super) fn chunks(&self, segment: &Segment, of: TransferHeader) -> Result<Vec<Chunk>> {
        let Some(SegmentBody { transfer: Some((header, ends)), items, .. }) = self.read(segment)
        else {
            return Err(StoreError::BadCheckpoint);
        };
        if header != of {
            return Err(StoreError::BadCheckpoint);
        }
        if (self.room)() < segment.bytes {
            self.delete(segment)?;
        }
        let is_last = |number| ends && number + 1 == segment.items.end;
        let chunk = |(number, data)| Chunk { number, data, last: is_last(number) };
        Ok(segment.items.clone().zip(items).map(chunk).collect())
    }

    pub(super) fn delete(&self, segment: &Segment) -> Result<()> {
        match self.blobs.delete(&segment.path()) {
            // It has gone already.
            Err(StoreError::Damaged(_)) => Ok(()),
            deleted => deleted,
        }
    }
}
