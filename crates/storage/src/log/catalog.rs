//! Where each live record and note lies. It is all that a log keeps in memory.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::Index;
use meridian_protocol::disk::{Note, TapeId};

use super::item::{Label, Place};

#[derive(Default)]
pub(super) struct Catalog {
    pub(super) tapes: BTreeMap<TapeId, Places>,
    pub(super) notes: BTreeMap<(TapeId, Note), Place>,
    /// Those that are still needed.
    pub(super) files: BTreeMap<u64, Extent>,
}

/// Where a file's writes lie, after its start, and how they are salted.
#[derive(Clone, Copy, Default)]
pub(super) struct Extent {
    pub(super) salt: u32,
    pub(super) start: u32,
    pub(super) end: u32,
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
            Label::Start { salt, .. } => {
                self.files
                    .insert(place.file, Extent { salt, start: place.end(), end: place.end() });
            }
            Label::Record { tape, index, .. } => {
                self.tapes.entry(tape).or_default().replace_from(index, place);
            }
            Label::Trim { tape, through } => self.tapes.entry(tape).or_default().trim(through),
            Label::Note { tape, note } => drop(self.notes.insert((tape, note), place)),
            Label::Commit { oldest, .. } => {
                while self.files.first_key_value().is_some_and(|(file, _)| *file < oldest) {
                    self.files.pop_first();
                }
                self.files.entry(place.file).or_default().end = place.end();
            }
        }
    }

    /// The first file that holds a live record.
    pub(super) fn oldest_record(&self) -> Option<u64> {
        self.tapes.values().filter_map(|tape| tape.places.front()).map(|place| place.file).min()
    }
}

impl Places {
    pub(super) fn last(&self) -> Option<Index> {
        (!self.places.is_empty()).then(|| (self.first + self.places.len() as u64).previous())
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
