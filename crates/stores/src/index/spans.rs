//! The least and the greatest ordered value on each page, so that a range or a sort can skip pages.
//!
//! They are kept in memory only. A page's span is learnt when the page is read or rewritten.

use std::sync::Mutex;

use meridian_model::{Key, UnorderedMap};

use super::rows::{DocId, Zone};
use crate::lock;
use crate::terms::OrderedTerm;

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
        prefixes.fold(Self::EMPTY, |Self { least, greatest }, it| Self {
            least: least.min(it),
            greatest: greatest.max(it),
        })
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
pub(super) struct PageSpans(Mutex<UnorderedMap<(Zone, u64), Span>>);

impl PageSpans {
    pub(super) fn get(&self, page: (Zone, u64)) -> Option<Span> {
        lock(&self.0).get(&page).copied()
    }

    /// A flush may have rewritten the page since it was read, so this replaces nothing.
    pub(super) fn note_read(&self, page: (Zone, u64), span: Span) {
        let mut spans = lock(&self.0);
        if spans.get(&page).is_none() {
            spans.insert(page, span);
        }
    }

    pub(super) fn note_rewritten(&self, page: (Zone, u64), span: Span) {
        lock(&self.0).insert(page, span);
    }
}

/// The least key in each full block, by its first doc id, so that a sort can skip ties too. A full
/// block's keys never change.
#[derive(Default)]
pub(super) struct LeastKeys(Mutex<UnorderedMap<DocId, Key>>);

impl LeastKeys {
    pub(super) fn get(&self, block: DocId) -> Option<Key> {
        lock(&self.0).get(&block).cloned()
    }

    pub(super) fn note(&self, block: DocId, key: Key) {
        lock(&self.0).insert(block, key);
    }
}
