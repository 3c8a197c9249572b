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
use meridian_model::Index;
use meridian_protocol::disk::{
    Change, Identity, Note, Record, Recovered, RecoveredTape, Shelf, SyncId, TapeId,
};

#[derive(Clone, Debug, Default)]
struct Tape {
    first: Index,
    records: VecDeque<Record>,
    notes: BTreeMap<Note, Bytes>,
}

impl Tape {
    fn end(&self) -> Index {
        self.first + self.records.len() as u64
    }

    fn get(&self, index: Index) -> Option<&Record> {
        self.records.get(index.0.checked_sub(self.first.0)? as usize)
    }

    fn append(&mut self, id: TapeId, first: Index, records: &[Record]) {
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

/// Everything on one disk at one moment.
#[derive(Clone, Debug, Default)]
pub(crate) struct Image(BTreeMap<TapeId, Tape>, Identity);

impl Image {
    pub(super) fn set_id(&mut self, id: u64) {
        self.1.id = id;
    }

    fn apply(&mut self, change: &Change) {
        let (Change::Append { tape: id, .. }
        | Change::Trim { tape: id, .. }
        | Change::Clear { tape: id }
        | Change::Put { tape: id, .. }) = change;
        let tape = self.0.entry(id.slot()).or_default();
        match change {
            Change::Append { first, records, .. } => tape.append(*id, *first, records),
            Change::Trim { through, .. } => tape.trim(*through),
            Change::Clear { .. } => tape.records.clear(),
            Change::Put { note, value, .. } => drop(tape.notes.insert(*note, value.clone())),
        }
    }

    fn get(&self, tape: TapeId, index: Index) -> Option<&Record> {
        self.0.get(&tape.slot())?.get(index)
    }
}

#[derive(Debug, Default)]
struct Platter {
    written: Image,
    durable: Image,
}

#[derive(Debug, Default)]
struct Shared(Mutex<Platter>);

impl Shared {
    fn lock(&self) -> MutexGuard<'_, Platter> {
        self.0.lock().expect("a run ends at its first panic")
    }
}

impl Shelf for Shared {
    fn read(&self, tape: TapeId, range: RangeInclusive<Index>, max_bytes: usize) -> Vec<Record> {
        assert!(!range.is_empty(), "an empty range of {tape:?} was read: {range:?}");
        let platter = self.lock();
        let (mut records, mut bytes) = (Vec::new(), 0);
        for index in (range.start().0..=range.end().0).map(Index) {
            let Some(record) = platter.written.get(tape, index) else {
                panic!("{tape:?} was read at {index}, which is not on the disk");
            };
            let synced = platter.durable.get(tape, index) == Some(record);
            assert!(synced, "{tape:?} was read at {index}, which is not synced");
            bytes += record.data.len();
            if bytes > max_bytes && !records.is_empty() {
                break;
            }
            records.push(record.clone());
        }
        records
    }
}

#[derive(Debug, Default)]
pub(crate) struct Disk {
    platter: Arc<Shared>,
    unsynced: VecDeque<(Vec<Change>, Option<SyncId>)>,
    last_sync: Option<SyncId>,
}

impl Disk {
    pub(super) fn holding(image: Image) -> Self {
        let platter = Platter { written: image.clone(), durable: image };
        Self { platter: Arc::new(Shared(Mutex::new(platter))), ..Self::default() }
    }

    pub(super) fn image(&self) -> Image {
        self.platter.lock().durable.clone()
    }

    pub(super) fn recover(&self) -> Recovered {
        let recovered = |tape: &Tape| RecoveredTape {
            last: (!tape.records.is_empty()).then(|| tape.end().previous()),
            notes: tape.notes.clone(),
        };
        let image = &self.platter.lock().durable;
        let tapes = image.0.iter().map(|(id, tape)| (*id, recovered(tape))).collect();
        Recovered { tapes, shelf: self.platter.clone(), identity: image.1 }
    }

    /// What has been written at the indexes after `after`, through `through`.
    pub(super) fn written(&self, id: TapeId, after: Index, through: Index) -> Vec<(Index, Bytes)> {
        let platter = self.platter.lock();
        let Some(tape) = platter.written.0.get(&id.slot()) else { return Vec::new() };
        let indexes = after.next().max(tape.first).0..through.next().min(tape.end()).0;
        indexes
            .map(Index)
            .filter_map(|index| Some((index, tape.get(index)?.data.clone())))
            .collect()
    }

    /// Makes one change visible. It is part of the write that [`Disk::queue`] is given next.
    pub(crate) fn change(&mut self, change: &Change) {
        self.platter.lock().written.apply(change);
    }

    pub(crate) fn queue(&mut self, changes: Vec<Change>, sync: Option<SyncId>) {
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
    pub(crate) fn sync(&mut self, sync: SyncId) -> Vec<Change> {
        let at = self.unsynced.iter().position(|(_, id)| *id == Some(sync));
        self.land(at.map_or(0, |at| at + 1))
    }

    pub(super) fn unsynced(&self) -> usize {
        self.unsynced.len()
    }

    pub(super) fn unsynced_bytes(&self) -> u64 {
        let bytes = |change: &Change| match change {
            Change::Append { records, .. } => records.iter().map(|it| it.data.len() as u64).sum(),
            _ => 0,
        };
        self.unsynced.iter().flat_map(|(changes, _)| changes).map(bytes).sum()
    }

    /// Keeps the first `kept` unsynced writes, whose changes it returns, and loses the others.
    pub(super) fn crash(&mut self, kept: usize) -> Vec<Change> {
        let landed = self.land(kept);
        *self = Self::holding(self.image());
        landed
    }

    fn land(&mut self, writes: usize) -> Vec<Change> {
        let landed: Vec<Change> = self.unsynced.drain(..writes).flat_map(|write| write.0).collect();
        let mut platter = self.platter.lock();
        landed.iter().for_each(|change| platter.durable.apply(change));
        landed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TAPE: TapeId = TapeId::Folds;

    /// Appends one record, and asks for the sync of the same number.
    fn append(disk: &mut Disk, at: u64) {
        let records = vec![Record::default()];
        let change = Change::Append { tape: TAPE, first: Index(at), records };
        disk.change(&change);
        disk.queue(vec![change], Some(SyncId(at)));
    }

    #[test]
    fn a_crash_keeps_what_was_synced_and_a_prefix_of_the_rest() {
        let mut disk = Disk::default();
        (1..=4).for_each(|at| append(&mut disk, at));
        disk.sync(SyncId(2));
        disk.crash(1);
        assert_eq!(disk.recover().tapes[&TAPE].last, Some(Index(3)));
    }

    #[test]
    #[should_panic(expected = "cannot go on at 3")]
    fn a_gap_is_a_breach() {
        let mut disk = Disk::default();
        append(&mut disk, 1);
        append(&mut disk, 3);
    }

    #[test]
    #[should_panic(expected = "is not synced")]
    fn reading_ahead_of_the_sync_is_a_breach() {
        let mut disk = Disk::default();
        append(&mut disk, 1);
        disk.recover().shelf.read(TAPE, Index(1)..=Index(1), 0);
    }
}
