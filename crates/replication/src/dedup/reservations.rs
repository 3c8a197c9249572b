//! Reserves quota for requests that a leader has accepted, but that have yet to commit.
//!
//! Without this, a burst could pass its quota by as much as the leader's queue holds.

use std::hash::Hash;

use meridian_model::api::{CallerAddress, IdempotencyKey};
use meridian_model::{Key, UnorderedMap};
use meridian_protocol::DenialReason;

use super::entries::DedupEntry;
use super::quota::{DedupQuota, GATEWAYS};
use super::session::SESSION_BYTES;
use super::{DedupTable, MemorySize};

#[derive(Debug, Default)]
pub struct Reservations {
    /// The size of each client's entries that are on their way.
    entries: UnorderedMap<Key, usize>,
    /// The most that they will add to each account or address, and to all.
    growth: UnorderedMap<(Key, Option<CallerAddress>), usize>,
    all_growth: usize,
}

/// One request's part of the [`Reservations`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Reservation {
    entry: usize,
    growth: usize,
}

impl Reservations {
    /// For a new request. It is deferred, and not refused, if only other reservations are in its
    /// way, since they may take less than was set aside.
    pub fn reserve<T: MemorySize>(
        &mut self,
        table: &DedupTable<T>,
        key: &IdempotencyKey,
        outcome: &T,
    ) -> Result<Reservation, DenialReason> {
        let (payer, client) = (payer(key), &key.id.client);
        if payer.0 == GATEWAYS {
            return Ok(Reservation::default());
        }
        let entry = DedupEntry::bytes_for(outcome);
        let room = table.room(key, amount(&self.growth, &payer), self.all_growth);
        // With room to spare, it is quicker to set aside the most that it could take than to look.
        if room.is_ample_for(SESSION_BYTES + entry) {
            return Ok(self.hold(key, Reservation { entry: 0, growth: SESSION_BYTES + entry }));
        }
        let earlier = amount(&self.entries, client);
        let with_earlier = table.growth(key, earlier + entry, room);
        let growth = if earlier == 0 { with_earlier } else { with_earlier.min(entry) };
        if !room.takes(growth, entry) {
            let is_over = !table.has_room(key, outcome);
            return Err(if is_over { table.over_quota(key) } else { DenialReason::Deferred });
        }
        Ok(self.hold(key, Reservation { entry, growth }))
    }

    /// The request is now in the table.
    pub fn release(&mut self, key: &IdempotencyKey, Reservation { entry, growth }: Reservation) {
        subtract(&mut self.entries, &key.id.client, entry);
        subtract(&mut self.growth, &payer(key), growth);
        self.all_growth -= growth;
    }

    fn hold(&mut self, key: &IdempotencyKey, reservation: Reservation) -> Reservation {
        add(&mut self.entries, &key.id.client, reservation.entry);
        add(&mut self.growth, &payer(key), reservation.growth);
        self.all_growth += reservation.growth;
        reservation
    }
}

fn payer(key: &IdempotencyKey) -> (Key, Option<CallerAddress>) {
    let DedupQuota { account, address, .. } = DedupQuota::of(key);
    (account.into(), address)
}

fn amount<K: Hash + Eq>(amounts: &UnorderedMap<K, usize>, name: &K) -> usize {
    amounts.get(name).copied().unwrap_or(0)
}

fn add<K: Hash + Eq + Clone>(amounts: &mut UnorderedMap<K, usize>, name: &K, bytes: usize) {
    if bytes > 0 {
        *amounts.entry(name.clone()).or_default() += bytes;
    }
}

fn subtract<K: Hash + Eq + Clone>(amounts: &mut UnorderedMap<K, usize>, name: &K, bytes: usize) {
    if bytes > 0 {
        let left = amounts.remove(name).expect("it was reserved") - bytes;
        add(amounts, name, left);
    }
}
