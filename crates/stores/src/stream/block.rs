//! The writes of consecutive entries, packed in much the same way in memory and on disk.
//!
//! Their buckets lie apart from the rest, so a subscriber passes over other people's writes at two
//! bytes each, and decodes only its own.

use meridian_model::codec::{self, DecodeError};
use meridian_model::{Bucket, Buckets, Entry, Position, Region, RequestId, Write};

use crate::varint;

/// In order of position. An entry's writes are never split between two blocks.
#[derive(Default)]
pub(super) struct Block {
    buckets: Vec<Bucket>,
    positions: Vec<Position>,
    /// Where each write's record ends.
    ends: Vec<u32>,
    records: Vec<u8>,
}

/// A write as it is stored: its entity comes first, and the rest only if that matches.
pub(super) struct Record<'a> {
    pub(super) position: Position,
    bytes: &'a [u8],
}

impl<'a> Record<'a> {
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

impl Block {
    pub(super) fn push(&mut self, entry: &Entry) {
        for write in &entry.writes {
            codec::encode_into(&(write, entry.origin, &entry.id), &mut self.records);
            self.buckets.push(Bucket::of(&write.entity));
            self.positions.push(entry.position);
            self.ends.push(self.records.len().try_into().expect("an entry is a few megabytes"));
        }
    }

    pub(super) fn bytes(&self) -> usize {
        self.records.len() + self.ends.len() * size_of::<(Position, u32, Bucket)>()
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
    ) -> impl Iterator<Item = Record<'_>> {
        let edge = |edge| self.positions.partition_point(|position| *position <= edge);
        let (start, end) = (edge(after), edge(through.max(after)));
        let chosen = (start..).zip(&self.buckets[start..end]);
        chosen.filter(move |(_, bucket)| buckets.contains(**bucket)).map(|(nth, _)| {
            let start = nth.checked_sub(1).map_or(0, |before| self.ends[before]);
            let bytes = &self.records[start as usize..self.ends[nth] as usize];
            Record { position: self.positions[nth], bytes }
        })
    }

    /// The engine compresses and checksums it. Positions and ends are given as steps, which repeat.
    pub(super) fn encode_into(&self, row: &mut Vec<u8>) {
        codec::encode_into(&self.buckets, row);
        put_steps(self.positions.iter().map(|position| position.0), row);
        put_steps(self.ends.iter().map(|end| u64::from(*end)), row);
        row.extend_from_slice(&self.records);
    }

    /// Keeps its memory, unless a large entry has made that more than `most_bytes`.
    pub(super) fn clear(&mut self, most_bytes: usize) {
        self.buckets.clear();
        self.positions.clear();
        self.ends.clear();
        self.records.clear();
        self.records.shrink_to(most_bytes);
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self, DecodeError> {
        let (buckets, mut rest): (Vec<Bucket>, _) =
            postcard::take_from_bytes(bytes).map_err(|_| DecodeError::Malformed)?;
        let positions = take_steps(buckets.len(), &mut rest, |sum| Some(Position(sum)))?;
        let ends: Vec<u32> = take_steps(buckets.len(), &mut rest, |sum| sum.try_into().ok())?;
        if ends.last().is_none_or(|end| *end as usize != rest.len()) {
            return Err(DecodeError::Malformed);
        }
        Ok(Self { buckets, positions, ends, records: rest.into() })
    }
}

/// `numbers` never fall.
fn put_steps(numbers: impl Iterator<Item = u64>, row: &mut Vec<u8>) {
    let mut last = 0;
    numbers.for_each(|number| varint::put(number - std::mem::replace(&mut last, number), row));
}

fn take_steps<T>(
    count: usize,
    rest: &mut &[u8],
    convert: impl Fn(u64) -> Option<T>,
) -> Result<Vec<T>, DecodeError> {
    let (mut numbers, mut sum) = (Vec::with_capacity(count), 0_u64);
    for _ in 0..count {
        sum = sum.checked_add(varint::take(rest)?).ok_or(DecodeError::Malformed)?;
        numbers.push(convert(sum).ok_or(DecodeError::Malformed)?);
    }
    Ok(numbers)
}
