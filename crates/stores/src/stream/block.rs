//! A block of events: the writes of consecutive entries, laid out alike in memory and on disk.
//!
//! A *header* lists each write's bucket and position, so a subscriber skips other subscribers'
//! writes at two bytes each. The writes themselves are divided by bucket among *partitions*, which
//! are compressed separately, so a lagging subscriber decompresses little more than its own writes.

use std::ops::Range;

use meridian_model::codec::{self, DecodeError, RawBytes, Trailing};
use meridian_model::{Bucket, Buckets, Date, Entry, Key, Position, Region, RequestId, Write};
use meridian_storage::varint;

pub(super) const PARTITIONS: u8 = 16;

/// In order of position. An entry's writes are never split between two blocks.
pub(super) struct EventBlock {
    shard: Buckets,
    buckets: Vec<Bucket>,
    positions: Vec<Position>,
    /// The range of each write's record in its partition.
    spans: Vec<Range<u32>>,
    /// A block that was read from disk has only the partitions that were asked for.
    partitions: [Vec<u8>; PARTITIONS as usize],
    bytes: usize,
}

/// A write's entity, removal and changes, with its entry's origin, id and time.
type StoredWrite<'a> = (Key, bool, RawBytes<'a>, Region, Option<RequestId>, Trailing<Date>);

/// An encoded write. Its entity comes first, so the rest is decoded only if that matches.
pub(super) struct EventRecord<'a> {
    pub(super) position: Position,
    bytes: &'a [u8],
}

impl<'a> EventRecord<'a> {
    pub(super) fn entity(&self) -> Result<&'a str, DecodeError> {
        codec::decode_prefix(self.bytes)
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn write(&self) -> Result<Write, DecodeError> {
        codec::decode_prefix(self.bytes)
    }

    pub(super) fn decode(&self) -> Result<StoredWrite<'a>, DecodeError> {
        codec::decode(self.bytes)
    }
}

impl EventBlock {
    pub(super) fn new(shard: Buckets) -> Self {
        let (buckets, positions, spans, partitions) = Default::default();
        Self { shard, buckets, positions, spans, partitions, bytes: 0 }
    }

    fn partition_of(&self, Bucket(bucket): Bucket) -> usize {
        let Buckets { start, end } = self.shard;
        let offset = u32::from(bucket.clamp(start, end - 1) - start);
        (offset * u32::from(PARTITIONS) / u32::from(end - start)) as usize
    }

    pub(super) fn push(&mut self, entry: &Entry, time: Option<Date>) {
        let offset = |at: usize| u32::try_from(at).expect("an entry is a few megabytes");
        for write in &entry.writes {
            let bucket = Bucket::of(&write.entity);
            let records = &mut self.partitions[self.partition_of(bucket)];
            let start = records.len();
            codec::encode_into(&(write, entry.origin, &entry.id, Trailing(time)), records);
            self.bytes += records.len() - start + size_of::<(Position, Range<u32>, Bucket)>();
            self.spans.push(offset(start)..offset(records.len()));
            self.buckets.push(bucket);
            self.positions.push(entry.position);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// `None` if the block is empty.
    pub(super) fn last(&self) -> Option<Position> {
        self.positions.last().copied()
    }

    /// The writes to the buckets that are `wanted`, in `(after, through]`.
    pub(super) fn select(
        &self,
        wanted: impl Fn(Bucket) -> bool,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = EventRecord<'_>> {
        let edge = |edge| self.positions.partition_point(|position| *position <= edge);
        let (start, end) = (edge(after), edge(through.max(after)));
        let chosen = (start..).zip(&self.buckets[start..end]);
        chosen.filter(move |(_, bucket)| wanted(**bucket)).map(|(nth, bucket)| {
            let Range { start, end } = self.spans[nth];
            let bytes = &self.partitions[self.partition_of(*bucket)][start as usize..end as usize];
            EventRecord { position: self.positions[nth], bytes }
        })
    }

    /// Positions are delta-encoded. The engine compresses and checksums the row.
    pub(super) fn encode_header(&self, row: &mut Vec<u8>) {
        codec::encode_into(&self.buckets, row);
        let mut last = Position::ZERO;
        for (position, span) in self.positions.iter().zip(&self.spans) {
            varint::put(position.distance_from(std::mem::replace(&mut last, *position)), row);
            varint::put(span.len() as u64, row);
        }
    }

    /// The partitions that are not empty, with their numbers.
    pub(super) fn partitions(&self) -> impl Iterator<Item = (u8, &Vec<u8>)> {
        (0..).zip(&self.partitions).filter(|(_, records)| !records.is_empty())
    }

    /// Keeps the allocations, unless a large entry has grown them past `max_bytes`.
    pub(super) fn clear(&mut self, max_bytes: usize) {
        self.buckets.clear();
        self.positions.clear();
        self.spans.clear();
        self.bytes = 0;
        for records in &mut self.partitions {
            records.clear();
            records.shrink_to(max_bytes / usize::from(PARTITIONS));
        }
    }

    /// Decodes a header, and `read`s each partition with writes to `wanted`, by number and size.
    pub(super) fn decode<E: From<DecodeError>>(
        mut rest: &[u8],
        shard: Buckets,
        wanted: Buckets,
        mut read: impl FnMut(u8, usize) -> Result<Vec<u8>, E>,
    ) -> Result<Self, E> {
        let mut block = Self { buckets: codec::take(&mut rest)?, ..Self::new(shard) };
        let (mut position, mut sizes) = (0_u64, [(0_u32, false); PARTITIONS as usize]);
        for &bucket in &block.buckets {
            let (size, is_wanted) = &mut sizes[block.partition_of(bucket)];
            let (step, bytes) = (varint::take(&mut rest)?, varint::take(&mut rest)?);
            let end = u32::try_from(bytes).ok().and_then(|bytes| size.checked_add(bytes));
            let ends = position.checked_add(step).zip(end).ok_or(DecodeError::Malformed)?;
            block.positions.push(Position(ends.0));
            block.spans.push(*size..ends.1);
            (position, *size) = ends;
            *is_wanted |= wanted.contains(bucket);
        }
        for ((number, records), (size, is_wanted)) in (0..).zip(&mut block.partitions).zip(sizes) {
            if is_wanted {
                *records = read(number, size as usize)?;
                if records.len() != size as usize {
                    return Err(DecodeError::Malformed.into());
                }
            }
        }
        Ok(block)
    }
}
