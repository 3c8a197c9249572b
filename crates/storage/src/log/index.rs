//! The location of each live record and metadata value. The log keeps nothing else in memory.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::Index;
use meridian_protocol::disk::{MetadataKey, TapeId};

use super::item::{ItemHeader, ItemLocation, WRITES_AT};

/// Stands for a record that recovery has yet to meet, since it was moved past later ones. No file
/// has this number.
const GAP: ItemLocation = ItemLocation { file: 0, offset: 0, length: 1 };

#[derive(Default)]
pub(super) struct LogIndex {
    pub(super) tapes: BTreeMap<TapeId, RecordLocations>,
    pub(super) metadata: BTreeMap<(TapeId, MetadataKey), ItemLocation>,
    /// The files that are still needed.
    pub(super) files: BTreeMap<u64, FileExtent>,
    live: LiveBytes,
}

/// For each file that holds a live record, the size of all that it holds.
#[derive(Default)]
struct LiveBytes(BTreeMap<u64, u64>);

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
                let tape = self.tapes.entry(tape).or_default();
                tape.truncate(index, &mut self.live);
                tape.put(index, location, &mut self.live);
            }
            ItemHeader::Moved { tape, index, .. } => {
                self.tapes.entry(tape).or_default().put(index, location, &mut self.live);
            }
            ItemHeader::Trim { tape, through } => {
                self.tapes.entry(tape).or_default().trim(through, &mut self.live);
            }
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
        self.live.0.keys().next().copied()
    }

    /// Only in the middle of recovery may a tape have a gap.
    pub(super) fn has_gap(&self) -> bool {
        self.oldest_record() == Some(GAP.file)
    }

    /// The size of a file's live records and metadata values.
    pub(super) fn live_bytes(&self, file: u64) -> u64 {
        let metadata = self.metadata.values().filter(|location| location.file == file);
        let records = self.live.0.get(&file).copied().unwrap_or_default();
        records + metadata.map(|location| u64::from(location.length)).sum::<u64>()
    }

    pub(super) fn location_of(&self, tape: TapeId, index: Index) -> Option<ItemLocation> {
        self.tapes.get(&tape)?.from(index).next()
    }
}

impl LiveBytes {
    fn add(&mut self, location: ItemLocation) {
        *self.0.entry(location.file).or_default() += u64::from(location.length);
    }

    fn remove(&mut self, location: ItemLocation) {
        let bytes = self.0.get_mut(&location.file).expect("it was added");
        *bytes -= u64::from(location.length);
        if *bytes == 0 {
            self.0.remove(&location.file);
        }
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

    /// Drops the records from `index` on.
    fn truncate(&mut self, index: Index, live: &mut LiveBytes) {
        let kept = self.locations.len().min((index - self.first) as usize);
        self.locations.drain(kept..).for_each(|location| live.remove(location));
    }

    fn put(&mut self, index: Index, location: ItemLocation, live: &mut LiveBytes) {
        if self.locations.is_empty() {
            self.first = index;
        }
        while index < self.first {
            self.locations.push_front(GAP);
            self.first = self.first.previous();
            live.add(GAP);
        }
        let at = (index - self.first) as usize;
        while self.locations.len() < at {
            self.locations.push_back(GAP);
            live.add(GAP);
        }
        live.add(location);
        match self.locations.get_mut(at) {
            Some(old) => live.remove(std::mem::replace(old, location)),
            None => self.locations.push_back(location),
        }
    }

    fn trim(&mut self, through: Index, live: &mut LiveBytes) {
        let count = through.0.saturating_add(1).saturating_sub(self.first.0);
        let count = count.min(self.locations.len() as u64);
        self.locations.drain(..count as usize).for_each(|location| live.remove(location));
        self.first += count;
        self.locations.shrink_to(2 * self.locations.len());
    }
}
