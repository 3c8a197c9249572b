//! The writes that are applied but not yet in an object, packed end to end.
//!
//! Writes outnumber reads by thousands to one, so there is no index: a lookup scans a list of key
//! hashes. A clone is a cheap snapshot.

use std::sync::Arc;

use bytes::Bytes;
use itertools::Itertools;
use meridian_model::{Changes, Key, Position, Write, codec};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use super::columns::{ArchiveRow, Provenance};

const SEGMENT_BYTES: usize = 128 << 10;

/// A write's memory beyond its bytes: its hash, its end offset, and its sort key.
const WRITE_OVERHEAD: usize = 8 + size_of::<SortKey>();

/// Each entity's writes are in order of position.
#[derive(Clone, Default)]
pub(super) struct WriteBuffer(Vec<Arc<Segment>>);

/// The segments of the last save, emptied for reuse. Faulting in new pages costs more than filling
/// them.
#[derive(Default)]
pub(super) struct SpareSegments(Vec<Segment>);

#[derive(Clone, Default)]
struct Segment {
    hashes: Vec<u32>,
    ends: Vec<u32>,
    text: Vec<u8>,
}

pub(super) type NewWrite<'a> = (Position, Option<Provenance<'a>>, &'a Write);

/// An encoded write: `position flags key_length key [provenance_length provenance] changes`.
#[derive(Clone, Copy)]
pub(super) struct BufferedWrite<'a>(pub(super) &'a [u8]);

impl<'a> BufferedWrite<'a> {
    const HEADER: usize = 11;
    const REMOVED: u8 = 1;
    const HAS_PROVENANCE: u8 = 2;
    const PROVENANCE_HEADER: usize = size_of::<u32>();

    fn size((_, provenance, write): &NewWrite<'_>) -> usize {
        let provenance =
            provenance.map_or(0, |it| Self::PROVENANCE_HEADER + codec::encoded_len(&it));
        Self::HEADER + write.entity.len() + provenance + write.changes.as_bytes().len()
    }

    fn push((position, provenance, write): NewWrite<'_>, text: &mut Vec<u8>) {
        let length = u16::try_from(write.entity.len()).expect("keys are short");
        text.extend(position.0.to_le_bytes());
        let removed = if write.removed { Self::REMOVED } else { 0 };
        text.push(removed | provenance.map_or(0, |_| Self::HAS_PROVENANCE));
        text.extend(length.to_le_bytes());
        text.extend_from_slice(write.entity.as_bytes());
        if let Some(provenance) = provenance {
            text.extend((codec::encoded_len(&provenance) as u32).to_le_bytes());
            codec::encode_into(&provenance, text);
        }
        text.extend_from_slice(write.changes.as_bytes());
    }

    pub(super) fn position(self) -> Position {
        Position(u64::from_le_bytes(*self.0.first_chunk().expect("it has a header")))
    }

    pub(super) fn removed(self) -> bool {
        self.0[8] & Self::REMOVED != 0
    }

    pub(super) fn entity(self) -> &'a [u8] {
        &self.0[Self::HEADER..][..u16::from_le_bytes([self.0[9], self.0[10]]).into()]
    }

    pub(super) fn key(self) -> Key {
        Key::from_utf8(self.entity()).expect("it was a key")
    }

    /// The provenance's encoding, if it has one, and then the changes.
    fn after_key(self) -> (Option<&'a [u8]>, &'a [u8]) {
        let rest = &self.0[Self::HEADER + self.entity().len()..];
        if self.0[8] & Self::HAS_PROVENANCE == 0 {
            return (None, rest);
        }
        let (length, rest) = rest.split_first_chunk().expect("it has a provenance");
        let (provenance, changes) = rest.split_at(u32::from_le_bytes(*length) as usize);
        (Some(provenance), changes)
    }

    pub(super) fn provenance(self) -> Option<Provenance<'a>> {
        self.after_key().0.map(|bytes| codec::decode(bytes).expect("it was encoded here"))
    }

    pub(super) fn changes(self) -> &'a [u8] {
        self.after_key().1
    }

    pub(super) fn unpack(self) -> (Position, Write) {
        let changes = Changes::from_logged_bytes(Bytes::copy_from_slice(self.changes()));
        (self.position(), Write { entity: self.key(), removed: self.removed(), changes })
    }
}

/// A prefix of a write's key, and the write's location.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct SortKey {
    /// The key's first bytes, followed by its length, capped at `HEAD_BYTES + 1`.
    head: (u128, u64),
    segment: u32,
    nth: u32,
}

impl SortKey {
    const HEAD_BYTES: usize = 23;

    fn head(key: &[u8]) -> (u128, u64) {
        let (mut head, taken) = ([0; Self::HEAD_BYTES + 1], key.len().min(Self::HEAD_BYTES));
        head[..taken].copy_from_slice(&key[..taken]);
        head[Self::HEAD_BYTES] = key.len().min(Self::HEAD_BYTES + 1) as u8;
        let (high, low) = (head.first_chunk(), head.last_chunk());
        (u128::from_be_bytes(*high.expect("it fits")), u64::from_be_bytes(*low.expect("it fits")))
    }

    fn is_truncated(&self) -> bool {
        usize::from(self.head.1 as u8) > Self::HEAD_BYTES
    }
}

impl Segment {
    fn get(&self, nth: usize) -> BufferedWrite<'_> {
        let start = nth.checked_sub(1).map_or(0, |before| self.ends[before]);
        BufferedWrite(&self.text[start as usize..self.ends[nth] as usize])
    }

    fn writes(&self) -> impl DoubleEndedIterator<Item = BufferedWrite<'_>> {
        (0..self.ends.len()).map(|nth| self.get(nth))
    }
}

fn hash(entity: &str) -> u32 {
    // The low bits chose the shard, so they are skipped.
    (xxh3_64(entity.as_bytes()) >> 32) as u32
}

impl WriteBuffer {
    /// Returns the memory that the writes take.
    pub(super) fn extend<'a>(
        &mut self,
        writes: impl Iterator<Item = NewWrite<'a>>,
        spares: &mut SpareSegments,
    ) -> usize {
        let (mut writes, mut bytes) =
            (writes.map(|it| (BufferedWrite::size(&it), it)).peekable(), 0);
        while let Some(&(next, _)) = writes.peek() {
            let is_full = |last: &Arc<Segment>| last.text.len() + next > SEGMENT_BYTES;
            if self.0.last().is_none_or(is_full) {
                self.0.push(spares.0.pop().unwrap_or_default().into());
            }
            // This copies the segment if a snapshot shares it, which is rare.
            let Segment { hashes, ends, text } = Arc::make_mut(self.0.last_mut().expect("pushed"));
            text.reserve_exact(SEGMENT_BYTES.max(next) - text.len());
            while let Some((size, new @ (.., write))) =
                writes.next_if(|(size, _)| text.len() + size <= text.capacity())
            {
                BufferedWrite::push(new, text);
                hashes.push(hash(&write.entity));
                ends.push(text.len() as u32);
                bytes += size + WRITE_OVERHEAD;
            }
        }
        bytes
    }

    /// Returns the memory that the row takes.
    pub(super) fn push(&mut self, row: ArchiveRow<'_>) -> usize {
        let write = [(row.position, row.provenance, &row.to_write())];
        self.extend(write.into_iter(), &mut SpareSegments::default())
    }

    /// Drops the writes after the median position. Returns that, and the memory that the rest take.
    #[cfg(feature = "s3")]
    pub(super) fn keep_earlier_half(&mut self) -> (Position, usize) {
        let all = std::mem::take(self);
        let mut positions = Vec::from_iter(all.packed().map(BufferedWrite::position));
        let middle = (positions.len() - 1) / 2;
        let (median, mut bytes) = (*positions.select_nth_unstable(middle).1, 0);
        for kept in all.packed().filter(|write| write.position() <= median) {
            let write = [(kept.position(), kept.provenance(), &kept.unpack().1)];
            bytes += self.extend(write.into_iter(), &mut SpareSegments::default());
        }
        (median, bytes)
    }

    /// A snapshot that ends on a segment boundary, so that `remove_saved` can drop exactly its
    /// writes.
    pub(super) fn cut(&mut self) -> Self {
        let cut = self.clone();
        self.0.push(Arc::default());
        cut
    }

    pub(super) fn remove_saved(&mut self, cut: &Self) {
        self.0.drain(..cut.0.len());
    }

    pub(super) fn into_spares(self) -> SpareSegments {
        let mut spares = Vec::from_iter(self.0.into_iter().filter_map(Arc::into_inner));
        spares.retain(|segment| segment.text.capacity() == SEGMENT_BYTES);
        for Segment { hashes, ends, text } in &mut spares {
            hashes.clear();
            ends.clear();
            text.clear();
        }
        SpareSegments(spares)
    }

    /// What a row group's size is counted in.
    pub(super) fn text_bytes(&self) -> usize {
        self.0.iter().map(|segment| segment.text.len()).sum()
    }

    pub(super) fn writes(&self) -> usize {
        self.0.iter().map(|segment| segment.ends.len()).sum()
    }

    pub(super) fn all(&self) -> impl Iterator<Item = (Position, Write)> {
        self.packed().map(BufferedWrite::unpack)
    }

    pub(super) fn of<'a>(
        &'a self,
        entity: &'a str,
    ) -> impl DoubleEndedIterator<Item = BufferedWrite<'a>> {
        let wanted = hash(entity);
        let likely = self.0.iter().filter(move |segment| segment.hashes.contains(&wanted));
        let matches = likely.flat_map(move |segment| {
            let hashes = segment.hashes.iter().enumerate();
            hashes.filter(move |(_, hash)| **hash == wanted).map(|(nth, _)| segment.get(nth))
        });
        matches.filter(|write| write.entity() == entity.as_bytes())
    }

    /// The first and the last; `None` if there are no writes.
    pub(super) fn positions(&self) -> Option<(Position, Position)> {
        self.packed().map(BufferedWrite::position).minmax().into_option()
    }

    /// A hash of all the writes.
    pub(super) fn fingerprint(&self) -> u64 {
        let mut hash = Xxh3Default::new();
        self.0.iter().for_each(|segment| hash.update(&segment.text));
        hash.digest()
    }

    /// By entity, and then by position.
    pub(super) fn sorted(&self) -> impl Iterator<Item = BufferedWrite<'_>> {
        let mut sort_keys = Vec::with_capacity(self.writes());
        for (held, segment) in self.0.iter().zip(0..) {
            let heads = held.writes().map(|write| SortKey::head(write.entity()));
            sort_keys.extend(heads.zip(0..).map(|(head, nth)| SortKey { head, segment, nth }));
        }
        sort_keys.sort_unstable();
        let write = |key: SortKey| self.0[key.segment as usize].get(key.nth as usize);
        for alike in sort_keys.chunk_by_mut(|one, next| one.is_truncated() && one.head == next.head)
        {
            alike.sort_by_key(|key| write(*key).entity());
        }
        sort_keys.into_iter().map(write)
    }

    pub(super) fn packed(&self) -> impl DoubleEndedIterator<Item = BufferedWrite<'_>> {
        self.0.iter().flat_map(|segment| segment.writes())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_sorts_as_whole_keys_do_and_keeps_each_ones_writes_in_order() {
        let stems = ["", "a", &"a".repeat(21), &"a".repeat(22), &"a".repeat(400)].map(Key::from);
        let ends = ["b", "", "\0", "a", "\0\0", "\0a", "é", "aa"];
        let write = |nth: usize| {
            let entity = stems[nth % stems.len()].clone() + ends[nth % ends.len()];
            (Position(nth as u64), Write { entity, removed: true, changes: Changes::default() })
        };
        let mut writes: Vec<_> = (0..5_000).map(write).collect();
        let mut unsaved = WriteBuffer::default();
        unsaved.extend(
            writes.iter().map(|(position, write)| (*position, None, write)),
            &mut SpareSegments::default(),
        );
        assert!(unsaved.0.len() > 1);
        writes.sort_by_key(|(_, write)| write.entity.clone());
        assert!(unsaved.sorted().map(BufferedWrite::unpack).eq(writes));
    }
}
