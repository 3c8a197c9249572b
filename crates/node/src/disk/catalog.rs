//! Where each live record and note lies. It is all that a log keeps in memory.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::Index;
use meridian_protocol::disk::{Note, TapeId};

use super::item::{Label, Place};

#[derive(Default)]
pub(super) struct Catalog {
    pub(super) tapes: BTreeMap<TapeId, Places>,
    pub(super) notes: BTreeMap<(TapeId, Note), Place>,
    /// Of every file that is still needed.
    pub(super) salts: BTreeMap<u64, u32>,
}

/// Of one tape's records.
#[derive(Default)]
pub(super) struct Places {
    first: Index,
    places: VecDeque<Place>,
}

impl Catalog {
    /// Takes in an item of a write that is durable.
    pub(super) fn enter(&mut self, label: &Label, place: Place) {
        match *label {
            Label::Start { salt, .. } => drop(self.salts.insert(place.file, salt)),
            Label::Record { tape, index, .. } => {
                self.tapes.entry(tape).or_default().replace_from(index, place);
            }
            Label::Trim { tape, through } => self.tapes.entry(tape).or_default().trim(through),
            Label::Note { tape, note } => drop(self.notes.insert((tape, note), place)),
            Label::Commit { oldest, .. } => self.salts.retain(|file, _| *file >= oldest),
        }
    }

    /// The first file that holds a live record.
    pub(super) fn oldest_record(&self) -> Option<u64> {
        self.tapes.values().filter_map(|tape| tape.places.front()).map(|place| place.file).min()
    }
}

impl Places {
    pub(super) fn first(&self) -> Option<Index> {
        (!self.places.is_empty()).then_some(self.first)
    }

    pub(super) fn last(&self) -> Option<Index> {
        self.first().map(|first| (first + self.places.len() as u64).previous())
    }

    /// Of the record at `index` and all those after it, if it is held.
    pub(super) fn from(&self, index: Index) -> impl Iterator<Item = Place> {
        let skipped = index.0.checked_sub(self.first.0).unwrap_or(u64::MAX);
        self.places.range(self.places.len().min(skipped as usize)..).copied()
    }

    fn replace_from(&mut self, index: Index, place: Place) {
        self.places.truncate((index - self.first) as usize);
        if self.places.is_empty() {
            self.first = index;
        }
        assert_eq!(self.first + self.places.len() as u64, index, "a tape has no gaps");
        self.places.push_back(place);
    }

    fn trim(&mut self, through: Index) {
        let count = through.0.saturating_add(1).saturating_sub(self.first.0);
        let count = count.min(self.places.len() as u64);
        self.places.drain(..count as usize);
        self.first += count;
        self.places.shrink_to(2 * self.places.len());
    }
}
