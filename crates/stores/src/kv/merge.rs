//! Rebuilds an entity from its rows, newest first. A split entity has only an image that points to
//! its attributes' rows.

use std::collections::BTreeSet;
use std::ops::Range;

use meridian_model::Position;
use meridian_model::codec::{self, DecodeError};
use meridian_model::query::CellRef;
use smallvec::SmallVec;

use super::ShortVec;
use super::columns::{COLUMNS, KvColumns};
use super::row::{AttributeRef, EntityRow, RawCell};
use super::split::SplitId;
use crate::ITEM_WORK;

/// The attributes that newer rows have already written.
#[derive(Default)]
pub(super) struct ResolvedAttributes {
    /// A bit for each column.
    columns: u128,
    inline: BTreeSet<Vec<u8>>,
}

impl ResolvedAttributes {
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

/// The newest cell of each attribute, among the rows seen so far.
#[derive(Default)]
pub(super) struct RowMerger {
    resolved: ResolvedAttributes,
    /// Each cell's version, and its range in `cells`.
    winners: ShortVec<(Position, Range<usize>)>,
    cells: SmallVec<[u8; 512]>,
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
        self.cells.len()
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
        while let Some(RawCell { attribute, version, whole, .. }) = row.next_cell()? {
            let wins = match attribute {
                AttributeRef::Column(_) => self.resolved.insert(attribute) && wanted(attribute),
                // Recording an inline name costs more than testing it, so test first.
                AttributeRef::Inline(_) => {
                    self.work += ITEM_WORK;
                    wanted(attribute) && self.resolved.insert(attribute)
                }
            };
            if wins {
                self.winners.push((version, self.cells.len()..self.cells.len() + whole.len()));
                self.cells.extend_from_slice(whole);
            }
        }
        Ok(())
    }

    /// The cells in their stored form, each with its version.
    pub(super) fn cells(&self) -> impl ExactSizeIterator<Item = (Position, &[u8])> {
        self.winners.iter().map(|(version, range)| (*version, &self.cells[range.clone()]))
    }

    /// Decodes and visits the cells whose names are `wanted`, in order of name.
    pub(super) fn unpack<E: From<DecodeError>>(
        &mut self,
        columns: &KvColumns,
        wanted: impl Fn(&str) -> bool,
        mut visit: impl FnMut(CellRef<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut named = ShortVec::new();
        for (version, range) in &self.winners {
            let cell = RawCell::take(*version, &mut &self.cells[range.clone()])?;
            named.extend(Some((columns.name(cell.attribute)?, cell)).filter(|it| wanted(it.0)));
        }
        named.sort_unstable_by(|(one, _), (other, _)| one.bytes().cmp(other.bytes()));
        codec::with_scratch(|buffer| {
            named.iter().try_for_each(|(name, cell)| {
                visit((name, cell.version, columns.value(cell, buffer)?))
            })
        })
    }

    pub(super) fn clear(&mut self) {
        self.resolved = ResolvedAttributes::default();
        self.live_view = None;
        self.cells.clear();
        self.winners.clear();
        (self.removed_at, self.split, self.has_image, self.work) = (None, None, false, 0);
    }
}
