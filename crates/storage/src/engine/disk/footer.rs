//! An SST's footer, which stays in memory: a Bloom filter of the keys, and an index of the blocks.
//!
//! The index is itself a block. It maps the last key and version of each data block to a
//! [`BlockHandle`]. The filter and the index together take about three bytes for each key.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use meridian_model::Position;
use meridian_model::codec::{self, DecodeError};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::block::{BlockBuilder, BlockCursor, BlockSeeker, RowChange, SeekResult, shared_bytes};
use crate::varint;

/// A key sets five bits of one word, so a lookup costs one CPU cache miss. At this load, the false
/// positive rate is 1 in 70.
const KEYS_PER_WORD: usize = 5;

/// The interval between the index's restart points.
const RESTART_EVERY: usize = 16;

#[derive(Serialize, Deserialize)]
pub(crate) struct TableFooter {
    pub(super) first_key: Bytes,
    pub(super) last_key: Bytes,
    pub(super) rows: u64,
    pub(super) newest: Position,
    filter: Bytes,
    index: Bytes,
    /// The offsets of the restart points in `index`.
    restarts: Vec<u32>,
}

/// A key's hash, for Bloom filters.
#[derive(Clone, Copy)]
pub(super) struct FilterHash(u64);

impl FilterHash {
    pub(super) fn of(key: &[u8]) -> Self {
        // Seeded, to be independent of the hash that chose the shard.
        Self(xxh3_64_with_seed(key, 1))
    }

    fn word(self, words: usize) -> usize {
        (((self.0 >> 32) * words as u64) >> 32) as usize
    }

    fn bits(self) -> u64 {
        (0..5).fold(0, |bits, nth| bits | 1 << (self.0 >> (6 * nth) & 63))
    }
}

/// A block's offset, size and checksum.
#[derive(Clone, Copy)]
pub(super) struct BlockHandle {
    pub(super) at: u64,
    pub(super) bytes: usize,
    /// The uncompressed size; 0 if the block is not compressed.
    pub(super) plain_bytes: usize,
    checksum: u32,
}

impl BlockHandle {
    pub(super) fn of(stored: &[u8], at: u64, plain_bytes: usize) -> Self {
        Self { at, bytes: stored.len(), plain_bytes, checksum: xxh3_64(stored) as u32 }
    }

    pub(super) fn matches(&self, stored: &[u8]) -> bool {
        xxh3_64(stored) as u32 == self.checksum
    }

    pub(super) fn in_index(entry: &SeekResult<'_>) -> Result<Self, DecodeError> {
        let parts = entry.value.and_then(<[u8]>::split_first_chunk);
        let (checksum, mut rest) = parts.ok_or(DecodeError::Malformed)?;
        Ok(Self {
            at: varint::take(&mut rest)?,
            bytes: varint::take(&mut rest)? as usize,
            plain_bytes: varint::take(&mut rest)? as usize,
            checksum: u32::from_le_bytes(*checksum),
        })
    }
}

impl TableFooter {
    #[inline]
    pub(super) fn may_contain(&self, key: FilterHash) -> bool {
        let (words, bits) = (self.filter.as_chunks().0, key.bits());
        u64::from_le_bytes(words[key.word(words.len())]) & bits == bits
    }

    pub(super) fn index(&self) -> &Bytes {
        &self.index
    }

    /// The index, from the last restart point before the versions of `key` that are less than
    /// `below`.
    pub(super) fn index_near(&self, fences: &FencePointers, key: &[u8], below: Position) -> &[u8] {
        let from = |restart: &u32| &self.index[*restart as usize..];
        let unsure = fences.around(key);
        let passed = self.restarts[unsure.clone()].partition_point(|restart| {
matches!(BlockSeeker::new(from(restart), key).next(), Ok(Some(it)) if ends_early(&it, below))
});
        from(&self.restarts[(unsure.start + passed).saturating_sub(1)])
    }

    pub(super) fn fences(&self) -> Result<FencePointers, DecodeError> {
        let prefix = self.first_key.slice(..shared_bytes(&self.first_key, &self.last_key));
        let mut cursor = BlockCursor::default();
        let key = |restart: &u32| {
            cursor.rewind();
            cursor.advance(self.index.get(*restart as usize..).unwrap_or_default())?;
            cursor.key.get(prefix.len()..).map(abbreviate).ok_or(DecodeError::Malformed)
        };
        Ok(FencePointers { keys: self.restarts.iter().map(key).collect::<Result<_, _>>()?, prefix })
    }
}

/// Abbreviated keys of the index's restart points, in one array. Searching them takes far fewer
/// CPU cache misses than searching the index.
pub(super) struct FencePointers {
    /// The prefix that all the SST's keys share.
    prefix: Bytes,
    keys: Vec<u128>,
}

/// Preserves order, but may make different keys equal.
fn abbreviate(key: &[u8]) -> u128 {
    let (mut first, length) = ([0; 16], key.len().min(16));
    first[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(first)
}

impl FencePointers {
    /// The restart points that only a full comparison can order against `key`.
    fn around(&self, key: &[u8]) -> Range<usize> {
        let Some(key) = key.strip_prefix(&*self.prefix).map(abbreviate) else {
            return 0..self.keys.len();
        };
        let start = self.keys.partition_point(|fence| *fence < key);
        start..start + self.keys[start..].iter().take_while(|fence| **fence == key).count()
    }
}

/// Whether the block whose index entry is `last` ends before the target key's versions under
/// `below`.
pub(super) fn ends_early(last: &SeekResult<'_>, below: Position) -> bool {
    last.order.then(below.cmp(&last.version)) != Ordering::Greater
}

#[derive(Default)]
pub(super) struct FooterBuilder {
    first_key: Bytes,
    rows: u64,
    newest: Position,
    keys: Vec<FilterHash>,
    builder: BlockBuilder,
    index: Vec<u8>,
    blocks: usize,
    restarts: Vec<u32>,
}

impl FooterBuilder {
    #[inline]
    pub(super) fn add_row(&mut self, key: &[u8], version: Position, is_new_key: bool) {
        if self.rows == 0 {
            self.first_key = Bytes::copy_from_slice(key);
        }
        self.rows += 1;
        self.newest = self.newest.max(version);
        self.keys.extend(is_new_key.then(|| FilterHash::of(key)));
    }

    pub(super) fn add_block(&mut self, key: &[u8], version: Position, handle: BlockHandle) {
        if self.blocks.is_multiple_of(RESTART_EVERY) {
            self.restarts.push(self.index.len() as u32);
            self.builder.restart();
        }
        self.blocks += 1;
        codec::with_scratch(|value| {
            value.extend(handle.checksum.to_le_bytes());
            for number in [handle.at, handle.bytes as u64, handle.plain_bytes as u64] {
                varint::put(number, value);
            }
            self.builder.push(RowChange { key, version, value: Some(value) }, &mut self.index);
        });
    }

    pub(super) fn finish(self) -> TableFooter {
        let mut filter = vec![0_u64; self.keys.len().div_ceil(KEYS_PER_WORD)];
        let words = filter.len();
        self.keys.iter().for_each(|key| filter[key.word(words)] |= key.bits());
        TableFooter {
            first_key: self.first_key,
            last_key: self.builder.key.into(),
            rows: self.rows,
            newest: self.newest,
            filter: filter.into_iter().flat_map(u64::to_le_bytes).collect(),
            index: self.index.into_boxed_slice().into(),
            restarts: self.restarts,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seek_starts_at_the_last_restart_point_before_its_target() {
        // Some keys differ only past their abbreviation, and some only by a trailing zero.
        let stems = ["k/", "k/a", "k/a\0", "k/b, and more than sixteen bytes", "k/c"];
        let key = |nth: usize| format!("{}{}", stems[nth % 5], "7".repeat(nth / 5)).into_bytes();
        let mut keys = Vec::from_iter((0..100).map(key));
        keys.sort();
        let (mut footer, mut restarts) = (FooterBuilder::default(), Vec::new());
        let blocks = keys.iter().flat_map(|key| (0..7).rev().map(move |at| (key, Position(at))));
        for (nth, (key, version)) in blocks.enumerate() {
            footer.add_row(key, version, true);
            footer.add_block(key, version, BlockHandle::of(&[], 0, 0));
            restarts.extend((nth % RESTART_EVERY == 0).then_some((key, version)));
        }
        let footer = footer.finish();
        let fences = footer.fences().unwrap();

        for key in (0..110).map(key).chain([vec![], b"k".into(), b"z".into()]) {
            for below in (0..9).map(Position) {
                let is_early = |it: &&(&Vec<u8>, Position)| (it.0, below) <= (&key, it.1);
                let restart = restarts.iter().take_while(is_early).count().saturating_sub(1);
                let expected = &footer.index[footer.restarts[restart] as usize..];
                assert_eq!(footer.index_near(&fences, &key, below).len(), expected.len());
            }
        }
    }
}
