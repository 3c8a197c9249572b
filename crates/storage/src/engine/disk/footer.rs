//! The end of a table, which stays in memory: a filter of its keys, and an index of its blocks.
//!
//! The index is itself a block. For each of the table's it has the last key and version there, and
//! as their value a [`BlockHandle`]. Together they take about three bytes for each key.

use std::cmp::Ordering;
use std::ops::Range;

use bytes::Bytes;
use meridian_model::Position;
use meridian_model::codec::DecodeError;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::block::{BlockBuilder, BlockCursor, BlockSeeker, RowChange, SeekResult, shared_bytes};
use crate::varint;

/// A key sets five bits of one word, so a lookup misses the processor's cache once. At this load,
/// one absent key in 70 gets through.
const KEYS_PER_WORD: usize = 5;

/// A search of the index ends by going through up to this many of its changes.
const RESTART_EVERY: usize = 16;

#[derive(Serialize, Deserialize)]
pub(crate) struct TableFooter {
    pub(super) first_key: Bytes,
    pub(super) last_key: Bytes,
    pub(super) rows: u64,
    pub(super) newest: Position,
    filter: Bytes,
    index: Bytes,
    /// The places in `index` that a reader can start at.
    restarts: Vec<u32>,
}

/// A key's hash, for filters.
#[derive(Clone, Copy)]
pub(super) struct FilterHash(u64);

impl FilterHash {
    pub(super) fn of(key: &[u8]) -> Self {
        // With no seed, it might be the hash that chose the shard.
        Self(xxh3_64_with_seed(key, 1))
    }

    fn word(self, words: usize) -> usize {
        (((self.0 >> 32) * words as u64) >> 32) as usize
    }

    fn bits(self) -> u64 {
        (0..5).fold(0, |bits, nth| bits | 1 << (self.0 >> (6 * nth) & 63))
    }
}

/// Where a block lies, and what must be found there.
#[derive(Clone, Copy)]
pub(super) struct BlockHandle {
    pub(super) at: u64,
    pub(super) bytes: usize,
    /// Its size before it was compressed; 0 if it was not.
    pub(super) plain_bytes: usize,
    checksum: u32,
}

impl BlockHandle {
    pub(super) fn of(stored: &[u8], at: u64, plain_bytes: usize) -> Self {
        Self { at, bytes: stored.len(), plain_bytes, checksum: xxh3_64(stored) as u32 }
    }

    pub(super) fn holds(&self, stored: &[u8]) -> bool {
        xxh3_64(stored) as u32 == self.checksum
    }

    pub(super) fn in_index(sighting: &SeekResult<'_>) -> Result<Self, DecodeError> {
        let parts = sighting.value.and_then(<[u8]>::split_first_chunk);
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
    pub(super) fn may_hold(&self, key: FilterHash) -> bool {
        let (words, bits) = (self.filter.as_chunks().0, key.bits());
        u64::from_le_bytes(words[key.word(words.len())]) & bits == bits
    }

    pub(super) fn index(&self) -> &Bytes {
        &self.index
    }

    /// The index, from a little before the first block that reaches `key` at a version `below`.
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

/// The keys at an index's restarts, abbreviated and side by side, so that a search of them misses
/// the processor's cache far less often than one of the index.
pub(super) struct FencePointers {
    /// All the table's keys start with it.
    prefix: Bytes,
    keys: Vec<u128>,
}

/// A lesser key never gives a greater number.
fn abbreviate(key: &[u8]) -> u128 {
    let (mut first, length) = ([0; 16], key.len().min(16));
    first[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(first)
}

impl FencePointers {
    /// Those before it are less than `key`, and those after it are greater.
    fn around(&self, key: &[u8]) -> Range<usize> {
        let Some(key) = key.strip_prefix(&*self.prefix).map(abbreviate) else {
            return 0..self.keys.len();
        };
        let start = self.keys.partition_point(|fence| *fence < key);
        start..start + self.keys[start..].iter().take_while(|fence| **fence == key).count()
    }
}

/// Whether the block that the index has this for ends before the key wanted, at a version `below`.
pub(super) fn ends_early(last: &SeekResult<'_>, below: Position) -> bool {
    last.order.then(below.cmp(&last.version)) != Ordering::Greater
}

/// Gathers a [`TableFooter`] as its table is written.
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

    pub(super) fn add_block(&mut self, key: &[u8], version: Position, site: BlockHandle) {
        if self.blocks.is_multiple_of(RESTART_EVERY) {
            self.restarts.push(self.index.len() as u32);
            self.builder.restart();
        }
        self.blocks += 1;
        let mut value = Vec::with_capacity(16);
        value.extend(site.checksum.to_le_bytes());
        for number in [site.at, site.bytes as u64, site.plain_bytes as u64] {
            varint::put(number, &mut value);
        }
        self.builder.push(RowChange { key, version, value: Some(&value) }, &mut self.index);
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
    fn fences_lead_to_the_restart_that_whole_keys_would() {
        // Some differ only past the bytes that a fence keeps, and some only by a zero at their end.
        let stems = ["k/", "k/a", "k/a\0", "k/b, and more than sixteen bytes", "k/c"];
        let key = |nth: usize| format!("{}{}", stems[nth % 5], "7".repeat(nth / 5)).into_bytes();
        let mut keys = Vec::from_iter((0..100).map(key));
        keys.sort();
        let (mut footer_builder, mut restarts) = (FooterBuilder::default(), Vec::new());
        let blocks = keys.iter().flat_map(|key| (0..7).rev().map(move |at| (key, Position(at))));
        for (nth, (key, version)) in blocks.enumerate() {
            footer_builder.add_row(key, version, true);
            footer_builder.add_block(key, version, BlockHandle::of(&[], 0, 0));
            restarts.extend((nth % RESTART_EVERY == 0).then_some((key, version)));
        }
        let footer = footer_builder.finish();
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
