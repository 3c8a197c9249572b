//! A disk in memory. Its shelf has only what is synced, so reading anything else fails the test.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use meridian_model::{Index, Instant};
use meridian_protocol::Effect;
use meridian_protocol::disk::{
    Change, Identity, Note, Record, Recovered, RecoveredTape, Shelf, SyncId, TapeId,
};
use meridian_replication::DiskQueue;

pub(crate) const TAPE: TapeId = TapeId::Folds;

#[derive(Clone, Default)]
pub(crate) struct Image {
    records: BTreeMap<Index, Record>,
    notes: BTreeMap<Note, Bytes>,
    identity: Identity,
}

impl Image {
    /// The same, on a disk that its host can tell from the original.
    pub(crate) fn copied(mut self) -> Self {
        self.identity.id += 1;
        self
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Append { first, records, .. } => {
                self.records.split_off(&first);
                let last = self.records.keys().next_back();
                assert!(last.is_none_or(|last| last.next() == first), "a gap before {first}");
                self.records.extend((first.0..).map(Index).zip(records));
            }
            Change::Trim { through, .. } => self.records.retain(|index, _| *index > through),
            Change::Clear { .. } => self.records.clear(),
            Change::Put { note, value, .. } => drop(self.notes.insert(note, value)),
        }
    }
}

struct Platter(Mutex<Image>);

impl Shelf for Platter {
    fn read(&self, _: TapeId, range: RangeInclusive<Index>, max_bytes: usize) -> Vec<Record> {
        let image = self.0.lock().unwrap();
        let (mut records, mut bytes) = (Vec::new(), 0);
        for index in range.start().0..=range.end().0 {
            let record = image.records.get(&Index(index)).expect("only synced records are read");
            bytes += record.data.len();
            if bytes > max_bytes && !records.is_empty() {
                break;
            }
            records.push(record.clone());
        }
        records
    }
}

/// The disk as one boot sees it. What is still in `queue` is lost in a crash.
pub(crate) struct Disk {
    pub queue: DiskQueue,
    platter: Arc<Platter>,
}

impl Disk {
    pub(crate) fn holding(image: Image) -> Self {
        Self { queue: DiskQueue::default(), platter: Arc::new(Platter(Mutex::new(image))) }
    }

    pub(crate) fn image(&self) -> Image {
        self.platter.0.lock().unwrap().clone()
    }

    pub(crate) fn recover(&self) -> Recovered {
        let Image { records, notes, identity } = self.image();
        let tape = RecoveredTape { last: records.into_keys().next_back(), notes };
        Recovered { tapes: [(TAPE, tape)].into(), shelf: self.platter.clone(), identity }
    }

    pub(crate) fn sync(&mut self) -> Option<SyncId> {
        let mut effects = Vec::new();
        self.queue.hurry();
        self.queue.flush(Instant::ZERO, &mut effects);
        let Some(Effect::Write { changes, sync }) = effects.pop() else { return None };
        changes.into_iter().for_each(|change| self.platter.0.lock().unwrap().apply(change));
        sync
    }
}
