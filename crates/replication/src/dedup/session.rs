//! One client's entries in the dedup table.

use std::collections::BTreeMap;

use meridian_model::api::{CallerAddress, IdempotencyKey};
use meridian_model::{LogExtent, LogTime, RequestId};
use serde::{Deserialize, Serialize};

use super::MemorySize;
use super::entries::{DedupEntry, Entries};
use super::quota::Headroom;

/// A request may be forgotten once its client has made this many later ones.
pub(super) const LATEST: usize = 64;
/// The most that a client of a nearly full account keeps beyond its latest. It covers all that a
/// gateway can have in flight.
const CLIENT_BYTES: usize = 2 << 20;
/// The least that a client is charged. It covers a few requests in flight.
pub(super) const SESSION_BYTES: usize = 384;
/// The memory of a session without its name and its entries; and of an entry without its weight.
const OVERHEAD_BYTES: usize = 128;
const ENTRY_BYTES: usize = 32;
/// The least that a name is charged once it has shrunk.
const SHRUNK_BYTES: usize = 176;
/// The most words in a [`SequenceSet`], and the memory of each. They cover half a million sequences.
const WORDS: usize = 8 << 10;
const WORD_BYTES: usize = 32;

impl<T: MemorySize> DedupEntry<T> {
    pub(super) fn bytes_for(outcome: &T) -> usize {
        ENTRY_BYTES + outcome.weight()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ClientSession<T> {
    pub active: LogTime,
    /// The address that is charged for it, in a cluster without tokens.
    pub address: Option<CallerAddress>,
    floor: u64,
    /// Of the entries.
    bytes: usize,
    entries: Entries<T>,
    marks: SessionMarks,
    /// The last [step](super::ruled_out) that moved its floor or its newest stamp, dropped an entry,
    /// or ran a request below its floor.
    #[serde(skip)]
    pub raised: u64,
}

/// What tells a forgotten request from a new one, beside the floor.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredMarks", into = "StoredMarks")]
struct SessionMarks {
    /// The account's horizon when this session began. It covers the name's earlier sessions, and
    /// what the account forgets later is not this name's.
    horizon: Option<LogExtent>,
    /// The newest stamp of its requests. `None` if any had no stamp.
    newest: Option<LogExtent>,
    /// The unsettled requests whose entries have been dropped. The floor stays below them for as long
    /// as there is room for this, so that a request which has never arrived can still run.
    dropped: Option<Box<SequenceSet>>,
}

/// The first two are from before stamps, when this was an `Option` of the dropped sequences.
#[derive(Serialize, Deserialize)]
enum StoredMarks {
    None,
    Dropped(Box<SequenceSet>),
    All(Option<LogExtent>, Option<LogExtent>, Option<Box<SequenceSet>>),
}

impl From<SessionMarks> for StoredMarks {
    fn from(SessionMarks { horizon, newest, dropped }: SessionMarks) -> Self {
        Self::All(horizon, newest, dropped)
    }
}

impl From<StoredMarks> for SessionMarks {
    fn from(stored: StoredMarks) -> Self {
        match stored {
            StoredMarks::None => Self::default(),
            StoredMarks::Dropped(dropped) => Self { dropped: Some(dropped), ..Self::default() },
            StoredMarks::All(horizon, newest, dropped) => Self { horizon, newest, dropped },
        }
    }
}

/// A sparse bitmap.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct SequenceSet(BTreeMap<u64, u64>);

impl SequenceSet {
    fn insert(&mut self, sequence: u64) {
        *self.0.entry(sequence / 64).or_default() |= 1 << (sequence % 64);
    }

    fn contains(&self, sequence: u64) -> bool {
        self.0.get(&(sequence / 64)).is_some_and(|word| word >> (sequence % 64) & 1 == 1)
    }

    /// Drops the words below `floor`, and the oldest beyond `most`. Returns a floor that covers them.
    fn trim(&mut self, client: &str, mut floor: u64, most: usize) -> u64 {
        while let Some((&first, &bits)) = self.0.first_key_value()
            && (first < floor / 64 || self.0.len() > most.min(WORDS))
        {
            self.0.pop_first();
            // Old folds' verdicts go by the end of the word for a gateway's own name. Any other
            // client's latest requests may lie between the word's last bit and its end.
            let unused = if is_gateways(client) { 0 } else { bits.leading_zeros() };
            floor = floor.max((first * 64).saturating_add((64 - unused).into()));
        }
        floor
    }
}

impl<T: MemorySize> ClientSession<T> {
    /// For a name's first request, which has yet to be added.
    pub(super) fn new(
        first: &IdempotencyKey,
        address: Option<CallerAddress>,
        horizon: Option<LogExtent>,
    ) -> Self {
        let newest = first.stamp.map(|stamp| stamp.extent);
        Self {
            active: LogTime::ZERO,
            address,
            floor: 0,
            bytes: 0,
            entries: Entries::default(),
            marks: SessionMarks { horizon, newest, dropped: None },
            raised: 0,
        }
    }

    /// Makes a change in this step of the log.
    pub(super) fn change(&mut self, step: u64, change: impl FnOnce(&mut Self)) {
        let oldest = |it: &Self| it.entries.iter().next().map(|entry| entry.sequence);
        let before = (self.floor, self.marks.newest, oldest(self));
        change(self);
        if before != (self.floor, self.marks.newest, oldest(self)) {
            self.raised = step;
        }
    }

    pub(super) fn horizon(&self) -> Option<LogExtent> {
        self.marks.horizon
    }

    pub(super) fn newest(&self) -> Option<LogExtent> {
        self.marks.newest
    }

    /// Whether it is only a floor, which must be kept.
    pub(super) fn is_shrunk(&self) -> bool {
        self.marks.newest.is_none() && self.entries.len() == 0
    }

    /// Forgets every request, and raises the floor past them all.
    pub(super) fn shrink(&mut self, client: &str) {
        let last = std::mem::take(&mut self.entries).iter().last().map(|entry| entry.sequence);
        self.floor = self.floor.max(last.map_or(0, |it| it.saturating_add(1)));
        if let Some(mut dropped) = self.marks.dropped.take() {
            self.floor = dropped.trim(client, self.floor, 0);
        }
        self.bytes = 0;
    }

    /// The part of its charge that would be left if it were forgotten.
    pub(super) fn permanent(&self, client: &str) -> usize {
        if self.marks.newest.is_none() { shrunk_bytes(client) } else { 0 }
    }

    pub(super) fn touch(&mut self, time: LogTime, key: &IdempotencyKey) {
        self.active = time;
        if let (Some(newest), Some(stamp)) = (&mut self.marks.newest, key.stamp) {
            *newest = stamp.extent.max(*newest);
        }
    }

    pub(super) fn get(&self, sequence: u64) -> Option<&DedupEntry<T>> {
        self.entries.get(sequence)
    }

    /// Of its first entry and its last, which the next request will touch.
    pub(super) fn outermost_sequences(&self) -> [Option<u64>; 2] {
        self.entries.ends().map(|entry| entry.map(|it| it.sequence))
    }

    /// For a sequence with no entry: whether it may once have had one.
    pub(super) fn has_forgotten(&self, sequence: u64) -> bool {
        sequence < self.floor || self.marks.dropped.as_ref().is_some_and(|it| it.contains(sequence))
    }

    pub(super) fn entries_mut(&mut self) -> impl Iterator<Item = &mut DedupEntry<T>> {
        self.entries.iter_mut()
    }

    /// What it counts for against its quota.
    pub(super) fn charge(&self, client: &str) -> usize {
        match self.is_shrunk() {
            true => shrunk_bytes(client),
            false => charge(client, self.bytes + self.dropped_bytes()),
        }
    }

    fn dropped_bytes(&self) -> usize {
        self.marks.dropped.as_ref().map_or(0, |it| it.0.len() * WORD_BYTES)
    }

    /// The part of its charge that is for requests before the [`LATEST`], which may be forgotten.
    /// A gateway's own name stands for many callers, and keeps its record of dropped requests.
    pub(super) fn forgettable(&self, client: &str) -> usize {
        let dropped = if is_gateways(client) { 0 } else { self.dropped_bytes() };
        if self.entries.len() <= LATEST {
            return dropped;
        }
        let latest = self.entries.iter().rev().take(LATEST);
        dropped + self.bytes
            - latest.map(|entry| DedupEntry::bytes_for(&entry.outcome)).sum::<usize>()
    }

    /// Drops its oldest entries, until about `kept` bytes of its forgettable ones are left.
    pub(super) fn forget(&mut self, client: &str, kept: usize, keeps_gaps: bool) {
        let (forgettable, mut count, mut freed) = (self.forgettable(client), 0, 0);
        for entry in self.entries.iter().take(self.entries.len().saturating_sub(LATEST)) {
            if freed >= forgettable - kept {
                break;
            }
            (count, freed) = (count + 1, freed + DedupEntry::bytes_for(&entry.outcome));
        }
        self.drop_oldest(client, count, keeps_gaps, kept / 2);
        self.bytes -= freed;
        self.entries.fit_memory();
    }

    /// Drops so many entries. If it `keeps_gaps`, it records their sequences in up to `room` bytes.
    /// The floor covers all that is not recorded.
    fn drop_oldest(&mut self, client: &str, count: usize, keeps_gaps: bool, room: usize) {
        for sequence in self.entries.iter().take(count).map(|entry| entry.sequence) {
            if !keeps_gaps {
                self.floor = self.floor.max(sequence.saturating_add(1));
            } else if sequence >= self.floor {
                self.marks.dropped.get_or_insert_default().insert(sequence);
            }
        }
        self.entries.drop_oldest(count);
        if let Some(dropped) = &mut self.marks.dropped {
            self.floor = dropped.trim(client, self.floor, room / WORD_BYTES);
        }
        self.marks.dropped.take_if(|dropped| dropped.0.is_empty());
    }

    /// Its charge, once a request has added `bytes` and dropped what it can.
    pub(super) fn charge_with(&self, key: &IdempotencyKey, bytes: usize, room: Headroom) -> usize {
        let (_, freed) = self.surplus(key, bytes, room);
        charge(&key.id.client, self.bytes - freed + bytes)
    }

    pub(super) fn add(&mut self, time: LogTime, key: &IdempotencyKey, outcome: T, room: Headroom) {
        let (sequence, bytes) = (key.id.sequence, DedupEntry::bytes_for(&outcome));
        let (count, freed) = self.surplus(key, bytes, room);
        self.floor = self.floor.max(key.settled_below);
        let client = &key.id.client;
        match is_gateways(client) {
            true => self.drop_oldest(client, count, true, usize::MAX),
            false => self.drop_oldest(client, count, key.keeps_gaps, spare(key, room) / 2),
        }
        self.bytes = self.bytes - freed + bytes;
        self.marks.newest = key.stamp.and(self.marks.newest);
        self.touch(time, key);
        // A stripe's batches from before stamps have an id twice if its name had expired in between.
        let earlier =
            self.entries.insert(DedupEntry { sequence, fingerprint: key.fingerprint, outcome });
        self.bytes -= earlier.map_or(0, |it| DedupEntry::bytes_for(&it.outcome));
    }

    pub(super) fn undo(&mut self, is_undone: impl Fn(&T) -> bool) {
        self.entries.retain(|entry| !is_undone(&entry.outcome));
        self.bytes = self.entries.iter().map(|entry| DedupEntry::bytes_for(&entry.outcome)).sum();
    }

    /// How many of the oldest entries a request that adds `bytes` drops, and their size.
    ///
    /// Entries before the [`LATEST`] are all kept until the account is short of room. The clients
    /// with most then lose their oldest, and one that sends `settled_below` is spared for longer.
    fn surplus(&self, key: &IdempotencyKey, bytes: usize, room: Headroom) -> (usize, usize) {
        let (spare, mut count, mut freed) = (spare(key, room), 0, 0);
        for entry in self.entries.iter() {
            let is_settled = entry.sequence < self.floor.max(key.settled_below);
            let has_moved_on = self.entries.len() - count > LATEST;
            if !(is_settled || (has_moved_on && self.bytes - freed + bytes > spare)) {
                break;
            }
            (count, freed) = (count + 1, freed + DedupEntry::bytes_for(&entry.outcome));
        }
        (count, freed)
    }
}

/// The most that the client of this request may keep, if that is more than its latest entries.
fn spare(key: &IdempotencyKey, room: Headroom) -> usize {
    match key.settled_below {
        0 => room.spare,
        _ => room.spare.max(CLIENT_BYTES.min(room.free / 8)),
    }
}

fn is_gateways(client: &str) -> bool {
    client.starts_with(RequestId::GATEWAY_PREFIX)
}

fn charge(client: &str, entries_bytes: usize) -> usize {
    SESSION_BYTES.max(OVERHEAD_BYTES + client.len() + entries_bytes)
}

pub(super) fn shrunk_bytes(client: &str) -> usize {
    SHRUNK_BYTES.max(OVERHEAD_BYTES + client.len())
}
