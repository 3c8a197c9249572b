//! Rebuilds an entity from its rows, newest first. A split entity has only an image that points to
//! its attributes' rows.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use meridian_model::codec::{self, DecodeError};
use meridian_model::query::CellRef;
use meridian_model::{Mark, Position};
use smallvec::SmallVec;

use super::ShortVec;
use super::columns::{COLUMNS, KvColumns};
use super::row::{AttributeRef, EntityRow, ImageCell, RawCell};
use super::split::SplitId;
use crate::ITEM_WORK;

/// The attributes for which a newer row has a write that cannot lose, so that older rows do not matter.
#[derive(Default)]
pub(super) struct ResolvedAttributes {
    /// A bit for each column.
    columns: u128,
    inline: BTreeSet<Vec<u8>>,
}

impl ResolvedAttributes {
    #[inline]
    pub(super) fn contains(&self, attribute: AttributeRef<'_>) -> bool {
        match attribute {
            AttributeRef::Column(number) => self.columns & 1 << number != 0,
            AttributeRef::Inline(name) => self.inline.contains(name),
        }
    }

    /// Returns whether `attribute` is new.
    #[inline]
    pub(super) fn insert(&mut self, attribute: AttributeRef<'_>) -> bool {
        match attribute {
            AttributeRef::Column(number) => {
                const { assert!(COLUMNS <= u128::BITS as usize) };
                let is_new = self.columns & 1 << number == 0;
                self.columns |= 1 << number;
                is_new
            }
            AttributeRef::Inline(name) => {
                !self.inline.contains(name) && self.inline.insert(name.to_vec())
            }
        }
    }
}

/// Something about each attribute for which a newer row has a write that may have lost.
pub(super) struct ContestedAttributes<T> {
    /// By number. It stays empty for rows that have no marks.
    columns: ShortVec<Option<T>>,
    inline: BTreeMap<Vec<u8>, T>,
}

impl<T> Default for ContestedAttributes<T> {
    fn default() -> Self {
        Self { columns: ShortVec::new(), inline: BTreeMap::new() }
    }
}

impl<T: Copy> ContestedAttributes<T> {
    #[inline]
    pub(super) fn is_empty(&self) -> bool {
        self.columns.is_empty() && self.inline.is_empty()
    }

    #[inline]
    pub(super) fn get(&self, attribute: AttributeRef<'_>) -> Option<T> {
        match attribute {
            AttributeRef::Column(number) => *self.columns.get(usize::from(number))?,
            AttributeRef::Inline(name) => self.inline.get(name).copied(),
        }
    }

    pub(super) fn insert(&mut self, attribute: AttributeRef<'_>, about: T) {
        match attribute {
            AttributeRef::Column(number) => {
                let nth = usize::from(number);
                self.columns.resize(self.columns.len().max(nth + 1), None);
                self.columns[nth] = Some(about);
            }
            AttributeRef::Inline(name) => _ = self.inline.insert(name.to_vec(), about),
        }
    }
}

/// The cell that gives an attribute its value, among the rows seen so far.
struct Winner {
    /// That of the attribute's newest cell, which may have lost.
    version: Position,
    mark: Option<Mark>,
    /// In [`RowMerger::cells`].
    bytes: Range<usize>,
}

/// Each attribute's value, version and mark, by the rows seen so far.
#[derive(Default)]
pub(super) struct RowMerger {
    resolved: ResolvedAttributes,
    /// Each has its index in `winners`.
    contested: ContestedAttributes<u32>,
    winners: ShortVec<Winner>,
    cells: SmallVec<[u8; 512]>,
    /// How many of those bytes are of cells that an older one has since beaten.
    beaten_bytes: usize,
    /// The cost of the rows so far, for a [`QueryMeter`](crate::QueryMeter).
    pub(super) work: usize,
    pub(super) split: Option<SplitId>,
    pub(super) live_view: Option<SplitId>,
    pub(super) removed_at: Option<Position>,
    /// An image has been seen, so older rows do not matter.
    has_image: bool,
}

impl RowMerger {
    pub(super) fn wants_more(&self) -> bool {
        !self.has_image
    }

    pub(super) fn bytes(&self) -> usize {
        self.cells.len() - self.beaten_bytes
    }

    /// Merges in the next older row, for the attributes that are `wanted`.
    pub(super) fn add(
        &mut self,
        position: Position,
        value: &[u8],
        wanted: impl Fn(AttributeRef<'_>) -> bool,
    ) -> Result<(), DecodeError> {
        let mut row = EntityRow::parse(position, value)?;
        (self.has_image, self.removed_at, self.split) = (row.is_image(), row.removed_at, row.split);
        self.live_view = row.live_view;
        self.work += ITEM_WORK + value.len();
        if row.precedence.may_lose() || !self.contested.is_empty() {
            return self.add_contested(row, wanted);
        }
        while let Some(RawCell { attribute, version, mark, whole, .. }) = row.next_cell()? {
            let wins = match attribute {
                AttributeRef::Column(_) => self.resolved.insert(attribute) && wanted(attribute),
                // Recording an inline name costs more than testing it, so test first.
                AttributeRef::Inline(_) => {
                    self.work += ITEM_WORK;
                    wanted(attribute) && self.resolved.insert(attribute)
                }
            };
            if wins {
                let bytes = self.keep(whole);
                self.winners.push(Winner { version, mark, bytes });
            }
        }
        Ok(())
    }

    /// The same, where this row or a newer one may have lost. The newest cell with the greatest mark
    /// wins, as far back as the first that cannot lose.
    fn add_contested(
        &mut self,
        mut row: EntityRow<'_>,
        wanted: impl Fn(AttributeRef<'_>) -> bool,
    ) -> Result<(), DecodeError> {
        while let Some(RawCell { attribute, version, mark, whole, .. }) = row.next_cell()? {
            self.work += if matches!(attribute, AttributeRef::Inline(_)) { ITEM_WORK } else { 0 };
            if self.resolved.contains(attribute) {
                continue;
            }
            match self.contested.get(attribute).map(|nth| nth as usize) {
                Some(nth) if mark <= self.winners[nth].mark => {}
                Some(nth) => {
                    let bytes = self.keep(whole);
                    let winner = &mut self.winners[nth];
                    self.beaten_bytes += std::mem::replace(&mut winner.bytes, bytes).len();
                    winner.mark = mark;
                }
                None if wanted(attribute) => {
                    self.contested.insert(attribute, self.winners.len() as u32);
                    let bytes = self.keep(whole);
                    self.winners.push(Winner { version, mark, bytes });
                }
                None => {
                    // Recording an inline name costs more than testing it again.
                    if matches!(attribute, AttributeRef::Column(_)) {
                        self.resolved.insert(attribute);
                    }
                    continue;
                }
            }
            if !row.precedence.may_lose() {
                self.resolved.insert(attribute);
            }
        }
        Ok(())
    }

    #[inline]
    fn keep(&mut self, cell: &[u8]) -> Range<usize> {
        self.cells.extend_from_slice(cell);
        self.cells.len() - cell.len()..self.cells.len()
    }

    pub(super) fn cells(&self) -> impl ExactSizeIterator<Item = ImageCell<'_>> + Clone {
        self.winners.iter().map(|it| (it.version, it.mark, &self.cells[it.bytes.clone()]))
    }

    /// Decodes and visits the cells whose names are `wanted`, in order of name.
    pub(super) fn unpack<E: From<DecodeError>>(
        &mut self,
        columns: &KvColumns,
        wanted: impl Fn(&str) -> bool,
        mut visit: impl FnMut(CellRef<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut named = ShortVec::new();
        for (version, mark, mut whole) in self.cells() {
            let cell = RawCell::take(version, mark, &mut whole)?;
            named.extend(Some((columns.name(cell.attribute)?, cell)).filter(|it| wanted(it.0)));
        }
        named.sort_unstable_by(|(one, _), (other, _)| one.bytes().cmp(other.bytes()));
        codec::with_scratch(|buffer| {
            named.iter().try_for_each(|(name, cell)| {
                visit((name, cell.version, columns.value(cell, buffer)?, cell.mark))
            })
        })
    }

    pub(super) fn clear(&mut self) {
        self.resolved = ResolvedAttributes::default();
        (self.contested, self.beaten_bytes) = Default::default();
        self.live_view = None;
        self.cells.clear();
        self.winners.clear();
        (self.removed_at, self.split, self.has_image, self.work) = (None, None, false, 0);
    }
}
