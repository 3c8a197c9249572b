//! The writes of consecutive entries, packed in much the same way in memory and on disk.
//!
//! A *header* lists each write's bucket and position, so a subscriber passes over other people's
//! writes at two bytes each. The writes themselves are divided by bucket among *partitions*, which
//! are compressed apart, so one that has fallen behind unpacks little more than its own.

use std::ops::Range;

use meridian_model::codec::{self, DecodeError};
use meridian_model::{Bucket, Buckets, Entry, Position, Region, RequestId, Write};
use meridian_storage::varint;

pub(super) const PARTITIONS: u8 = 16;

/// In order of position. An entry's writes are never split between two blocks.
pub(super) struct EventBlock {
    shard: Buckets,
    buckets: Vec<Bucket>,
    positions: Vec<Position>,
    /// Where each write's record lies in its partition.
    spans: Vec<Range<u32>>,
    /// A block that was read from the disk has only those that were asked for.
    partitions: [Vec<u8>; PARTITIONS as usize],
    bytes: usize,
}

/// A write as it is stored: its entity comes first, and the rest only if that matches.
pub(super) struct EventRecord<'a> {
    pub(super) position: Position,
    bytes: &'a [u8],
}

impl<'a> EventRecord<'a> {
    pub(super) fn entity(&self) -> Result<&'a str, DecodeError> {
        postcard::from_bytes(self.bytes).map_err(|_| DecodeError::Malformed)
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes.len()
    }

    pub(super) fn decode(&self) -> Result<(Write, Region, Option<RequestId>), DecodeError> {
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

    pub(super) fn push(&mut self, entry: &Entry) {
        let offset = |at: usize| u32::try_from(at).expect("an entry is a few megabytes");
        for write in &entry.writes {
            let bucket = Bucket::of(&write.entity);
            let records = &mut self.partitions[self.partition_of(bucket)];
            let start = records.len();
            codec::encode_into(&(write, entry.origin, &entry.id), records);
            self.bytes += records.len() - start + size_of::<(Position, Range<u32>, Bucket)>();
            self.spans.push(offset(start)..offset(records.len()));
            self.buckets.push(bucket);
            self.positions.push(entry.position);
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    /// `None` if it is empty.
    pub(super) fn last(&self) -> Option<Position> {
        self.positions.last().copied()
    }

    /// The writes to `buckets` that are after one position, and at or before another.
    pub(super) fn select(
        &self,
        buckets: Buckets,
        after: Position,
        through: Position,
    ) -> impl Iterator<Item = EventRecord<'_>> {
        let edge = |edge| self.positions.partition_point(|position| *position <= edge);
        let (start, end) = (edge(after), edge(through.max(after)));
        let chosen = (start..).zip(&self.buckets[start..end]);
        chosen.filter(move |(_, bucket)| buckets.contains(**bucket)).map(|(nth, bucket)| {
            let Range { start, end } = self.spans[nth];
            let bytes = &self.partitions[self.partition_of(*bucket)][start as usize..end as usize];
            EventRecord { position: self.positions[nth], bytes }
        })
    }

    /// The engine compresses and checksums it. Positions are given as steps, which repeat.
    pub(super) fn encode_header(&self, row: &mut Vec<u8>) {
        codec::encode_into(&self.buckets, row);
        let mut last = Position::ZERO;
        for (position, span) in self.positions.iter().zip(&self.spans) {
            varint::put(*position - std::mem::replace(&mut last, *position), row);
            varint::put(span.len() as u64, row);
        }
    }

    /// Those that are not empty, with their numbers.
    pub(super) fn partitions(&self) -> impl Iterator<Item = (u8, &Vec<u8>)> {
        (0..).zip(&self.partitions).filter(|(_, records)| !records.is_empty())
    }

    /// Keeps its memory, unless a large entry has made that more than `most_bytes`.
    pub(super) fn clear(&mut self, most_bytes: usize) {
        self.buckets.clear();
        self.positions.clear();
        self.spans.clear();
        self.bytes = 0;
        for records in &mut self.partitions {
            records.clear();
            records.shrink_to(most_bytes / usize::from(PARTITIONS));
        }
    }

    /// Has `read` fetch each partition that has writes to `wanted`, given its number and its size.
    pub(super) fn decode<E: From<DecodeError>>(
        header: &[u8],
        shard: Buckets,
        wanted: Buckets,
        mut read: impl FnMut(u8, usize) -> Result<Vec<u8>, E>,
    ) -> Result<Self, E> {
        let (buckets, mut rest): (Vec<Bucket>, _) =
            postcard::take_from_bytes(header).map_err(|_| DecodeError::Malformed)?;
        let mut block = Self { buckets, ..Self::new(shard) };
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
