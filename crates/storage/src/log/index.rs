//! The location of each live record and metadata value. The log keeps nothing else in memory.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::Index;
use meridian_protocol::disk::{MetadataKey, TapeId};

use super::item::{ItemHeader, ItemLocation, WRITES_AT};

#[derive(Default)]
pub(super) struct LogIndex {
    pub(super) tapes: BTreeMap<TapeId, RecordLocations>,
    pub(super) metadata: BTreeMap<(TapeId, MetadataKey), ItemLocation>,
    /// The files that are still needed.
    pub(super) files: BTreeMap<u64, FileExtent>,
}

/// Where a file's writes end, and the salt of their checksums.
#[derive(Clone, Copy, Default)]
pub(super) struct FileExtent {
    pub(super) salt: u32,
    pub(super) end: u32,
}

/// The locations of one tape's records.
#[derive(Default)]
pub(super) struct RecordLocations {
    first: Index,
    locations: VecDeque<ItemLocation>,
}

impl LogIndex {
    /// Must precede the file's items, and may be repeated.
    pub(super) fn add_file(&mut self, file: u64, salt: u32) {
        self.files.entry(file).or_insert(FileExtent { salt, end: WRITES_AT });
    }

    /// Indexes one item of a durable write.
    pub(super) fn insert(&mut self, header: &ItemHeader, location: ItemLocation) {
        match *header {
            ItemHeader::Start { .. } => {}
            ItemHeader::Record { tape, index, .. } => {
                self.tapes.entry(tape).or_default().replace_from(index, location);
            }
            ItemHeader::Trim { tape, through } => self.tapes.entry(tape).or_default().trim(through),
            ItemHeader::Metadata { tape, key } => drop(self.metadata.insert((tape, key), location)),
            ItemHeader::Commit { oldest, .. } => {
                while self.files.first_key_value().is_some_and(|(file, _)| *file < oldest) {
                    self.files.pop_first();
                }
                self.files.entry(location.file).or_default().end = location.end();
            }
        }
    }

    /// The first file that holds a live record.
    pub(super) fn oldest_record(&self) -> Option<u64> {
        self.tapes.values().filter_map(|tape| Some(tape.locations.front()?.file)).min()
    }
}

impl RecordLocations {
    pub(super) fn last(&self) -> Option<Index> {
        (!self.locations.is_empty()).then(|| (self.first + self.locations.len() as u64).previous())
    }

    /// The locations from `index` on; none if that record has been trimmed.
    pub(super) fn from(&self, index: Index) -> impl Iterator<Item = ItemLocation> {
        let skipped = index.0.checked_sub(self.first.0).unwrap_or(u64::MAX);
        self.locations.range(self.locations.len().min(skipped as usize)..).copied()
    }

    fn replace_from(&mut self, index: Index, location: ItemLocation) {
        self.locations.truncate((index - self.first) as usize);
        if self.locations.is_empty() {
            self.first = index;
        }
        assert_eq!(self.first + self.locations.len() as u64, index, "a tape has no gaps");
        self.locations.push_back(location);
    }

    fn trim(&mut self, through: Index) {
        let count = through.0.saturating_add(1).saturating_sub(self.first.0);
        let count = count.min(self.locations.len() as u64);
        self.locations.drain(..count as usize);
        self.first += count;
        self.locations.shrink_to(2 * self.locations.len());
    }
}
