//! Puts an entity together from its rows, newest first.
//!
//! Nothing limits an entity's size, so a merge gives up once it has more than any answer may.

use std::collections::BTreeSet;
use std::ops::Range;

use meridian_model::codec::DecodeError;
use meridian_model::query::{CellPacker, EntityState};
use meridian_model::{Position, limits};

use super::Few;
use super::answers::{STATE_OVERHEAD, cell_weight};
use super::columns::{COLUMNS, Columns};
use super::row::{Attribute, Cell, Version};

/// What a cell counts for in an answer, besides its name and value. It is stored in less.
pub(super) const CELL_OVERHEAD: usize = 20;

/// The attributes that newer rows have already settled.
pub(super) struct Settled {
    columns: [bool; COLUMNS],
    spelled: BTreeSet<Vec<u8>>,
}

impl Settled {
    pub(super) fn new() -> Self {
        Self { columns: [false; COLUMNS], spelled: BTreeSet::new() }
    }

    /// Whether `attribute` is new, and would be one more than `most` that are spelled out.
    pub(super) fn would_pass(&self, most: usize, attribute: Attribute<'_>) -> bool {
        self.spelled.len() >= most
            && matches!(attribute, Attribute::Spelled(name) if !self.spelled.contains(name))
    }

    /// Whether `attribute` is new.
    #[inline]
    pub(super) fn insert(&mut self, attribute: Attribute<'_>) -> bool {
        match attribute {
            Attribute::Column(number) => {
                !std::mem::replace(&mut self.columns[usize::from(number)], true)
            }
            Attribute::Spelled(name) => {
                !self.spelled.contains(name) && self.spelled.insert(name.to_vec())
            }
        }
    }
}

/// The newest cell of each attribute, among the rows seen so far.
pub(super) struct Merge {
    settled: Settled,
    /// Each one's version, and where it has been copied to in `cells`.
    winners: Vec<(Position, Range<usize>)>,
    cells: Vec<u8>,
    buffer: Vec<u8>,
    packer: CellPacker,
    /// Of the last [`Merge::state`], counted while its cells were at hand.
    pub(super) weight: usize,
    most_bytes: usize,
    pub(super) removed_at: Option<Position>,
    /// An image has been seen, so older rows do not matter.
    is_whole: bool,
}

impl Merge {
    /// With room for a usual entity.
    pub(super) fn new() -> Self {
        Self {
            settled: Settled::new(),
            winners: Vec::with_capacity(16),
            cells: Vec::with_capacity(512),
            buffer: Vec::new(),
            packer: CellPacker::default(),
            weight: 0,
            most_bytes: limits::ANSWER_BYTES,
            removed_at: None,
            is_whole: false,
        }
    }

    /// For a digest, which must have every cell.
    pub(super) fn of_any_size() -> Self {
        Self { most_bytes: usize::MAX, ..Self::new() }
    }

    /// What it has by then is too large for an answer.
    pub(super) fn has_given_up(&self) -> bool {
        self.cells.len().max(CELL_OVERHEAD * self.winners.len()) > self.most_bytes
    }

    pub(super) fn wants_more(&self) -> bool {
        !self.is_whole && !self.has_given_up()
    }

    /// Takes in the next older row, for the attributes that are `wanted`.
    pub(super) fn add(
        &mut self,
        position: Position,
        value: &[u8],
        wanted: impl Fn(Attribute<'_>) -> bool,
    ) -> Result<(), DecodeError> {
        let mut row = Version::parse(position, value)?;
        (self.is_whole, self.removed_at) = (row.is_image(), row.removed_at);
        while let Some(Cell { attribute, version, whole, .. }) = row.next_cell()? {
            let wins = match attribute {
                Attribute::Column(_) => self.settled.insert(attribute) && wanted(attribute),
                // There may be millions of these, so only those that are wanted are remembered.
                Attribute::Spelled(_) => wanted(attribute) && self.settled.insert(attribute),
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

    pub(super) fn state(&mut self, columns: &Columns) -> Result<EntityState, DecodeError> {
        let mut named = Few::new();
        for (version, place) in &self.winners {
            let cell = Cell::take(*version, &mut &self.cells[place.clone()])?;
            named.push((columns.name(cell.attribute)?, cell));
        }
        named.sort_unstable_by(|(one, _), (other, _)| one.bytes().cmp(other.bytes()));
        self.weight = STATE_OVERHEAD;
        for (name, cell) in &named {
            let cell = (*name, cell.version, columns.value(cell, &mut self.buffer)?);
            self.weight += cell_weight(cell);
            self.packer.push(cell);
        }
        Ok(EntityState { cells: self.packer.take(), removed_at: self.removed_at })
    }

    pub(super) fn clear(&mut self) {
        self.settled = Settled::new();
        self.cells.clear();
        self.winners.clear();
        (self.removed_at, self.is_whole) = (None, false);
    }
}
