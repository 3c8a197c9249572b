//! A disk in memory. Its tape reader has only what is synced, so reading anything else fails the
//! test.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use meridian_model::codec::{self, Trailing};
use meridian_model::{Index, Instant};
use meridian_protocol::disk::{
    DiskChange, DiskIdentity, MetadataKey, RecoveredDisk, RecoveredTape, SyncId, TapeId,
    TapeReader, TapeRecord,
};
use meridian_protocol::{BootId, Effect};
use meridian_replication::DiskQueue;

pub(crate) const TAPE: TapeId = TapeId::Folds;

#[derive(Clone, Default)]
pub(crate) struct TestImage {
    records: BTreeMap<Index, TapeRecord>,
    notes: BTreeMap<MetadataKey, Bytes>,
    identity: DiskIdentity,
}

impl TestImage {
    pub(crate) fn is_same_as(&self, other: &Self) -> bool {
        (&self.records, &self.notes, self.identity.id)
            == (&other.records, &other.notes, other.identity.id)
    }

    /// The same, on a disk that its host can tell from the original.
    pub(crate) fn copied(mut self) -> Self {
        self.identity.id += 1;
        self
    }

    /// The same, on another machine, which cannot tell its disk from the original.
    pub(crate) fn cloned(mut self) -> Self {
        self.identity.lock += 1 << 32;
        self
    }

    /// The same, as a node of release 0.3.0 left it when it stopped gracefully.
    pub(crate) fn with_its_lock_among_its_boots(mut self) -> Self {
        type HardState = ((u64, u64, Index, bool, u64, Index), u64, Trailing<Vec<BootId>>);
        let saved = self.notes.get_mut(&MetadataKey::HardState).unwrap();
        let (fields, locked_disk, mut boots): HardState = codec::decode(saved).unwrap();
        boots.0.get_or_insert_default().extend([BootId(u64::MAX), BootId(locked_disk)]);
        *saved = codec::encode(&(fields, self.identity.id, boots));
        self
    }

    fn apply(&mut self, change: DiskChange) {
        match change {
            DiskChange::Append { first, records, .. } => {
                self.records.split_off(&first);
                let last = self.records.keys().next_back();
                assert!(last.is_none_or(|last| last.next() == first), "a gap before {first}");
                self.records.extend((first.0..).map(Index).zip(records));
            }
            DiskChange::Trim { through, .. } => self.records.retain(|index, _| *index > through),
            DiskChange::Purge(_) => {}
            DiskChange::Clear { .. } => self.records.clear(),
            DiskChange::Put { key, value, .. } => drop(self.notes.insert(key, value)),
        }
    }
}

struct TestMedia(Mutex<TestImage>);

impl TapeReader for TestMedia {
    fn read(&self, _: TapeId, range: RangeInclusive<Index>, max_bytes: usize) -> Vec<TapeRecord> {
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
pub(crate) struct TestDisk {
    pub queue: DiskQueue,
    media: Arc<TestMedia>,
}

impl TestDisk {
    pub(crate) fn with_image(image: TestImage) -> Self {
        Self { queue: DiskQueue::default(), media: Arc::new(TestMedia(Mutex::new(image))) }
    }

    pub(crate) fn image(&self) -> TestImage {
        self.media.0.lock().unwrap().clone()
    }

    pub(crate) fn recover(&self) -> RecoveredDisk {
        let TestImage { records, notes: metadata, identity } = self.image();
        let tape = RecoveredTape { last: records.into_keys().next_back(), metadata };
        RecoveredDisk { tapes: [(TAPE, tape)].into(), tape_reader: self.media.clone(), identity }
    }

    pub(crate) fn sync(&mut self) -> Option<SyncId> {
        let mut effects = Vec::new();
        self.queue.expedite();
        self.queue.flush(Instant::ZERO, &mut effects);
        let Some(Effect::Write { changes, sync }) = effects.pop() else { return None };
        changes.into_iter().for_each(|change| self.media.0.lock().unwrap().apply(change));
        sync
    }
}
