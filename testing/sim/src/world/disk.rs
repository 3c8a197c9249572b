//! The disk of a hub or a stripe replica. It holds its role to the contract of [`disk`].
//!
//! There are two images: what has been written, and what would surely survive a power cut. The
//! writes between them wait in order, and a crash keeps any prefix of those.
//!
//! [`disk`]: meridian_protocol::disk

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use meridian_model::{Index, Position};
use meridian_protocol::disk::{
    DiskChange, DiskIdentity, MetadataKey, RecoveredDisk, RecoveredTape, SyncId, TapeId, TapeLoad,
    TapeReader, TapeRecord,
};

#[derive(Clone, Debug, Default)]
struct SimTape {
    first: Index,
    records: VecDeque<TapeRecord>,
    metadata: BTreeMap<MetadataKey, Bytes>,
}

impl SimTape {
    fn end(&self) -> Index {
        self.first + self.records.len() as u64
    }

    fn get(&self, index: Index) -> Option<&TapeRecord> {
        self.records.get(index.0.checked_sub(self.first.0)? as usize)
    }

    fn append(&mut self, id: TapeId, first: Index, records: &[TapeRecord]) {
        let end = self.end();
        if self.records.is_empty() {
            self.first = first;
        } else {
            let fits = (self.first..=end).contains(&first);
            assert!(fits, "{id:?} holds {}..{end}, so it cannot go on at {first}", self.first);
        }
        self.records.truncate((first - self.first) as usize);
        self.records.extend(records.iter().cloned());
    }

    fn trim(&mut self, through: Index) {
        let count = (through.next().min(self.end()) - self.first) as usize;
        self.records.drain(..count);
        self.first += count as u64;
    }
}

/// Everything on one disk at one moment, and the cut for which it was last purged.
#[derive(Clone, Debug, Default)]
pub(crate) struct DiskImage(BTreeMap<TapeId, SimTape>, DiskIdentity, Position);

impl DiskImage {
    pub(super) fn id(&self) -> u64 {
        self.1.id
    }

    pub(super) fn set_id(&mut self, id: u64) {
        self.1.id = id;
    }

    pub(super) fn clean_through(&self) -> Position {
        self.2
    }

    /// Every record and every value of metadata.
    pub(super) fn contents(&self) -> Vec<Vec<u8>> {
        let records = self.0.values().flat_map(|tape| &tape.records).map(|record| &record.data);
        let metadata = self.0.values().flat_map(|tape| tape.metadata.values());
        records.chain(metadata).map(|bytes| bytes.to_vec()).collect()
    }

    fn apply(&mut self, change: &DiskChange) {
        match change {
            DiskChange::Append { tape, first, records } => {
                self.tape(*tape).append(*tape, *first, records)
            }
            DiskChange::Trim { tape, through } => self.tape(*tape).trim(*through),
            DiskChange::Clear { tape } => self.tape(*tape).records.clear(),
            DiskChange::Put { tape, key, value } => {
                drop(self.tape(*tape).metadata.insert(*key, value.clone()))
            }
            DiskChange::Purge(through) => self.2 = *through,
        }
    }

    fn tape(&mut self, id: TapeId) -> &mut SimTape {
        self.0.entry(id.slot()).or_default()
    }

    fn get(&self, tape: TapeId, index: Index) -> Option<&TapeRecord> {
        self.0.get(&tape.slot())?.get(index)
    }
}

#[derive(Debug, Default)]
struct DiskMedia {
    written: DiskImage,
    durable: DiskImage,
    read: DiskReads,
    /// Those that the host has yet to hear of.
    loads: Vec<TapeLoad>,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DiskReads {
    pub(super) bytes: usize,
    /// The reads that were not loads, so that the role waited for them.
    pub(super) in_turns: u32,
}

#[derive(Debug, Default)]
struct SharedMedia(Mutex<DiskMedia>);

impl SharedMedia {
    fn lock(&self) -> MutexGuard<'_, DiskMedia> {
        self.0.lock().expect("a run ends at its first panic")
    }
}

impl TapeReader for SharedMedia {
    fn read(
        &self,
        tape: TapeId,
        range: RangeInclusive<Index>,
        max_bytes: usize,
    ) -> Vec<TapeRecord> {
        assert!(!range.is_empty(), "an empty range of {tape:?} was read: {range:?}");
        let mut media = self.lock();
        let (mut records, mut bytes) = (Vec::new(), 0);
        for index in (range.start().0..=range.end().0).map(Index) {
            let Some(record) = media.written.get(tape, index) else {
                panic!("{tape:?} was read at {index}, which is not on the disk");
            };
            let synced = media.durable.get(tape, index) == Some(record);
            assert!(synced, "{tape:?} was read at {index}, which is not synced");
            bytes += record.data.len();
            if bytes > max_bytes && !records.is_empty() {
                break;
            }
            records.push(record.clone());
        }
        media.read.bytes += records.iter().map(|it| it.data.len()).sum::<usize>();
        media.read.in_turns += 1;
        records
    }

    fn load(&self, load: TapeLoad) {
        self.lock().loads.push(load);
    }
}

#[derive(Debug, Default)]
pub(crate) struct SimDisk {
    media: Arc<SharedMedia>,
    unsynced: VecDeque<(Vec<DiskChange>, Option<SyncId>)>,
    last_sync: Option<SyncId>,
}

impl SimDisk {
    pub(super) fn holding(image: DiskImage) -> Self {
        let media = DiskMedia { written: image.clone(), durable: image, ..DiskMedia::default() };
        Self { media: Arc::new(SharedMedia(Mutex::new(media))), ..Self::default() }
    }

    pub(super) fn image(&self) -> DiskImage {
        self.media.lock().durable.clone()
    }

    pub(super) fn recover(&self) -> RecoveredDisk {
        let recovered = |tape: &SimTape| RecoveredTape {
            last: (!tape.records.is_empty()).then(|| tape.end().previous()),
            metadata: tape.metadata.clone(),
        };
        let image = &self.media.lock().durable;
        let tapes = image.0.iter().map(|(id, tape)| (*id, recovered(tape))).collect();
        RecoveredDisk { tapes, tape_reader: self.media.clone(), identity: image.1 }
    }

    /// What has been written at the indexes after `after`, through `through`.
    pub(super) fn written(&self, id: TapeId, after: Index, through: Index) -> Vec<(Index, Bytes)> {
        let media = self.media.lock();
        let Some(tape) = media.written.0.get(&id.slot()) else { return Vec::new() };
        let indexes = after.next().max(tape.first).0..through.next().min(tape.end()).0;
        indexes
            .map(Index)
            .filter_map(|index| Some((index, tape.get(index)?.data.clone())))
            .collect()
    }

    /// Makes one change visible. It is part of the write that [`SimDisk::queue`] is given next.
    pub(crate) fn change(&mut self, change: &DiskChange) {
        self.media.lock().written.apply(change);
    }

    pub(crate) fn queue(&mut self, changes: Vec<DiskChange>, sync: Option<SyncId>) {
        if sync.is_some() {
            assert!(sync > self.last_sync, "{sync:?} was asked for after {:?}", self.last_sync);
            self.last_sync = sync;
        }
        self.unsynced.push_back((changes, sync));
    }

    /// The latest sync that has been asked for and is not done.
    pub(crate) fn wanted(&self) -> Option<SyncId> {
        self.unsynced.iter().rev().find_map(|(_, sync)| *sync)
    }

    /// Makes the writes through `sync` durable, and returns their changes.
    pub(crate) fn sync(&mut self, sync: SyncId) -> Vec<DiskChange> {
        let at = self.unsynced.iter().position(|(_, id)| *id == Some(sync));
        self.land(at.map_or(0, |at| at + 1))
    }

    #[cfg(test)]
    pub(super) fn durable_bytes(&self) -> u64 {
        let media = self.media.lock();
        let records = media.durable.0.values().flat_map(|tape| &tape.records);
        records.map(|record| record.data.len() as u64).sum()
    }

    /// Since the last call.
    pub(super) fn take_reads(&self) -> DiskReads {
        std::mem::take(&mut self.media.lock().read)
    }

    pub(crate) fn take_loads(&self) -> Vec<TapeLoad> {
        std::mem::take(&mut self.media.lock().loads)
    }

    /// One that is still wanted must be of records that are still there.
    pub(crate) fn perform(&self, load: &TapeLoad) {
        if load.is_wanted() {
            load.finish(self.media.read(load.tape, load.range.clone(), load.max_bytes));
            self.media.lock().read.in_turns -= 1;
        }
    }

    pub(super) fn unsynced(&self) -> usize {
        self.unsynced.len()
    }

    pub(super) fn unsynced_bytes(&self) -> u64 {
        let bytes = |change: &DiskChange| match change {
            DiskChange::Append { records, .. } => {
                records.iter().map(|it| it.data.len() as u64).sum()
            }
            _ => 0,
        };
        self.unsynced.iter().flat_map(|(changes, _)| changes).map(bytes).sum()
    }

    /// Keeps the first `kept` unsynced writes, whose changes it returns, and loses the others.
    pub(super) fn crash(&mut self, kept: usize) -> Vec<DiskChange> {
        let landed = self.land(kept);
        *self = Self::holding(self.image());
        landed
    }

    fn land(&mut self, writes: usize) -> Vec<DiskChange> {
        let landed: Vec<DiskChange> =
            self.unsynced.drain(..writes).flat_map(|write| write.0).collect();
        let mut media = self.media.lock();
        landed.iter().for_each(|change| media.durable.apply(change));
        landed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAPE: TapeId = TapeId::Folds;

    /// Appends one record, and asks for the sync of the same number.
    fn append(disk: &mut SimDisk, at: u64) {
        let records = vec![TapeRecord::default()];
        let change = DiskChange::Append { tape: TAPE, first: Index(at), records };
        disk.change(&change);
        disk.queue(vec![change], Some(SyncId(at)));
    }

    #[test]
    fn a_crash_keeps_what_was_synced_and_a_prefix_of_the_rest() {
        let mut disk = SimDisk::default();
        (1..=4).for_each(|at| append(&mut disk, at));
        disk.sync(SyncId(2));
        disk.crash(1);
        assert_eq!(disk.recover().tapes[&TAPE].last, Some(Index(3)));
    }

    #[test]
    #[should_panic(expected = "cannot go on at 3")]
    fn a_gap_is_a_breach() {
        let mut disk = SimDisk::default();
        append(&mut disk, 1);
        append(&mut disk, 3);
    }

    #[test]
    #[should_panic(expected = "is not synced")]
    fn reading_ahead_of_the_sync_is_a_breach() {
        let mut disk = SimDisk::default();
        append(&mut disk, 1);
        disk.recover().tape_reader.read(TAPE, Index(1)..=Index(1), 0);
    }
}
