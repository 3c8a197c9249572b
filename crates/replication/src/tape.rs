//! One role's copy of one tape: the newest records in memory, and the rest on its disk.
//!
//! The tape holds the records after `base`, through `head`. Every record that is not yet synced is
//! in memory, so the disk is only ever asked for what it is known to have.

use std::collections::VecDeque;

use bytes::Bytes;
use meridian_model::{Epoch, Index, Peer, codec};
use meridian_protocol::TapeOffer;
use meridian_protocol::disk::{DiskChange, MetadataKey, RecoveredDisk, SyncId, TapeId, TapeRecord};
use meridian_protocol::planted::Bug;
use meridian_protocol::records;
use serde::{Deserialize, Serialize};

use crate::read_ahead::{CHUNKS, ReadAhead};
use crate::{DiskQueue, RecordSource};

/// What a record costs beyond its data, in memory or on disk.
const RECORD_OVERHEAD: usize = 96;
/// With this much waiting for the disk, incoming records are dropped, to be sent again.
const UNSYNCED_BYTES: usize = 32 << 20;
/// The ratio of the tail's size to a read-ahead chunk's.
const CHUNKS_PER_TAIL: usize = 12;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct TapeBase {
    epoch: Epoch,
    index: Index,
    term: u64,
    /// See [`Tape::fingerprint`].
    fingerprint: Option<u64>,
    /// The last index and the size of each stretch of the tape, for the disk budget.
    stretches: VecDeque<(Index, u64)>,
}

#[derive(Clone)]
pub struct Tape {
    id: TapeId,
    read_ahead: ReadAhead,
    base: TapeBase,
    head: Index,
    /// The last records, through `head`.
    tail: VecDeque<TapeRecord>,
    tail_bytes: usize,
    tail_limit: usize,
    synced: Index,
    syncing: VecDeque<(SyncId, Index)>,
    checkpoint: Option<(Index, Bytes)>,
    /// The size of all stretches, and of the records after the last one.
    closed_bytes: u64,
    open_bytes: u64,
}

impl Tape {
    /// Opens the tape in whichever epoch the disk has it. Keeps about `tail_limit` bytes of synced
    /// records in memory.
    pub fn open(id: TapeId, disk: &RecoveredDisk, tail_limit: usize) -> Self {
        let found = disk.tapes.get(&id.slot()).cloned().unwrap_or_default();
        let base = found.metadata.get(&MetadataKey::Base).map_or(&[][..], |bytes| bytes);
        let base: TapeBase = records::read(base);
        let id = id.in_epoch(base.epoch);
        let head = found.last.unwrap_or_default().max(base.index);
        let mut tape = Self {
            id,
            read_ahead: ReadAhead::new(disk.tape_reader.clone(), id, tail_limit / CHUNKS_PER_TAIL),
            head,
            tail: VecDeque::new(),
            tail_bytes: 0,
            tail_limit,
            synced: head,
            syncing: VecDeque::new(),
            checkpoint: found.metadata.get(&MetadataKey::Checkpoint).and_then(decode_checkpoint),
            closed_bytes: base.stretches.iter().map(|(_, bytes)| bytes).sum(),
            open_bytes: 0,
            base,
        };
        if head > tape.base() {
            tape.tail = disk.tape_reader.read(id, head..=head, 0).into();
            tape.tail_bytes = tape.tail.iter().map(weight).sum();
        }
        tape
    }

    /// The tail, the read-ahead cache, and the unsynced records.
    pub fn most_memory(tail_limit: usize) -> usize {
        tail_limit + tail_limit / CHUNKS_PER_TAIL * CHUNKS + UNSYNCED_BYTES
    }

    pub fn id(&self) -> TapeId {
        self.id
    }

    pub fn base(&self) -> Index {
        self.base.index
    }

    pub fn head(&self) -> Index {
        self.head
    }

    pub fn synced(&self) -> Index {
        self.synced
    }

    /// Roughly what the tape takes on disk.
    pub fn bytes(&self) -> u64 {
        self.closed_bytes + self.open_bytes
    }

    /// Roughly what the records after `index` take.
    pub fn bytes_after(&self, index: Index) -> u64 {
        let (mut after, mut bytes) = (self.base(), 0);
        let stretches = self.base.stretches.iter().copied();
        for (last, size) in stretches.chain([(self.head, self.open_bytes)]) {
            let (records, wanted) = (last - after, last - after.max(index));
            bytes += if wanted == records { size } else { size / records * wanted };
            after = last;
        }
        bytes
    }

    /// Whether the disk is so far behind that the tape should accept no more records.
    pub fn is_backed_up(&self) -> bool {
        self.synced < self.head && self.tail_bytes > self.tail_limit.saturating_add(UNSYNCED_BYTES)
    }

    /// The whole tape. Only for one that is never given uncommitted records.
    pub fn committed(&self) -> CommittedTape<'_> {
        CommittedTape { tape: self, head: self.head }
    }

    pub(crate) fn committed_through(&self, head: Index) -> CommittedTape<'_> {
        assert!((self.base()..=self.head).contains(&head), "only what is held can be committed");
        CommittedTape { tape: self, head }
    }

    pub fn checkpoint(&self) -> Option<&(Index, Bytes)> {
        self.checkpoint.as_ref()
    }

    /// Saves the state that the records through `index` produce.
    pub fn set_checkpoint(&mut self, index: Index, state: Bytes, disk: &mut DiskQueue) {
        let value = encode_checkpoint(index, state);
        self.checkpoint = decode_checkpoint(&value);
        disk.push(DiskChange::Put { tape: self.id, key: MetadataKey::Checkpoint, value });
    }

    /// Appends committed records.
    pub fn extend(&mut self, data: impl IntoIterator<Item = Bytes>, disk: &mut DiskQueue) {
        let records = data.into_iter().map(|data| TapeRecord { data, ..TapeRecord::default() });
        self.replace_from(self.head.next(), records.collect(), disk);
    }

    /// Drops the records through `through`.
    pub fn trim(&mut self, through: Index, disk: &mut DiskQueue) {
        let through = through.min(self.head);
        if through <= self.base() {
            return;
        }
        self.base.term = self.term(through);
        self.base.fingerprint = self.fingerprint(through);
        self.base.index = through;
        self.read_ahead.trim(through);
        self.base.stretches.retain(|(last, _)| *last > through);
        self.closed_bytes = self.base.stretches.iter().map(|(_, bytes)| bytes).sum();
        if through == self.head {
            self.open_bytes = 0;
        }
        while self.tail_after() < through {
            self.evict();
        }
        self.put(MetadataKey::Base, &self.base, disk);
        disk.push(DiskChange::Trim { tape: self.id, through });
    }

    /// Drops everything, and starts again after `base`.
    pub fn rebase(
        &mut self,
        base: Index,
        term: u64,
        checkpoint: Option<(Index, Bytes)>,
        disk: &mut DiskQueue,
    ) {
        self.truncate(base.min(self.head));
        self.tail.clear();
        self.read_ahead.forget();
        (self.tail_bytes, self.closed_bytes, self.open_bytes) = (0, 0, 0);
        self.base = TapeBase { epoch: self.id.epoch(), index: base, term, ..TapeBase::default() };
        self.head = base;
        disk.push(DiskChange::Clear { tape: self.id });
        let sync = self.put(MetadataKey::Base, &self.base, disk);
        self.syncing.push_back((sync, base));
        if let Some((index, state)) = checkpoint {
            self.set_checkpoint(index, state, disk);
        }
    }

    /// Like [`Tape::rebase`], to a base whose fingerprint may be known.
    pub(crate) fn skip_to(&mut self, base: Index, fingerprint: Option<u64>, disk: &mut DiskQueue) {
        self.rebase(base, 0, None, disk);
        self.base.fingerprint = fingerprint;
        self.put(MetadataKey::Base, &self.base, disk);
    }

    /// Moves to a later epoch, which shares this one's records through `shared` and no others. The
    /// truncation and the new epoch reach the disk in one write.
    pub(crate) fn enter_next_epoch(&mut self, epoch: Epoch, shared: Index, disk: &mut DiskQueue) {
        (self.id, self.base.epoch) = (self.id.in_epoch(epoch), epoch);
        let last = if Bug::KeepUnfoldedTail.is_planted() { self.head } else { shared };
        self.keep_through(last, disk);
    }

    /// Drops the records after `last`.
    pub(crate) fn keep_through(&mut self, last: Index, disk: &mut DiskQueue) {
        if last < self.head && last <= self.base() {
            let fingerprint = self.fingerprint(last);
            self.skip_to(last, fingerprint, disk);
        } else if last < self.head {
            // The disk has no truncation, so rewrite the last record that stays.
            self.base.stretches.retain(|(end, _)| *end < last);
            self.closed_bytes = self.base.stretches.iter().map(|(_, bytes)| bytes).sum();
            self.replace_from(last, self.records(last, last, 0), disk);
        }
        self.put(MetadataKey::Base, &self.base, disk);
        disk.expedite();
    }

    /// Drops the records and the checkpoint, and starts from nothing in this epoch.
    pub(crate) fn erase(&mut self, epoch: Epoch, disk: &mut DiskQueue) {
        (self.id, self.checkpoint) = (self.id.in_epoch(epoch), None);
        self.rebase(Index::ZERO, 0, None, disk);
        let (key, value) = (MetadataKey::Checkpoint, Bytes::new());
        disk.push(DiskChange::Put { tape: self.id, key, value });
    }

    pub fn on_synced(&mut self, sync: SyncId) {
        while let Some((_, index)) = self.syncing.pop_front_if(|(id, _)| *id <= sync) {
            self.synced = index;
        }
        while self.tail_bytes > self.tail_limit
            && self.tail.len() > 1
            && self.tail_after() < self.synced
        {
            self.evict();
        }
    }

    pub(crate) fn replace_from(
        &mut self,
        first: Index,
        records: Vec<TapeRecord>,
        disk: &mut DiskQueue,
    ) {
        if records.is_empty() {
            return;
        }
        assert!(self.base() < first && first <= self.head.next(), "a tape has no gaps");
        self.truncate(first.previous());
        let bytes = records.iter().map(weight).sum::<usize>();
        self.head += records.len() as u64;
        self.tail.extend(records.iter().cloned());
        self.tail_bytes += bytes;
        let sync = disk.push(DiskChange::Append { tape: self.id, first, records });
        self.syncing.push_back((sync, self.head));
        self.account(bytes as u64, disk);
    }

    /// The record at `first`, and those after it through `last` while they fit in `max_bytes`.
    pub(crate) fn records(&self, first: Index, last: Index, max_bytes: usize) -> Vec<TapeRecord> {
        assert!(self.base() < first && last <= self.head, "only what is held can be read");
        let tail_after = self.tail_after();
        let count = (last.next() - first) as usize;
        if first <= tail_after {
            let take = |old: &[TapeRecord]| within(max_bytes, old.iter().take(count));
            return self.read_ahead.read(first..=tail_after, take);
        }
        within(max_bytes, self.tail.range((first - tail_after - 1) as usize..).take(count))
    }

    /// See [`RecordSource::load`].
    pub(crate) fn load(&self, first: Index) -> bool {
        assert!(self.base() < first, "what is trimmed cannot be loaded");
        first > self.tail_after() || self.read_ahead.load(first..=self.tail_after())
    }

    pub(crate) fn term(&self, index: Index) -> u64 {
        if index == self.base() { self.base.term } else { self.with(index, |record| record.term) }
    }

    /// Tells the tape through `index` from a fork of it, by hashing the last non-empty record: that
    /// has a log time, whereas Raft's empty records are all alike. `None` if the record is not
    /// known.
    pub(crate) fn fingerprint(&self, index: Index) -> Option<u64> {
        if !(self.base()..=self.head).contains(&index) {
            return None;
        }
        let of = |at| fingerprint_of(Index(at), &self.with(Index(at), |it| it.data.clone()));
        let at_base = if self.base() == Index::ZERO { Some(0) } else { self.base.fingerprint };
        (self.base().next().0..=index.0).rev().find_map(of).or(at_base)
    }

    pub(crate) fn put(
        &self,
        key: MetadataKey,
        value: &impl Serialize,
        disk: &mut DiskQueue,
    ) -> SyncId {
        disk.push(DiskChange::Put { tape: self.id, key, value: codec::encode(value) })
    }

    fn with<T>(&self, index: Index, look: impl FnOnce(&TapeRecord) -> T) -> T {
        let tail_after = self.tail_after();
        if index > tail_after {
            look(&self.tail[(index - tail_after - 1) as usize])
        } else {
            self.read_ahead.read(index..=tail_after, |old| look(&old[0]))
        }
    }

    fn tail_after(&self) -> Index {
        Index(self.head.0 - self.tail.len() as u64)
    }

    fn evict(&mut self) {
        self.tail_bytes -= self.tail.pop_front().as_ref().map_or(0, weight);
    }

    fn truncate(&mut self, last: Index) {
        if last == self.head {
            return;
        }
        self.read_ahead.forget();
        let kept = (last - self.tail_after()) as usize;
        self.tail_bytes -= self.tail.drain(kept..).map(|record| weight(&record)).sum::<usize>();
        self.head = last;
        self.synced = self.synced.min(last);
        self.syncing.iter_mut().for_each(|(_, index)| *index = last.min(*index));
    }

    /// Stretches grow with the tape, so that they stay few and the estimate stays within 2%.
    fn account(&mut self, bytes: u64, disk: &mut DiskQueue) {
        self.open_bytes += bytes;
        if self.open_bytes >= (self.closed_bytes / 64).max(self.tail_limit as u64 / 4) {
            self.base.stretches.push_back((self.head, self.open_bytes));
            self.closed_bytes += std::mem::take(&mut self.open_bytes);
            self.put(MetadataKey::Base, &self.base, disk);
        }
    }
}

/// The index goes last, so that a large state need not be copied.
pub(crate) fn encode_checkpoint(index: Index, state: Bytes) -> Bytes {
    let (mut value, index) = (Vec::from(state), index.0.to_le_bytes());
    value.reserve_exact(index.len());
    value.extend(index);
    value.into()
}

/// An empty value means that there is no checkpoint.
fn decode_checkpoint(value: &Bytes) -> Option<(Index, Bytes)> {
    let (state, index) = value.split_last_chunk()?;
    Some((Index(u64::from_le_bytes(*index)), value.slice(..state.len())))
}

/// The first record, and those after it while they fit.
fn within<'a>(max_bytes: usize, records: impl Iterator<Item = &'a TapeRecord>) -> Vec<TapeRecord> {
    let mut bytes = 0;
    let fits = |record: &&TapeRecord| {
        let is_first = bytes == 0;
        bytes += weight(record);
        is_first || bytes <= max_bytes
    };
    records.take_while(fits).cloned().collect()
}

fn weight(record: &TapeRecord) -> usize {
    record.data.len() + RECORD_OVERHEAD
}

/// The part of a tape that can never change. It is the only way to read one from outside this
/// crate, but for [`crate::RaftGroup::peek_uncommitted`], so nothing is built by mistake on a
/// record that Raft might yet replace.
#[derive(Clone, Copy)]
pub struct CommittedTape<'a> {
    tape: &'a Tape,
    head: Index,
}

impl<'a> CommittedTape<'a> {
    pub fn epoch(self) -> Epoch {
        self.tape.id.epoch()
    }

    pub fn base(self) -> Index {
        self.tape.base()
    }

    pub fn head(self) -> Index {
        self.head
    }

    /// Without the records after `last`.
    pub(crate) fn through(self, last: Index) -> Self {
        Self { head: last.min(self.head).max(self.base()), ..self }
    }

    /// How many records are held.
    pub fn count(self) -> u64 {
        self.head - self.base()
    }

    /// `None` if the record has been trimmed, or is yet to come.
    pub fn get(self, index: impl Into<Index>) -> Option<Bytes> {
        let index = index.into();
        let held = self.base() < index && index <= self.head;
        held.then(|| self.tape.with(index, |record| record.data.clone()))
    }

    /// Tells the tape through `index` from a fork of it. `None` if that part is not held.
    pub fn fingerprint(self, index: impl Into<Index>) -> Option<u64> {
        Some(index.into()).filter(|it| *it <= self.head).and_then(|it| self.tape.fingerprint(it))
    }

    /// Whether the tape through `index` is known to be another than the one with this fingerprint.
    pub fn differs(self, index: impl Into<Index>, fingerprint: Option<u64>) -> bool {
        fingerprint.is_some_and(|theirs| self.fingerprint(index).is_some_and(|it| it != theirs))
    }

    /// The records after `after`, through `through`, all of which must be held.
    pub fn between(self, after: Index, through: Index) -> impl Iterator<Item = Bytes> + 'a {
        const CHUNK_BYTES: usize = 1 << 20;
        assert!(through <= self.head.max(after), "only what is committed can be read");
        let mut done = after;
        let next_chunk = move || {
            (done < through).then(|| {
                let chunk = self.tape.records(done.next(), through, CHUNK_BYTES);
                done += chunk.len() as u64;
                chunk
            })
        };
        std::iter::from_fn(next_chunk).flatten().map(|record| record.data)
    }

    /// The checkpoint's state, if it is later than `applied`, which then moves up to it.
    pub fn restore(self, applied: &mut Index) -> Option<&'a Bytes> {
        let (index, state) = self.tape.checkpoint().filter(|(index, _)| index > applied)?;
        *applied = *index;
        Some(state)
    }

    pub fn offer(self) -> TapeOffer {
        TapeOffer { tape: self.tape.id, base: self.base(), head: self.head }
    }
}

impl RecordSource for CommittedTape<'_> {
    fn extent(&self) -> (Index, Index) {
        (self.base(), self.head)
    }

    fn load(&self, first: Index) -> bool {
        self.tape.load(first)
    }

    fn read_for(&mut self, _reader: Peer, first: Index, max_bytes: usize) -> Vec<Bytes> {
        let records = self.tape.records(first, self.head, max_bytes);
        records.into_iter().map(|record| record.data).collect()
    }

    fn parent_of(&self, first: Index) -> Option<u64> {
        let is_regional = matches!(self.tape.id, TapeId::Batches(_) | TapeId::Blocks(_));
        is_regional.then(|| self.fingerprint(first.previous())).flatten()
    }

    fn checkpoint(&self) -> Option<(Index, Bytes)> {
        self.tape.checkpoint.clone()
    }
}

/// The fingerprint of a tape that ends with this record. An empty record leaves that of the one before.
pub(crate) fn fingerprint_of(at: Index, data: &[u8]) -> Option<u64> {
    (!data.is_empty()).then(|| codec::extend_hash(at.0, data))
}
