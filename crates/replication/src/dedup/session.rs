//! One client's entries in the dedup table.

use std::collections::VecDeque;

use meridian_model::api::IdempotencyKey;
use meridian_model::{Fingerprint, LogTime};
use serde::{Deserialize, Serialize};

use super::MemorySize;
use super::quota::Headroom;

/// A request may be forgotten once its client has made this many later ones.
const LATEST: usize = 64;
/// The most that a client keeps beyond its latest. It covers all that a gateway can have in flight.
const CLIENT_BYTES: usize = 2 << 20;
/// The least that a client is charged. The unused part is reserved for it, so a client with a few
/// requests in flight can go on however full its account is.
pub(super) const SESSION_BYTES: usize = 384;
/// The memory of a session without its name and its entries; and of an entry without its weight.
const OVERHEAD_BYTES: usize = 128;
const ENTRY_BYTES: usize = 32;

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct DedupEntry<T> {
    pub sequence: u64,
    pub fingerprint: Fingerprint,
    pub outcome: T,
}

impl<T: MemorySize> DedupEntry<T> {
    pub(super) fn bytes_for(outcome: &T) -> usize {
        ENTRY_BYTES + outcome.weight()
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct ClientSession<T> {
    pub active: LogTime,
    floor: u64,
    /// Of the entries.
    bytes: usize,
    /// Sorted by sequence.
    entries: VecDeque<DedupEntry<T>>,
}

impl<T: MemorySize> ClientSession<T> {
    pub(super) fn new() -> Self {
        Self { active: LogTime::ZERO, floor: 0, bytes: 0, entries: VecDeque::new() }
    }

    pub(super) fn get(&self, sequence: u64) -> Option<&DedupEntry<T>> {
        Some(&self.entries[self.find(sequence).ok()?])
    }

    /// For a sequence with no entry: whether it may once have had one.
    pub(super) fn has_forgotten(&self, sequence: u64) -> bool {
        sequence < self.floor
    }

    pub(super) fn entries_mut(&mut self) -> impl Iterator<Item = &mut DedupEntry<T>> {
        self.entries.iter_mut()
    }

    /// What it counts for against its quota.
    pub(super) fn charge(&self, client: &str) -> usize {
        charge(client, self.bytes)
    }

    /// The same, once a request has added `bytes` and dropped what it can.
    pub(super) fn charge_with(&self, key: &IdempotencyKey, bytes: usize, room: Headroom) -> usize {
        let (_, freed) = self.surplus(key, bytes, room);
        charge(&key.id.client, self.bytes - freed + bytes)
    }

    pub(super) fn add(&mut self, time: LogTime, key: &IdempotencyKey, outcome: T, room: Headroom) {
        let (sequence, bytes) = (key.id.sequence, DedupEntry::bytes_for(&outcome));
        let (count, freed) = self.surplus(key, bytes, room);
        let past = self.entries.drain(..count).next_back().map(|it| it.sequence.saturating_add(1));
        self.floor = self.floor.max(key.settled_below).max(past.unwrap_or(0));
        (self.active, self.bytes) = (time, self.bytes - freed + bytes);
        self.fit_memory();
        let (Ok(at) | Err(at)) = self.find(sequence);
        self.entries.insert(at, DedupEntry { sequence, fingerprint: key.fingerprint, outcome });
    }

    pub(super) fn undo(&mut self, is_undone: impl Fn(&T) -> bool) {
        self.entries.retain(|entry| !is_undone(&entry.outcome));
        self.bytes = self.entries.iter().map(|entry| DedupEntry::bytes_for(&entry.outcome)).sum();
    }

    /// Keeps the queue near the size that it is charged for, with a place for one more entry.
    #[expect(clippy::disallowed_methods, reason = "it changes nothing but the memory taken")]
    fn fit_memory(&mut self) {
        let length = self.entries.len();
        if self.entries.capacity() > 4 * length.max(2) {
            self.entries.shrink_to(2 * length.max(2));
        } else if length == LATEST {
            self.entries.reserve_exact(1);
        }
    }

    fn find(&self, sequence: u64) -> Result<usize, usize> {
        match self.entries.back() {
            Some(last) if sequence > last.sequence => Err(self.entries.len()),
            _ => self.entries.binary_search_by_key(&sequence, |entry| entry.sequence),
        }
    }

    /// How many of the oldest entries a request that adds `bytes` drops, and their size.
    ///
    /// Entries before the [`LATEST`] are kept only while there is room to spare. A nearly full
    /// account has none for a client that never sends `settled_below`.
    fn surplus(&self, key: &IdempotencyKey, bytes: usize, room: Headroom) -> (usize, usize) {
        let keeps_only_latest = room.is_nearly_full && key.settled_below == 0;
        let spare = if keeps_only_latest { 0 } else { CLIENT_BYTES.min(room.free / 8) };
        let (mut count, mut freed) = (0, 0);
        for entry in &self.entries {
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

fn charge(client: &str, entries_bytes: usize) -> usize {
    SESSION_BYTES.max(OVERHEAD_BYTES + client.len() + entries_bytes)
}
