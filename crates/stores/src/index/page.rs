//! Flushed postings. A page holds one zone's posting lists for every term with one hash: nearly
//! always one term, with a list for each column that it occurs in. Ordered values are instead
//! grouped by entity, a block to a page, like Lucene's doc values.
//!
//! A search reads a page in place, without decoding its lists.

use std::collections::BTreeMap;

use meridian_model::codec::{self, DecodeError};
use serde::{Deserialize, Serialize};

use super::doc_set::DocWord;
use super::rows::{ColumnId, RowLayout, ZoneOffset};
use crate::Result;
use crate::terms::OrderedTerm;
use meridian_model::codec::RawBytes;

/// The entities of one zone that have one term in one column.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct PostingList {
    pub(super) term: Vec<u8>,
    pub(super) column: ColumnId,
    /// Strictly ascending.
    pub(super) offsets: Vec<ZoneOffset>,
}

impl PostingList {
    /// Adds it to the pages that its postings belong on.
    pub(super) fn add_to(self, layout: RowLayout, pages: &mut BTreeMap<u64, Vec<Self>>) {
        let Self { term, column, offsets } = &self;
        if OrderedTerm::parse(term).is_none() {
            // Such a term nearly always has a page to itself.
            return pages
                .entry(layout.hash(term))
                .or_insert_with(|| Vec::with_capacity(1))
                .push(self);
        }
        let page = |offset: &ZoneOffset| layout.page(term, *column, *offset);
        for same in offsets.chunk_by(|a, b| page(a) == page(b)) {
            let list = Self { term: term.clone(), column: *column, offsets: same.to_vec() };
            pages.entry(page(&same[0])).or_default().push(list);
        }
    }

    /// One for each column of a term's sorted postings.
    pub(super) fn by_column(
        term: &[u8],
        postings: &[(ColumnId, ZoneOffset)],
    ) -> impl Iterator<Item = Self> {
        postings.chunk_by(|a, b| a.0 == b.0).map(|same| {
            let offsets = same.iter().map(|(_, offset)| *offset).collect();
            Self { term: term.to_vec(), column: same[0].0, offsets }
        })
    }
}

/// A [`PostingList`] as it is stored.
#[derive(Serialize, Deserialize)]
pub(crate) struct PackedList<'a> {
    #[serde(borrow)]
    pub(super) term: RawBytes<'a>,
    pub(super) column: ColumnId,
    pub(super) count: usize,
    /// `members` is a bitmap of the zone if that is smaller, and otherwise three bytes an offset.
    dense: bool,
    #[serde(borrow)]
    members: RawBytes<'a>,
}

fn widen(&[low, middle, high]: &[u8; 3]) -> ZoneOffset {
    ZoneOffset::from_le_bytes([low, middle, high, 0])
}

impl PackedList<'_> {
    /// The `candidates` that are in this list, in order. `marked` must be the bitmap of
    /// `candidates`.
    pub(super) fn among(&self, candidates: &[ZoneOffset], marked: &Bitmap) -> Vec<ZoneOffset> {
        /// A binary search costs about as much as scanning this many offsets.
        const SEARCH_COST: usize = 32;
        let candidates = candidates.iter().copied();
        let mut found: Vec<ZoneOffset> = if self.dense {
            candidates.filter(|offset| has_bit(self.members.0, *offset)).collect()
        } else if candidates.len() * SEARCH_COST < self.count {
            candidates.filter(|it| self.sparse().binary_search_by_key(it, widen).is_ok()).collect()
        } else {
            self.sparse().iter().map(widen).filter(|offset| marked.contains(*offset)).collect()
        };
        found.sort();
        found
    }

    /// Appends its offsets, in order.
    pub(super) fn unpack_into(&self, offsets: &mut Vec<ZoneOffset>) {
        if !self.dense {
            return offsets.extend(self.sparse().iter().map(widen));
        }
        for (word, first) in self.members.0.as_chunks().0.iter().zip((0..).step_by(64)) {
            let mut word = u64::from_le_bytes(*word);
            while word != 0 {
                offsets.push(first + word.trailing_zeros());
                word &= word - 1;
            }
        }
    }

    /// Its members as the words of a bitmap of the zone. A word may come in several parts.
    pub(super) fn words(&self) -> impl Iterator<Item = DocWord> {
        let whole = self.dense_words().enumerate().map(|(nth, bits)| DocWord { nth, bits });
        whole.chain(self.sparse_words())
    }

    /// The zone's bitmap, or nothing if the list is sparse.
    pub(super) fn dense_words(&self) -> impl ExactSizeIterator<Item = u64> {
        let bitmap = if self.dense { self.members.0 } else { &[] };
        bitmap.as_chunks().0.iter().map(|bits| u64::from_le_bytes(*bits))
    }

    /// A word for each member, or nothing if the list is dense.
    pub(super) fn sparse_words(&self) -> impl ExactSizeIterator<Item = DocWord> {
        let offsets = if self.dense { &[] } else { self.sparse() };
        offsets.iter().map(|offset| DocWord::only(widen(offset).into()))
    }

    fn sparse(&self) -> &[[u8; 3]] {
        self.members.0.as_chunks().0
    }
}

pub(super) fn read(page: &[u8]) -> Result<Vec<PackedList<'_>>, DecodeError> {
    codec::decode(page)
}

pub(super) fn write(layout: RowLayout, lists: &[PostingList]) -> Vec<u8> {
    let mut page = Vec::new();
    codec::encode_into(&lists.len(), &mut page);
    for PostingList { term, column, offsets } in lists {
        let dense = offsets.len() * 3 > layout.zone_size() / 8;
        let members = if dense {
            let mut bitmap = Bitmap::new(layout);
            offsets.iter().for_each(|offset| bitmap.insert(*offset));
            bitmap.0
        } else {
            let narrow = |at: &ZoneOffset| [*at as u8, (at >> 8) as u8, (at >> 16) as u8];
            offsets.iter().map(narrow).collect::<Vec<_>>().into_flattened()
        };
        let (column, count) = (*column, offsets.len());
        let (term, members) = (RawBytes(term), RawBytes(&members));
        codec::encode_into(&PackedList { term, column, count, dense, members }, &mut page);
    }
    page
}

/// For each column, the entities of one zone whose flushed postings are stale.
pub(super) type Superseded = BTreeMap<ColumnId, Bitmap>;

/// The lists on `page`, minus what is `superseded`, plus what is `added`. They are sorted by term
/// and column, and none is empty.
pub(super) fn amend(
    page: Option<&[u8]>,
    superseded: &Superseded,
    added: Vec<PostingList>,
) -> Result<Vec<PostingList>> {
    let mut lists = added;
    for packed in page.map_or(Ok(Vec::new()), read)? {
        let mut offsets = Vec::new();
        packed.unpack_into(&mut offsets);
        if let Some(superseded) = superseded.get(&packed.column) {
            offsets.retain(|offset| !superseded.contains(*offset));
        }
        lists.push(PostingList { term: packed.term.0.to_vec(), column: packed.column, offsets });
    }
    lists.retain(|list| !list.offsets.is_empty());
    lists.sort_by(|a, b| (&a.term, a.column).cmp(&(&b.term, b.column)));
    lists.dedup_by(|next, list| {
        let same = (&next.term, next.column) == (&list.term, list.column);
        if same {
            // The stable sort finds the two runs, and only merges them.
            list.offsets.append(&mut next.offsets);
            list.offsets.sort();
        }
        same
    });
    Ok(lists)
}

/// A set of the entities of one zone.
pub(super) struct Bitmap(Vec<u8>);

impl Bitmap {
    pub(super) fn new(layout: RowLayout) -> Self {
        Self(vec![0; layout.zone_size() / 8])
    }

    pub(super) fn insert(&mut self, offset: ZoneOffset) {
        if let Some(byte) = self.0.get_mut(offset as usize / 8) {
            *byte |= 1 << (offset % 8);
        }
    }

    pub(super) fn contains(&self, offset: ZoneOffset) -> bool {
        has_bit(&self.0, offset)
    }

    /// Empties the bitmap quickly, given `all` of its members.
    pub(super) fn clear(&mut self, all: &[ZoneOffset]) {
        for offset in all {
            self.0.get_mut(*offset as usize / 8).into_iter().for_each(|byte| *byte = 0);
        }
    }
}

fn has_bit(bits: &[u8], offset: ZoneOffset) -> bool {
    bits.get(offset as usize / 8).is_some_and(|byte| byte >> (offset % 8) & 1 == 1)
}
