//! The keys of the index's rows, and the parameters of their layout.

use std::iter::Peekable;
use std::ops::Range;

use meridian_storage::engine::{Engine, Rows, prefix_end};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::terms::OrderedTerm;
use crate::{Result, StoreError};

/// An entity's dense number in this shard, which is its `Ordinal` in search results.
pub(super) type DocId = u64;
/// A doc id in the recent changes. To save memory, the changes of any larger one always overflow.
pub(super) type ShortDocId = u32;
/// A searchable attribute's number.
pub(super) type ColumnId = u32;
/// A range of doc ids with its own posting lists, like a Roaring container.
pub(super) type Zone = u32;
/// A doc id's offset in its zone.
pub(super) type ZoneOffset = u32;

/// Saved with the rows. It affects no answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RowLayout {
    zone_bits: u8,
    hash_mask: u64,
}

impl RowLayout {
    /// A zone's bitmap fits in a core's cache, and a large shard has a few dozen zones.
    pub(super) const DEFAULT: Self = Self { zone_bits: 20, hash_mask: u64::MAX };
    /// Many zones, and hashes that collide all the time.
    pub(super) const TINY: Self = Self { zone_bits: 7, hash_mask: 0x3_000f };

    pub(super) fn zone_size(self) -> usize {
        1 << self.zone_bits
    }

    pub(super) fn zones(self, entities: DocId) -> Zone {
        entities.div_ceil(1 << self.zone_bits) as Zone
    }

    pub(super) fn split(self, entity: DocId) -> (Zone, ZoneOffset) {
        ((entity >> self.zone_bits) as Zone, (entity & ((1 << self.zone_bits) - 1)) as ZoneOffset)
    }

    pub(super) fn join(self, zone: Zone, offset: ZoneOffset) -> DocId {
        DocId::from(zone) << self.zone_bits | DocId::from(offset)
    }

    /// How many entities with consecutive doc ids keep their ordered values on one page.
    pub(super) fn block_size(self) -> ZoneOffset {
        1 << (self.zone_bits - 3).min(8)
    }

    /// How many [recent values](super::recent_values) are sorted together.
    pub(super) fn run_length(self) -> usize {
        1 << (self.zone_bits - 4).min(12)
    }

    /// The zone's blocks that have any of the first `entities` doc ids.
    pub(super) fn blocks(self, zone: Zone, entities: DocId) -> impl Iterator<Item = Range<DocId>> {
        let ids = self.join(zone, 0)..self.join(zone + 1, 0).min(entities);
        ids.step_by(self.block_size() as usize).map(move |first| self.block_of(first))
    }

    pub(super) fn block_of(self, entity: DocId) -> Range<DocId> {
        let size = DocId::from(self.block_size());
        let first = entity & !(size - 1);
        first..first + size
    }

    /// The page that a posting belongs on.
    #[inline]
    pub(super) fn page(self, term: &[u8], column: ColumnId, offset: ZoneOffset) -> u64 {
        match OrderedTerm::parse(term) {
            Some((kind, _)) => self.ordered_page(kind, column, offset),
            None => self.hash(term),
        }
    }

    pub(super) fn ordered_page(
        self,
        kind: OrderedTerm,
        column: ColumnId,
        offset: ZoneOffset,
    ) -> u64 {
        let is_long = kind == OrderedTerm::Long;
        let number = if is_long { offset } else { offset / self.block_size() };
        self.hash(
            [u32::MAX - u32::from(is_long), column, number].map(u32::to_le_bytes).as_flattened(),
        )
    }

    /// Keys and terms may collide, so a match must always be confirmed.
    pub(super) fn hash(self, bytes: &[u8]) -> u64 {
        xxh3_64(bytes) & self.hash_mask
    }
}

/// A row's key is its table, a group and a number within the group.
#[derive(Clone, Copy)]
pub(super) enum RowTable {
    /// These have keys of their own. See [`super::marks`].
    Marks,
    Layout,
    /// By bucket, and then by the first doc id in the row.
    Buckets,
    /// All in one group, by key page.
    KeyPages,
    /// By zone, and then by [`RowLayout::page`].
    Pages,
    /// By zone, and then by entity and column. See [`super::overflow`].
    OverflowChanges,
    /// As pages are.
    OverflowPostings,
    /// By the last position in the row. These keys are append-only, so they must sort last.
    ChangeLog,
}

impl RowTable {
    pub(super) fn key(self, group: u32, number: u64) -> [u8; 13] {
        let mut key = [self as u8; 13];
        key[1..5].copy_from_slice(&group.to_be_bytes());
        key[5..].copy_from_slice(&number.to_be_bytes());
        key
    }

    pub(super) fn group(self, engine: &dyn Engine, group: u32) -> Rows {
        let prefix = &self.key(group, 0)[..5];
        engine.range(prefix, &prefix_end(prefix))
    }
}

/// The `group` that [`RowTable::key`] was given.
pub(super) fn group_in(key: &[u8]) -> Result<u32> {
    let group = key.get(1..).and_then(<[u8]>::first_chunk);
    Ok(u32::from_be_bytes(*group.ok_or_else(|| damaged("a row's key is too short"))?))
}

/// The `number` that [`RowTable::key`] was given.
pub(super) fn number_in(key: &[u8]) -> Result<u64> {
    let number = key.last_chunk().ok_or_else(|| damaged("a row's key is too short"))?;
    Ok(u64::from_be_bytes(*number))
}

/// That of the next row, if there is one.
pub(super) fn peek_number(rows: &mut Peekable<Rows>) -> Result<Option<u64>> {
    rows.peek().map(|row| number_in(&row.as_ref().map_err(Clone::clone)?.key)).transpose()
}

pub(super) fn damaged(what: &str) -> StoreError {
    StoreError::Damaged(format!("in the index, {what}"))
}
