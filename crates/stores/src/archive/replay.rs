//! Reads the saved writes of some buckets in order of position, for a [`Replay`](crate::Replay).
//!
//! An object is sorted by entity, so one object's rows at a time are held in memory and sorted.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use meridian_model::codec::Trailing;
use meridian_model::{Buckets, Date, LogTime, Position, RequestId, StoreKind};
use meridian_protocol::records::Watermark;

use super::blob_store::BlobStore;
use super::catalog::Catalog;
use super::date_index::DateMark;
use super::object::{ObjectMeta, RowGroupMeta};
use super::redaction::Redaction;
use crate::replay::{EntrySource, Piece, Row};
use crate::{Checkpoint, Chunk, ReplayTarget, ReplayedHistory, Result, StoreSpec};

const IMPORT_GROUPS: usize = 16;
/// One step of the search for markers reads this many chunks' worth.
const SEARCHED_CHUNKS: usize = 16;

pub(super) struct ReplayExport {
    blobs: Arc<dyn BlobStore>,
    /// Holding the catalog keeps its files from being deleted.
    catalog: Arc<Catalog>,
    buckets: Buckets,
    into: ReplayTarget,
    redaction: Redaction,
    floor: Position,
    chunk_bytes: usize,
    objects: Vec<Arc<ObjectMeta>>,
    next_object: usize,
    /// Those of that object that have been read and not decoded.
    groups: VecDeque<(RowGroupMeta, Bytes)>,
    /// What is left of the last object that was read; where that ends, and when.
    rows: VecDeque<Row>,
    sources: VecDeque<(Position, EntrySource)>,
    read: (Position, LogTime),
    /// What is left of the last file of the date index that was read.
    dates: VecDeque<DateMark>,
    chunks: u64,
    sent: Position,
}

impl ReplayExport {
    /// The import is included if `after` is 0. A stream gets whatever is young by the date or by log time.
    pub(super) fn new(
        blobs: Arc<dyn BlobStore>,
        catalog: Arc<Catalog>,
        (buckets, after, into): (Buckets, Position, ReplayTarget),
        now: Date,
        donor @ StoreSpec { tuning, .. }: &StoreSpec,
    ) -> Result<Self> {
        let aged = match into.kind {
            StoreKind::Stream => {
                catalog.dates.aged_through(&*blobs, now, tuning.stream_retention)?
            }
            _ => Position::ZERO,
        };
        // A restored history has no log time, by which a store would come to drop its old versions.
        let is_unreadable = |it: &Arc<ObjectMeta>| {
            let (mark, time) = it.saved;
            it.is_imported()
                || (mark.destination().is_some() && time == LogTime::ZERO)
                || (it.last_position <= aged && catalog.time - time > tuning.stream_retention)
        };
        let objects = &catalog.objects;
        let unreadable = objects[..objects.partition_point(is_unreadable)].last();
        let floor = unreadable.map_or(Position::ZERO, |it| it.last_position);
        let purged = into.purged_through.min(catalog.mark.position);
        let floor = floor.max(catalog.forgotten.through).max(purged);
        // A daily base has the state, but not the changes that a stream and an archive keep.
        let (objects, floor) = match into.kind {
            StoreKind::Kv | StoreKind::Index => {
                (catalog.replayed_objects(), floor.max(catalog.base.floor))
            }
            StoreKind::Stream => (objects.clone(), floor),
            StoreKind::Archive => (objects.clone(), catalog.forgotten.through),
        };
        let next_object = objects.partition_point(|it| match into.kind {
            StoreKind::Stream => it.last_position <= after.max(floor),
            _ => after > Position::ZERO && it.last_position <= after,
        });
        let (groups, rows, sources, read, dates, chunks) = Default::default();
        Ok(Self {
            redaction: Redaction::new(&catalog, (buckets, donor.purged_through), into),
            blobs,
            catalog,
            buckets,
            into,
            floor,
            sources,
            dates,
            chunk_bytes: tuning.chunk_bytes,
            objects,
            next_object,
            groups,
            rows,
            read,
            chunks,
            sent: after,
        })
    }

    fn read_object(&mut self, object: &ObjectMeta) -> Result<()> {
        let (mut rows, mut sources) = (Vec::new(), Vec::new());
        let wants_sources = matches!(self.into.kind, StoreKind::Archive | StoreKind::Stream);
        if self.groups.is_empty() {
            self.groups = object.read_groups(&*self.blobs)?.into();
        }
        // An import is in order as it is. Decoding it a little at a time keeps the recipient busy.
        let count = if object.is_imported() { IMPORT_GROUPS } else { usize::MAX };
        for (group, bytes) in self.groups.drain(..count.min(self.groups.len())) {
            object.scan((&group, bytes), "", None, |row| {
                let is_new = row.position > self.sent || object.is_imported();
                if is_new
                    && self.buckets.holds(row.entity)
                    && let Some(write) = self.redaction.of(row)
                {
                    rows.push((row.position, write));
                    sources.extend(row.provenance.filter(|_| wants_sources).map(|it| {
                        let id = it.id.map(|(client, sequence)| RequestId {
                            client: client.into(),
                            sequence,
                        });
                        (row.position, EntrySource { time: it.time, origin: it.origin.into(), id })
                    }));
                }
            })?;
        }
        // The sort is stable, so a transaction's writes stay in key order.
        rows.sort_by_key(|(position, _)| *position);
        sources.sort_unstable_by_key(|(position, _)| *position);
        sources.dedup_by_key(|(position, _)| *position);
        (self.rows, self.sources) = (rows.into(), sources.into());
        self.read = (object.last_position, object.saved.1);
        Ok(())
    }

    /// How far the next piece may go, so that it has no more than a chunk's worth of marks.
    fn dated_through(&mut self) -> Result<Position> {
        if self.dates.is_empty() && self.into.kind == StoreKind::Archive {
            self.dates = self.catalog.dates.next_marks(&*self.blobs, self.sent)?.into();
        }
        let fitting = self.dates.iter().take(self.chunk_bytes.div_ceil(size_of::<DateMark>()));
        Ok(fitting.map(|(_, position)| *position).next_back().unwrap_or(Position(u64::MAX)))
    }

    /// About a chunk's worth. Only the import is ever cut inside a position.
    fn take_rows(&mut self, through: Position) -> Vec<Row> {
        let (mut rows, mut bytes) = (Vec::<Row>::new(), 0);
        while let Some(row) = self.rows.pop_front_if(|(at, _)| {
            let continues = *at > Position::ZERO && rows.last().is_some_and(|last| last.0 == *at);
            *at <= through && (bytes < self.chunk_bytes || continues)
        }) {
            bytes += row.1.weight();
            rows.push(row);
        }
        rows
    }

    fn piece(&mut self, history: ReplayedHistory, through: Position, time: LogTime) -> Piece {
        let (number, after) = (self.chunks, std::mem::replace(&mut self.sent, through));
        self.chunks += 1;
        let (buckets, floor, end) = (self.buckets, self.floor, self.mark());
        let purged_through = Trailing::unless_default(self.into.purged_through);
        Piece { number, buckets, after, history, through, time, floor, end, purged_through }
    }
}

impl Checkpoint for ReplayExport {
    fn mark(&self) -> Watermark {
        self.catalog.mark
    }

    fn next_chunk(&mut self) -> Result<Chunk> {
        if !self.redaction.is_ready() {
            // An empty piece tells the recipient that the donor is at work.
            self.redaction.step(&*self.blobs, &self.catalog, SEARCHED_CHUNKS * self.chunk_bytes)?;
            return Ok(self.piece(ReplayedHistory::default(), self.sent, self.read.1).pack(false));
        }
        if self.rows.is_empty() && self.sent >= self.read.0 {
            match self.objects.get(self.next_object).cloned() {
                Some(object) => self.read_object(&object)?,
                None => self.read = (self.mark().position, self.catalog.time),
            }
            self.next_object += usize::from(self.groups.is_empty());
        }
        let ((read, time), limit) = (self.read, self.dated_through()?);
        let rows = self.take_rows(limit);
        let is_cut = self.rows.front().is_some_and(|(at, _)| *at <= limit);
        let through = rows.last().filter(|_| is_cut).map_or(read.min(limit), |(at, _)| *at);
        let sources = std::iter::from_fn(|| self.sources.pop_front_if(|it| it.0 <= through));
        let dates = std::iter::from_fn(|| self.dates.pop_front_if(|it| it.1 <= through));
        let history = ReplayedHistory { rows, sources: sources.collect(), dates: dates.collect() };
        let last = self.next_object > self.objects.len() && through == self.mark().position;
        Ok(self.piece(history, through, time).pack(last))
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{FoldNumber, ValueRef};
    use meridian_protocol::records::FeedBatch;

    use super::*;
    use crate::archive::Archive;
    use crate::{Medium, MemoryDisk, Store, Tuning, common};

    #[test]
    fn a_new_stream_gets_the_events_that_only_a_racing_clock_has_aged() {
        let spec = common::spec(StoreKind::Archive, Tuning::default());
        let archive = Archive::open(&spec, Medium::Memory(&MemoryDisk::default())).unwrap();
        for fold in 1..=2 {
            let (after, through) = (Position(fold - 1), Position(fold));
            let time = LogTime::ZERO + 2 * fold as u32 * spec.tuning.stream_retention;
            let write = common::set("a", "n", ValueRef::Integer(1));
            let (entries, date) =
                (vec![common::entry(through, vec![write])], Some(Date::from_micros(fold)));
            let batch = FeedBatch { after, through, time, date, entries, ..FeedBatch::default() };
            archive.apply(FoldNumber(fold), &[batch]).unwrap();
            archive.save().unwrap();
        }
        let (catalog, wanted) = (
            archive.saved_catalog().unwrap(),
            (Buckets::ALL, Position::ZERO, StoreKind::Stream.into()),
        );
        let floor_at = |now| {
            let (blobs, catalog) = (Arc::clone(&archive.blobs), Arc::clone(&catalog));
            ReplayExport::new(blobs, catalog, wanted, now, &spec).unwrap().floor
        };
        let now = Date::from_micros(2);
        assert_eq!(
            floor_at(now),
            Position::ZERO,
            "events that are young by their date are left out"
        );
        assert_eq!(floor_at(now + spec.tuning.stream_retention), Position(1));
    }
}
