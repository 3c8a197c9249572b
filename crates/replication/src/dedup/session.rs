//! One client's entries in the dedup table.

use meridian_model::LogTime;
use meridian_model::api::{CallerAddress, IdempotencyKey};
use serde::{Deserialize, Serialize};

use super::MemorySize;
use super::entries::{DedupEntry, Entries};
use super::quota::Headroom;

/// A request may be forgotten once its client has made this many later ones.
pub(super) const LATEST: usize = 64;
/// The most that a client of a nearly full account keeps beyond its latest. It covers all that a
/// gateway can have in flight.
const CLIENT_BYTES: usize = 2 << 20;
/// The least that a client is charged. The unused part is reserved for it, so a client with a few
/// requests in flight can go on however full its account is.
pub(super) const SESSION_BYTES: usize = 384;
/// The memory of a session without its name and its entries; and of an entry without its weight.
const OVERHEAD_BYTES: usize = 128;
const ENTRY_BYTES: usize = 32;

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
}

impl<T: MemorySize> ClientSession<T> {
    pub(super) fn new(address: Option<CallerAddress>) -> Self {
        Self { active: LogTime::ZERO, address, floor: 0, bytes: 0, entries: Entries::default() }
    }

    pub(super) fn get(&self, sequence: u64) -> Option<&DedupEntry<T>> {
        self.entries.get(sequence)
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
        let past = self.entries.drop_oldest(count).map(|last| last.saturating_add(1));
        self.floor = self.floor.max(key.settled_below).max(past.unwrap_or(0));
        (self.active, self.bytes) = (time, self.bytes - freed + bytes);
        self.entries.insert(DedupEntry { sequence, fingerprint: key.fingerprint, outcome });
    }

    pub(super) fn undo(&mut self, is_undone: impl Fn(&T) -> bool) {
        self.entries.retain(|entry| !is_undone(&entry.outcome));
        self.bytes = self.entries.iter().map(|entry| DedupEntry::bytes_for(&entry.outcome)).sum();
    }

    /// How many of the oldest entries a request that adds `bytes` drops, and their size.
    ///
    /// Entries before the [`LATEST`] are all kept until the account is nearly full. It then has
    /// little room to spare for them, and none for a client that never sends `settled_below`.
    fn surplus(&self, key: &IdempotencyKey, bytes: usize, room: Headroom) -> (usize, usize) {
        let spare = match key.settled_below {
            _ if !room.is_nearly_full => usize::MAX,
            0 => 0,
            _ => CLIENT_BYTES.min(room.free / 8),
        };
        let (mut count, mut freed) = (0, 0);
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

fn charge(client: &str, entries_bytes: usize) -> usize {
    SESSION_BYTES.max(OVERHEAD_BYTES + client.len() + entries_bytes)
}
