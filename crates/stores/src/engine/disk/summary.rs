//! The end of a table, which stays in memory: a filter of its keys, and an index of its blocks.
//!
//! The index is itself a block. For each of the table's it has the last key and version there, and
//! as their value a [`Site`]. Together they take about three bytes for each key.

use std::cmp::Ordering;

use bytes::Bytes;
use meridian_model::Position;
use meridian_model::codec::DecodeError;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::block::{Builder, Change, Probe, Sighting};
use crate::varint;

/// A key sets five bits of one word, so a lookup misses the processor's cache once. At this load,
/// one absent key in 70 gets through.
const KEYS_PER_WORD: usize = 5;

/// A search of the index ends by going through up to this many of its changes.
const RESTART_EVERY: usize = 16;

#[derive(Serialize, Deserialize)]
pub(crate) struct Summary {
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
pub(super) struct Print(u64);

impl Print {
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
pub(super) struct Site {
    pub(super) at: u64,
    pub(super) bytes: usize,
    /// Its size before it was compressed; 0 if it was not.
    pub(super) plain_bytes: usize,
    checksum: u32,
}

impl Site {
    pub(super) fn of(stored: &[u8], at: u64, plain_bytes: usize) -> Self {
        Self { at, bytes: stored.len(), plain_bytes, checksum: xxh3_64(stored) as u32 }
    }

    pub(super) fn holds(&self, stored: &[u8]) -> bool {
        xxh3_64(stored) as u32 == self.checksum
    }

    pub(super) fn in_index(sighting: &Sighting<'_>) -> Result<Self, DecodeError> {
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

impl Summary {
    #[inline]
    pub(super) fn may_hold(&self, key: Print) -> bool {
        let (words, bits) = (self.filter.as_chunks().0, key.bits());
        u64::from_le_bytes(words[key.word(words.len())]) & bits == bits
    }

    pub(super) fn index(&self) -> &Bytes {
        &self.index
    }

    /// The index, from a little before the first block that reaches `key` at a version `below`.
    pub(super) fn index_near(&self, key: &[u8], below: Position) -> &[u8] {
        let from = |restart: &u32| &self.index[*restart as usize..];
        let passed = self.restarts.partition_point(|restart| {
            matches!(Probe::new(from(restart), key).next(), Ok(Some(it)) if ends_early(&it, below))
        });
        from(&self.restarts[passed.saturating_sub(1)])
    }
}

/// Whether the block that the index has this for ends before the key wanted, at a version `below`.
pub(super) fn ends_early(last: &Sighting<'_>, below: Position) -> bool {
    last.order.then(below.cmp(&last.version)) != Ordering::Greater
}

/// Gathers a [`Summary`] as its table is written.
#[derive(Default)]
pub(super) struct Summarizer {
    first_key: Bytes,
    rows: u64,
    newest: Position,
    keys: Vec<Print>,
    builder: Builder,
    index: Vec<u8>,
    blocks: usize,
    restarts: Vec<u32>,
}

impl Summarizer {
    #[inline]
    pub(super) fn add_row(&mut self, key: &[u8], version: Position, is_new_key: bool) {
        if self.rows == 0 {
            self.first_key = Bytes::copy_from_slice(key);
        }
        self.rows += 1;
        self.newest = self.newest.max(version);
        self.keys.extend(is_new_key.then(|| Print::of(key)));
    }

    pub(super) fn add_block(&mut self, key: &[u8], version: Position, site: Site) {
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
        self.builder.push(Change { key, version, value: Some(&value) }, &mut self.index);
    }

    pub(super) fn finish(self) -> Summary {
        let mut filter = vec![0_u64; self.keys.len().div_ceil(KEYS_PER_WORD)];
        let words = filter.len();
        self.keys.iter().for_each(|key| filter[key.word(words)] |= key.bits());
        Summary {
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
