//! Reads the saved writes of some buckets in order of position, for a [`Replay`](crate::Replay).
//!
//! An object is sorted by entity, so one object's rows at a time are held in memory and sorted.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use meridian_model::{Buckets, LogTime, Position};
use meridian_protocol::records::Watermark;

use super::blob_store::BlobStore;
use super::catalog::Catalog;
use super::object::{ObjectMeta, RowGroupMeta};
use crate::replay::{Piece, Row};
use crate::{Checkpoint, Chunk, Result};

const IMPORT_GROUPS: usize = 16;

pub(super) struct ReplayExport {
    blobs: Arc<dyn BlobStore>,
    /// Holding the catalog keeps its files from being deleted.
    catalog: Arc<Catalog>,
    buckets: Buckets,
    chunk_bytes: usize,
    objects: Vec<Arc<ObjectMeta>>,
    next_object: usize,
    /// Those of that object that have been read and not decoded.
    groups: VecDeque<(RowGroupMeta, Bytes)>,
    /// What is left of the last object that was read; where that ends, and when.
    rows: VecDeque<Row>,
    read: (Position, LogTime),
    chunks: u64,
    sent: Position,
}

impl ReplayExport {
    /// The import is included if `after` is 0.
    pub(super) fn new(
        blobs: Arc<dyn BlobStore>,
        catalog: Arc<Catalog>,
        (buckets, after): (Buckets, Position),
        chunk_bytes: usize,
    ) -> Self {
        let is_known = |it: &Arc<ObjectMeta>| after > Position::ZERO && it.last_position <= after;
        let objects = catalog.replayed_objects();
        let next_object = objects.partition_point(is_known);
        let (groups, rows, read, chunks) = Default::default();
        Self {
            blobs,
            catalog,
            buckets,
            chunk_bytes,
            objects,
            next_object,
            groups,
            rows,
            read,
            chunks,
            sent: after,
        }
    }

    fn read_object(&mut self, object: &ObjectMeta) -> Result<()> {
        let mut rows = Vec::new();
        if self.groups.is_empty() {
            self.groups = object.read_groups(&*self.blobs)?.into();
        }
        // An import is in order as it is. Decoding it a little at a time keeps the recipient busy.
        let count = if object.is_imported() { IMPORT_GROUPS } else { usize::MAX };
        for (group, bytes) in self.groups.drain(..count.min(self.groups.len())) {
            object.scan((&group, bytes), "", None, |row| {
                let is_new = row.position > self.sent || object.is_imported();
                if is_new && self.buckets.holds(row.entity) {
                    rows.push((row.position, row.to_write()));
                }
            })?;
        }
        // The sort is stable, so a transaction's writes stay in key order.
        rows.sort_by_key(|(position, _)| *position);
        (self.rows, self.read) = (rows.into(), (object.last_position, object.saved.1));
        Ok(())
    }

    /// About a chunk's worth. Only the import is ever cut inside a position.
    fn take_rows(&mut self) -> Vec<Row> {
        let (mut rows, mut bytes) = (Vec::<Row>::new(), 0);
        while let Some(row) = self.rows.pop_front_if(|(at, _)| {
            let continues = *at > Position::ZERO && rows.last().is_some_and(|last| last.0 == *at);
            bytes < self.chunk_bytes || continues
        }) {
            bytes += row.1.weight();
            rows.push(row);
        }
        rows
    }
}

impl Checkpoint for ReplayExport {
    fn mark(&self) -> Watermark {
        self.catalog.mark
    }

    fn next_chunk(&mut self) -> Result<Chunk> {
        let mut last = false;
        if self.rows.is_empty() {
            match self.objects.get(self.next_object).cloned() {
                Some(object) => self.read_object(&object)?,
                None => (self.read, last) = ((self.mark().position, self.catalog.time), true),
            }
            self.next_object += usize::from(self.groups.is_empty());
        }
        let (rows, (read, time)) = (self.take_rows(), self.read);
        let through = rows.last().filter(|_| !self.rows.is_empty()).map_or(read, |(at, _)| *at);
        let (number, after) = (self.chunks, std::mem::replace(&mut self.sent, through));
        self.chunks += 1;
        let (buckets, end) = (self.buckets, self.mark());
        // A restored history has no log time, by which a store would come to drop its old versions.
        let objects = &self.catalog.objects;
        let restored = objects.partition_point(|it| it.saved.0.destination().is_some());
        let restored = objects[..restored].last().map_or(Position::ZERO, |it| it.last_position);
        let floor = self.catalog.forgotten.through.max(self.catalog.base.floor).max(restored);
        Ok(Piece { number, buckets, after, rows, through, time, floor, end }.pack(last))
    }
}
