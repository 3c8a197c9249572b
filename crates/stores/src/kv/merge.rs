//! Puts an entity together from its rows, newest first. Those of a large entity end at once, in an
//! image that says where its attributes are.

use std::collections::BTreeSet;
use std::ops::Range;

use meridian_model::Position;
use meridian_model::codec::DecodeError;
use meridian_model::query::CellRef;
use smallvec::SmallVec;

use super::ShortVec;
use super::columns::{COLUMNS, KvColumns};
use super::row::{AttributeRef, EntityRow, RawCell};
use super::split::SplitId;
use crate::ITEM_WORK;

/// The attributes that newer rows have already settled.
pub(super) struct ResolvedAttributes {
    columns: [bool; COLUMNS],
    spelled: BTreeSet<Vec<u8>>,
}

impl ResolvedAttributes {
    pub(super) fn new() -> Self {
        Self { columns: [false; COLUMNS], spelled: BTreeSet::new() }
    }

    /// Whether `attribute` is new.
    #[inline]
    pub(super) fn insert(&mut self, attribute: AttributeRef<'_>) -> bool {
        match attribute {
            AttributeRef::Column(number) => {
                !std::mem::replace(&mut self.columns[usize::from(number)], true)
            }
            AttributeRef::Spelled(name) => {
                !self.spelled.contains(name) && self.spelled.insert(name.to_vec())
            }
        }
    }
}

/// The newest cell of each attribute, among the rows seen so far.
pub(super) struct RowMerger {
    resolved: ResolvedAttributes,
    /// Each one's version, and where it has been copied to in `cells`.
    winners: ShortVec<(Position, Range<usize>)>,
    cells: SmallVec<[u8; 512]>,
    buffer: Vec<u8>,
    /// What its rows have cost, for a [`QueryMeter`](crate::QueryMeter).
    pub(super) work: usize,
    pub(super) split: Option<SplitId>,
    pub(super) removed_at: Option<Position>,
    /// An image has been seen, so older rows do not matter.
    is_whole: bool,
}

impl RowMerger {
    pub(super) fn new() -> Self {
        Self {
            resolved: ResolvedAttributes::new(),
            winners: ShortVec::new(),
            cells: SmallVec::new(),
            buffer: Vec::new(),
            work: 0,
            split: None,
            removed_at: None,
            is_whole: false,
        }
    }

    pub(super) fn wants_more(&self) -> bool {
        !self.is_whole
    }

    pub(super) fn bytes(&self) -> usize {
        self.cells.len()
    }

    /// Takes in the next older row, for the attributes that are `wanted`.
    pub(super) fn add(
        &mut self,
        position: Position,
        value: &[u8],
        wanted: impl Fn(AttributeRef<'_>) -> bool,
    ) -> Result<(), DecodeError> {
        let mut row = EntityRow::parse(position, value)?;
        (self.is_whole, self.removed_at, self.split) = (row.is_image(), row.removed_at, row.split);
        self.work += ITEM_WORK + value.len();
        while let Some(RawCell { attribute, version, whole, .. }) = row.next_cell()? {
            let wins = match attribute {
                AttributeRef::Column(_) => self.resolved.insert(attribute) && wanted(attribute),
                // These cost more to remember than to look for.
                AttributeRef::Spelled(_) => {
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

    /// As they are stored, each with its version.
    pub(super) fn cells(&self) -> impl Iterator<Item = (Position, &[u8])> {
        self.winners.iter().map(|(version, place)| (*version, &self.cells[place.clone()]))
    }

    /// Shows `visit` the cells whose names are `wanted`, in order of name.
    pub(super) fn unpack<E: From<DecodeError>>(
        &mut self,
        columns: &KvColumns,
        wanted: impl Fn(&str) -> bool,
        mut visit: impl FnMut(CellRef<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut named = ShortVec::new();
        for (version, place) in &self.winners {
            let cell = RawCell::take(*version, &mut &self.cells[place.clone()])?;
            named.extend(Some((columns.name(cell.attribute)?, cell)).filter(|it| wanted(it.0)));
        }
        named.sort_unstable_by(|(one, _), (other, _)| one.bytes().cmp(other.bytes()));
        named.iter().try_for_each(|(name, cell)| {
            visit((name, cell.version, columns.value(cell, &mut self.buffer)?))
        })
    }

    pub(super) fn clear(&mut self) {
        self.resolved = ResolvedAttributes::new();
        self.cells.clear();
        self.winners.clear();
        (self.removed_at, self.split, self.is_whole, self.work) = (None, None, false, 0);
    }
}
