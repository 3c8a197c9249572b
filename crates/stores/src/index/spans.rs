//! The least and the greatest ordered value in each block, so that a range or a sort can skip blocks.
//!
//! They are kept in memory only. A block's span is learnt when its page is read or rewritten.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};

use meridian_model::{Key, UnorderedMap};

use super::key_page::KeyReader;
use super::page::PostingList;
use super::rows::{ColumnId, DocId, RowLayout, Zone};
use crate::terms::OrderedTerm;
use crate::{Result, lock};

/// A sort key's first bytes, and its length. A greater key never has a lesser prefix.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct KeyPrefix(u128, u128);

impl KeyPrefix {
    /// A key this short shares its prefix with no other.
    pub(super) const BYTES: usize = 31;
    const MAX: Self = Self(0, 0).reversed();

    pub(super) fn of(key: &[u8]) -> Self {
        const { assert!(Self::BYTES < OrderedTerm::CUT_BYTES, "a cut must keep the prefix") };
        let (mut halves, kept) = ([[0; 16]; 2], key.len().min(Self::BYTES));
        let bytes = halves.as_flattened_mut();
        bytes[..kept].copy_from_slice(&key[..kept]);
        bytes[Self::BYTES] = key.len().min(Self::BYTES + 1) as u8;
        Self(u128::from_be_bytes(halves[0]), u128::from_be_bytes(halves[1]))
    }

    /// The only key that has this prefix, if it is that short.
    pub(super) fn whole_key(self) -> Option<Vec<u8>> {
        let bytes = [self.0, self.1].map(u128::to_be_bytes);
        let (length, kept) = bytes.as_flattened().split_last()?;
        kept.get(..usize::from(*length)).map(<[u8]>::to_vec)
    }

    pub(super) const fn reversed(self) -> Self {
        Self(!self.0, !self.1)
    }
}

/// An inclusive range of prefixes.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub(super) least: KeyPrefix,
    pub(super) greatest: KeyPrefix,
}

impl Span {
    pub(super) const ALL: Self = Self { least: KeyPrefix(0, 0), greatest: KeyPrefix::MAX };
    pub(super) const EMPTY: Self = Self { least: KeyPrefix::MAX, greatest: KeyPrefix(0, 0) };

    /// Of the ordered ones among these terms.
    pub(super) fn of<'a>(terms: impl Iterator<Item = &'a [u8]>) -> Self {
        let prefixes = terms.filter_map(OrderedTerm::parse).map(|(_, key)| KeyPrefix::of(key));
        prefixes.fold(Self::EMPTY, Self::including)
    }

    fn including(self, prefix: KeyPrefix) -> Self {
        Self { least: self.least.min(prefix), greatest: self.greatest.max(prefix) }
    }

    /// From `key` upwards, or else downwards.
    pub(super) fn beyond(key: &[u8], is_upwards: bool) -> Self {
        match is_upwards {
            true => Self { least: KeyPrefix::of(key), ..Self::ALL },
            false => Self { greatest: KeyPrefix::of(key), ..Self::ALL },
        }
    }

    pub(super) fn intersect(self, other: Self) -> Self {
        Self { least: self.least.max(other.least), greatest: self.greatest.min(other.greatest) }
    }

    pub(super) fn is_empty(self) -> bool {
        self.least > self.greatest
    }
}

#[derive(Default)]
pub(super) struct BlockSpans(Mutex<UnorderedMap<(Zone, ColumnId), ZoneSpans>>);

/// By block, as far as any is known. It is copied only if it changes while a search has it.
type ZoneSpans = Arc<Vec<Option<Span>>>;

impl BlockSpans {
    pub(super) fn of(&self, zone: Zone, column: ColumnId) -> ZoneSpans {
        lock(&self.0).get(&(zone, column)).cloned().unwrap_or_default()
    }

    /// A flush may have rewritten the block's page since it was read, so this replaces nothing.
    pub(super) fn note_read(&self, layout: RowLayout, block: DocId, column: ColumnId, span: Span) {
        let (zone, offset) = layout.split(block);
        self.update(zone, (column, offset / layout.block_size()), |known| known.unwrap_or(span));
    }

    /// These are all the lists of one page.
    pub(super) fn note_rewritten(&self, layout: RowLayout, zone: Zone, lists: &[PostingList]) {
        let mut spans = BTreeMap::new();
        for PostingList { term, column, offsets } in lists {
            let Some((OrderedTerm::Short | OrderedTerm::Cut, key)) = OrderedTerm::parse(term)
            else {
                continue;
            };
            for block in offsets.iter().map(|offset| (*column, offset / layout.block_size())) {
                let span = spans.entry(block).or_insert(Span::EMPTY);
                *span = span.including(KeyPrefix::of(key));
            }
        }
        spans.into_iter().for_each(|(block, span)| self.update(zone, block, |_| span));
    }

    fn update(
        &self,
        zone: Zone,
        (column, nth): (ColumnId, u32),
        new: impl FnOnce(Option<Span>) -> Span,
    ) {
        let (mut all, nth) = (lock(&self.0), nth as usize);
        let spans = Arc::make_mut(all.entry((zone, column)).or_default());
        spans.resize(spans.len().max(nth + 1), None);
        spans[nth] = Some(new(spans[nth]));
    }
}

/// The least key in each full block, so that a sort can skip ties too. A full block's keys never
/// change.
#[derive(Clone)]
pub(super) struct LeastKeys {
    layout: RowLayout,
    /// By zone, and then by block. Clones share these, so a search takes no lock to read them.
    zones: Vec<Arc<[OnceLock<Key>]>>,
}

impl LeastKeys {
    pub(super) fn new(layout: RowLayout) -> Self {
        Self { layout, zones: Vec::new() }
    }

    /// A clone with room for the blocks of the first `entities` doc ids.
    pub(super) fn covering(&mut self, entities: DocId) -> Self {
        let blocks = self.layout.zone_size() / self.layout.block_size() as usize;
        let zones = self.zones.len().max(self.layout.zones(entities) as usize);
        self.zones.resize_with(zones, || vec![OnceLock::new(); blocks].into());
        self.clone()
    }

    fn slot(&self, entity: DocId) -> Option<&OnceLock<Key>> {
        let (zone, offset) = self.layout.split(entity);
        Some(&self.zones.get(zone as usize)?[(offset / self.layout.block_size()) as usize])
    }

    /// Of the entity's block. `None` until that is learnt.
    pub(super) fn has_key_before(&self, entity: DocId, key: &Key) -> Option<bool> {
        Some(self.slot(entity)?.get()? < key)
    }

    /// The block must be full.
    pub(super) fn learn(&self, block: &Range<DocId>, keys: &mut KeyReader<'_>) -> Result<()> {
        let all = block.clone().map(|entity| keys.get(entity)).collect::<Result<Vec<_>>>()?;
        if let Some((slot, least)) = self.slot(block.start).zip(all.into_iter().min()) {
            slot.get_or_init(|| least);
        }
        Ok(())
    }
}
