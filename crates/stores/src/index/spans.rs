//! The least and the greatest ordered value on each page, so that a range or a sort can skip pages.
//!
//! They are kept in memory only. A page's span is learnt when the page is read or rewritten.

use std::sync::Mutex;

use meridian_model::UnorderedMap;

use super::rows::Zone;
use crate::lock;
use crate::terms::OrderedTerm;

/// A sort key's first bytes. A greater key never has a lesser prefix.
pub(super) fn prefix(key: &[u8]) -> u128 {
    let (mut bytes, length) = ([0; 16], key.len().min(16));
    bytes[..length].copy_from_slice(&key[..length]);
    u128::from_be_bytes(bytes)
}

/// An inclusive range of [prefixes](prefix).
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub(super) least: u128,
    pub(super) greatest: u128,
}

impl Span {
    pub(super) const ALL: Self = Self { least: 0, greatest: u128::MAX };
    pub(super) const EMPTY: Self = Self { least: u128::MAX, greatest: 0 };

    /// Of the ordered ones among these terms.
    pub(super) fn of<'a>(terms: impl Iterator<Item = &'a [u8]>) -> Self {
        let prefixes = terms.filter_map(OrderedTerm::parse).map(|(_, key)| prefix(key));
        prefixes.fold(Self::EMPTY, |Self { least, greatest }, it| Self {
            least: least.min(it),
            greatest: greatest.max(it),
        })
    }

    /// From `key` upwards, or else downwards.
    pub(super) fn beyond(key: &[u8], is_upwards: bool) -> Self {
        match is_upwards {
            true => Self { least: prefix(key), ..Self::ALL },
            false => Self { greatest: prefix(key), ..Self::ALL },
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
