//! Where the live records and metadata values are. The log keeps nothing else in memory.
//!
//! The index is sparse: it has one entry for each *run* of a tape's records, which a read scans. Runs
//! get longer as the index grows, so that it stays small however many records the disk holds.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use meridian_model::Index;
use meridian_protocol::disk::{MetadataKey, TapeId};

use super::item::{ItemHeader, ItemLocation, WRITES_AT};
use crate::volume::BLOCK_BYTES;

/// Up to this many runs, each spans no more than a block, which a read of one record costs anyway.
const SHORT_RUNS: usize = 1 << 18;
/// Each further run lets new ones span this much more.
const GROWTH_BYTES: usize = 16;
/// This many runs cover a terabyte in which five tapes are interleaved.
pub(super) const MOST_RUNS: usize = 1 << 20;

#[derive(Default)]
pub(super) struct LogIndex {
    pub(super) tapes: BTreeMap<TapeId, TapeRuns>,
    pub(super) metadata: BTreeMap<(TapeId, MetadataKey), ItemLocation>,
    /// The files that are still needed.
    pub(super) files: BTreeMap<u64, FileExtent>,
    live: LiveBytes,
}

/// For each file that holds a live record, roughly the size of all that it holds.
#[derive(Default)]
struct LiveBytes(BTreeMap<u64, u64>);

/// Where a file's writes end, and the salt of their checksums.
#[derive(Clone, Copy, Default)]
pub(super) struct FileExtent {
    pub(super) salt: u32,
    pub(super) end: u32,
}

/// Consecutive records of a tape, in one file.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Run {
    /// Has exactly one item for each of them, in order, among items that are not the run's.
    pub(super) span: ItemLocation,
    pub(super) count: u32,
    /// The size of their items: an estimate, once some have been dropped.
    pub(super) bytes: u32,
}

#[derive(Default)]
pub(super) struct TapeRuns {
    /// By the index of the first record of each.
    runs: BTreeMap<Index, Run>,
    /// How many records they hold.
    count: u64,
    /// The index in the tape's newest item. Only its run may grow, since any other could come to span
    /// an item that has been replaced.
    newest: Index,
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
                self.replace(tape, index..=Index(u64::MAX), location);
            }
            ItemHeader::Moved { tape, index, .. } => self.replace(tape, index..=index, location),
            ItemHeader::Trim { tape, through } => {
                self.tapes.entry(tape).or_default().remove(Index::ZERO..=through, &mut self.live);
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

    /// Only in the middle of recovery may a tape have a gap, for records that were moved past later
    /// ones.
    pub(super) fn has_gap(&self) -> bool {
        self.tapes.values().any(TapeRuns::has_gap)
    }

    pub(super) fn runs(&self) -> usize {
        self.tapes.values().map(|tape| tape.runs.len()).sum()
    }

    /// The size of a file's live records and metadata values.
    pub(super) fn live_bytes(&self, file: u64) -> u64 {
        let metadata = self.metadata.values().filter(|location| location.file == file);
        let records = self.live.0.get(&file).copied().unwrap_or_default();
        records + metadata.map(|location| u64::from(location.length)).sum::<u64>()
    }

    /// The part of the log that has this record.
    pub(super) fn span_of(&self, tape: TapeId, index: Index) -> Option<ItemLocation> {
        Some(self.tapes.get(&tape)?.from(index).next()?.1.span)
    }

    /// Drops these records, and indexes a new item for the first of them.
    fn replace(&mut self, tape: TapeId, records: RangeInclusive<Index>, location: ItemLocation) {
        let longest = BLOCK_BYTES + self.runs().saturating_sub(SHORT_RUNS) * GROWTH_BYTES;
        let (tape, index) = (self.tapes.entry(tape).or_default(), *records.start());
        tape.remove(records, &mut self.live);
        tape.put(index, location, longest);
        self.live.add(location.file, location.length);
    }
}

impl LiveBytes {
    fn add(&mut self, file: u64, bytes: u32) {
        *self.0.entry(file).or_default() += u64::from(bytes);
    }

    fn remove(&mut self, file: u64, bytes: u32) {
        let left = self.0.get_mut(&file).expect("it was added");
        *left -= u64::from(bytes);
        if *left == 0 {
            self.0.remove(&file);
        }
    }
}

impl Run {
    /// The index of its last record.
    pub(super) fn last(&self, first: Index) -> Index {
        first + u64::from(self.count - 1)
    }

    /// Every item has a byte at least, so a run that has a record never has no bytes.
    fn shortened_to(self, count: u64) -> Self {
        let bytes = u64::from(self.bytes) * count / u64::from(self.count);
        Self { count: count as u32, bytes: bytes as u32, ..self }
    }
}

impl TapeRuns {
    pub(super) fn last(&self) -> Option<Index> {
        self.runs.last_key_value().map(|(first, run)| run.last(*first))
    }

    /// The run that has `index` and those after it, each with its first index; none if no run has it.
    pub(super) fn from(&self, index: Index) -> impl Iterator<Item = (Index, Run)> {
        let holder = self.runs.range(..=index).next_back();
        let holder = holder.filter(|(first, run)| run.last(**first) >= index);
        let runs = holder.into_iter().flat_map(|(first, _)| self.runs.range(first..));
        runs.map(|(first, run)| (*first, *run))
    }

    fn has_gap(&self) -> bool {
        let ends = self.runs.keys().next().zip(self.last());
        ends.is_some_and(|(first, last)| last - *first >= self.count)
    }

    /// The tape must not have this record.
    fn put(&mut self, index: Index, location: ItemLocation, longest: usize) {
        let follows = std::mem::replace(&mut self.newest, index).next() == index;
        self.count += 1;
        let before = match self.last() < Some(index) {
            true => self.runs.iter_mut().next_back(),
            false => self.runs.range_mut(..index).next_back(),
        };
        if let Some((first, run)) = before
            && follows
            && run.last(*first).next() == index
            && run.span.file == location.file
            && (location.end() - run.span.offset) as usize <= longest
        {
            run.span.length = location.end() - run.span.offset;
            (run.count, run.bytes) = (run.count + 1, run.bytes + location.length);
        } else {
            self.runs.insert(index, Run { span: location, count: 1, bytes: location.length });
        }
    }

    fn remove(&mut self, records: RangeInclusive<Index>, live: &mut LiveBytes) {
        let (from, through) = records.into_inner();
        // Nearly every call is for an append, which needs no search.
        if self.last() < Some(from) {
            return;
        }
        while let Some((&first, &run)) = self.runs.range(..=through).next_back()
            && run.last(first) >= from
        {
            self.runs.remove(&first);
            self.count -= u64::from(run.count);
            live.remove(run.span.file, run.bytes);
            let before = (first < from).then(|| (first, from - first));
            let last = run.last(first);
            let after = (last > through).then(|| (through.next(), last - through));
            for (first, count) in before.into_iter().chain(after) {
                let kept = run.shortened_to(count);
                self.runs.insert(first, kept);
                self.count += count;
                live.add(kept.span.file, kept.bytes);
            }
        }
    }
}
