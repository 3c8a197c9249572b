//! Turns a backup into the objects of one shard of another cluster, whose buckets may be any.
//!
//! A new object has the shard's writes in a range of positions, from every old shard. The range
//! narrows whenever its writes outgrow their memory, so that is bounded whatever the backup's shape.
//! An old object that already is what the new shard needs goes byte for byte, unless it is small.
//! Every row passes through a [`Redaction`].

use anyhow::Result;
use bytes::Bytes;
use itertools::Itertools;
use meridian_model::{Buckets, Date, LogTime, Position, Write};
use meridian_protocol::records::Watermark;

use super::{Backup, SavedShard};
use crate::archive::catalog::ArchiveSizes;
use crate::archive::columns::{ArchiveRow, ColumnChunks};
use crate::archive::object::ObjectMeta;
use crate::archive::object_writer::ObjectWriter;
use crate::archive::redaction::Redaction;
use crate::archive::transfer::ChunkBody;
use crate::archive::trim::Forgotten;
use crate::archive::write_buffer::{SpareSegments, WriteBuffer};
use crate::{Chunk, Tuning};

/// About how many times more memory writes take than their object does.
const EXPANSION: u64 = 4;

impl Backup {
    /// Gives `send` the chunks that [stage](crate::Store::stage) the writes to `buckets` through a
    /// position. It holds a few times [`Tuning::save_bytes`].
    pub fn send(
        &self,
        (buckets, through): (Buckets, Position),
        tuning: &Tuning,
        send: &mut dyn FnMut(Chunk) -> Result<()>,
    ) -> Result<()> {
        let shards = self.shards.iter().filter(|it| it.buckets.overlaps(buckets));
        let source = |shard| anyhow::Ok((shard, self.redaction(shard, (buckets, through))?));
        let sources = &shards.map(source).collect::<Result<Vec<_>>>()?;
        let mut out = Regrouping { sources, buckets, through, tuning, send, chunks: 0 };
        out.send(&ChunkBody::Begin(None))?;
        out.send(&ChunkBody::Forgotten(Forgotten {
            through: self.start(),
            ..Forgotten::default()
        }))?;
        out.send_import()?;
        let mut sent = Position::ZERO;
        while sent < through {
            sent = out.send_object_after(sent)?;
        }
        let mut latest = Date::ZERO;
        self.visit_marks(through, |mut marks| {
            // Times fell where release 0.2.0 restored into a cluster whose clocks were slow.
            for (date, position) in &mut marks {
                latest = latest.max(*date);
                (*date, *position) = (latest, through.min(*position));
            }
            let mut pieces = marks.chunks(tuning.chunk_bytes.div_ceil(size_of_val(&marks[0])));
            pieces.try_for_each(|piece| out.send(&ChunkBody::Dates(piece.into())))
        })?;
        out.send(&ChunkBody::End(mark(through), LogTime::ZERO))
    }
}

/// The old log's folds and times mean nothing in the new one.
fn mark(position: Position) -> Watermark {
    Watermark { position, ..Watermark::default() }
}

type Source<'a> = (&'a SavedShard, Redaction);

struct Regrouping<'a> {
    sources: &'a [Source<'a>],
    buckets: Buckets,
    through: Position,
    tuning: &'a Tuning,
    send: &'a mut dyn FnMut(Chunk) -> Result<()>,
    chunks: u64,
}

impl<'a> Regrouping<'a> {
    fn send(&mut self, body: &ChunkBody) -> Result<()> {
        self.chunks += 1;
        (self.send)(body.pack(self.chunks - 1))
    }

    fn send_object(&mut self, object: &ObjectMeta, bytes: &Bytes) -> Result<()> {
        let saved = (mark(object.last_position), LogTime::ZERO);
        let object = std::sync::Arc::new(ObjectMeta { saved, ..object.clone() });
        let mut pieces = bytes.chunks(self.tuning.chunk_bytes).map(|it| bytes.slice_ref(it));
        pieces.try_for_each(|piece| self.send(&ChunkBody::Of(object.clone(), piece)))
    }

    fn send_writes(&mut self, writes: WriteBuffer) -> Result<()> {
        let written = ObjectWriter::in_memory(&writes, ArchiveSizes::new(self.tuning))?;
        drop(writes);
        written.map_or(Ok(()), |(object, bytes)| self.send_object(&object, &bytes))
    }

    /// Sends an object of the twin as it is, unless it has an erased value.
    fn send_twins(&mut self, (twin, redaction): &Source<'_>, object: &ObjectMeta) -> Result<()> {
        let (bytes, mut has_erased_value) = (twin.read(object)?, false);
        let scan = |visit: &mut dyn FnMut(ArchiveRow<'_>)| {
            let mut groups = object.split(bytes.clone())?.into_iter();
            groups.try_for_each(|(group, it)| object.scan((&group, it), "", None, &mut *visit))
        };
        if object.first_position < redaction.last {
            scan(&mut |row| {
                has_erased_value |=
                    redaction.is_erased(row) && redaction.of(row) != Some(row.to_write());
            })?;
        }
        if !has_erased_value {
            return self.send_object(object, &bytes);
        }
        let mut writes = WriteBuffer::default();
        scan(&mut |row| _ = push(&mut writes, redaction, row))?;
        self.send_writes(writes)
    }

    /// The old shard that has the same buckets, if there is one.
    fn twin(&self) -> Option<&'a Source<'a>> {
        self.sources
            .iter()
            .find(|(shard, _)| shard.buckets == self.buckets && shard.is_readable_in_place)
    }

    /// Imported objects are in key order across the whole shard, so the sources' are merged.
    fn send_import(&mut self) -> Result<()> {
        if let Some(twin) = self.twin() {
            let mut objects = twin.0.objects.iter().take_while(|it| it.is_imported());
            return objects.try_for_each(|object| self.send_twins(twin, object));
        }
        let buckets = self.buckets;
        let sources = self.sources.iter().map(|source| imported(source, buckets));
        let is_earlier = |one: &Result<Write>, other: &Result<Write>| {
            one.as_ref().ok().map(|it| &it.entity) < other.as_ref().ok().map(|it| &it.entity)
        };
        let (mut writes, mut bytes) = (WriteBuffer::default(), 0);
        for write in sources.kmerge_by(is_earlier) {
            let row = [(Position::ZERO, None, &write?)];
            bytes += writes.extend(row.into_iter(), &mut SpareSegments::default());
            if bytes >= self.tuning.save_bytes / 2 {
                self.send_writes(std::mem::take(&mut writes))?;
                bytes = 0;
            }
        }
        self.send_writes(writes)
    }

    /// Sends the writes that come next after `after`, and returns the position that they reach.
    fn send_object_after(&mut self, after: Position) -> Result<Position> {
        if let Some(twin) = self.twin()
            && let Some(object) = twin.0.objects_after(after).next()
            && object.file.bytes >= ArchiveSizes::new(self.tuning).small_object_bytes
            && after < object.first_position
            && object.last_position <= self.through
        {
            return self.send_twins(twin, object).map(|()| object.last_position);
        }
        let (mut end, mut writes, mut bytes) = (self.likely_end(after), WriteBuffer::default(), 0);
        let mut limit = self.tuning.save_bytes;
        for (shard, redaction) in self.sources {
            let objects = shard.objects_after(after);
            let likely = objects.clone().take_while(move |it| it.first_position <= end);
            let mut groups = shard.row_groups(likely);
            for object in objects {
                if object.first_position > end {
                    break;
                }
                for group in groups.next().expect("the range only narrows")? {
                    group.scan("", None, |row| {
                        if after < row.position
                            && row.position <= end
                            && self.buckets.holds(row.entity)
                        {
                            bytes += push(&mut writes, redaction, row);
                        }
                        if bytes > limit {
                            (end, bytes) = writes.keep_earlier_half();
                            // One transaction's writes cannot be divided.
                            limit = limit.max(bytes + bytes / 2);
                        }
                    })?;
                }
            }
        }
        self.send_writes(writes).map(|()| end)
    }

    /// Where a range that begins after `after` will probably fill its memory.
    fn likely_end(&self, after: Position) -> Position {
        let objects = self.sources.iter().map(|(shard, _)| shard.objects_after(after));
        let mut bytes = 0;
        let last = objects.kmerge_by(|a, b| a.last_position < b.last_position).find(|object| {
            bytes += EXPANSION * object.file.bytes;
            bytes >= self.tuning.save_bytes as u64
        });
        last.map_or(self.through, |object| object.last_position.min(self.through))
    }
}

/// Returns the memory that what is left of the row takes.
fn push(writes: &mut WriteBuffer, redaction: &Redaction, row: ArchiveRow<'_>) -> usize {
    let write = redaction.of(row);
    let left = write.iter().map(|write| (row.position, row.provenance, write));
    writes.extend(left, &mut SpareSegments::default())
}

/// A shard's imported entities in `buckets`, in key order.
fn imported(
    (shard, redaction): &Source<'_>,
    buckets: Buckets,
) -> impl Iterator<Item = Result<Write>> {
    let objects = shard.objects.iter().take_while(|object| object.is_imported());
    let rows = move |group: Result<ColumnChunks>| {
        let mut writes = Vec::new();
        group?.scan("", None, |row| {
            writes.extend(buckets.holds(row.entity).then(|| redaction.of(row)).flatten());
        })?;
        anyhow::Ok(writes)
    };
    shard.row_groups(objects.map(AsRef::as_ref)).flatten_ok().map(rows).flatten_ok()
}
