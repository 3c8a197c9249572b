//! The rules of the folds that were written before ids had stamps, which must always give the same
//! verdicts. **Nothing here may change.**
//!
//! A client is dropped once it has been silent for [`HORIZON`], and its ids are then new. Nothing
//! else frees a name, so a request that finds no room is refused.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::LogTime;
use meridian_model::api::IdempotencyKey;
use meridian_protocol::DenialReason;

use super::entries::DedupEntry;
use super::quota::{DedupQuota, GATEWAYS, Headroom, MOST_BYTES, SHARED_BYTES};
use super::session::{ClientSession, SESSION_BYTES};
use super::{DedupTable, MemorySize, QuotaAccount};

pub(super) const HORIZON: Duration = Duration::from_secs(35 * 60);
const SWEEP_EVERY: Duration = Duration::from_secs(60);

impl<T: MemorySize> DedupTable<T> {
    /// In place of [`DedupTable::sweep`], and these rules hold until that is called. A cluster of
    /// one region drops a client only when its room is wanted.
    pub fn sweep_by_age(&mut self, time: LogTime, regions: usize) {
        self.expires_by_age = true;
        if time - self.swept < SWEEP_EVERY {
            return;
        }
        (self.swept, self.snapshot) = (time, None);
        for (name, account) in &mut self.accounts {
            let is_overdue = |it: &ClientSession<T>| time - it.active > HORIZON;
            if regions > 1 || name == GATEWAYS {
                account.clients.retain(|_, session| !is_overdue(session));
            } else {
                account.drop_while_crowded(&mut self.holders_bytes, is_overdue);
            }
            account.clients.shrink_to(2 * account.clients.len());
        }
        self.recount();
    }

    /// Large entries are kept out of the second half of a quota. A gateway's own are never refused.
    pub(super) fn has_room_by_age(&self, key: &IdempotencyKey, outcome: &T) -> bool {
        let (quota, room) = (self.quota(key), self.room(key));
        let (client, bytes) = (&key.id.client, DedupEntry::bytes_for(outcome));
        let kept = self.usage(quota).map_or(0, |it| it.bytes.saturating_sub(it.forgettable));
        let ample = (quota.bytes / 2).saturating_sub(kept).min(room.free);
        let growth = || match self.session(key) {
            Some(it) => it.charge_with(key, bytes, room).saturating_sub(it.charge(client)),
            None => ClientSession::<T>::new(key, None, None).charge_with(key, bytes, room),
        };
        quota.account == GATEWAYS
            || SESSION_BYTES + client.len() + bytes <= ample
            || growth() <= if bytes > SESSION_BYTES { ample } else { room.free }
    }

    /// A new client must wait until the oldest that shares its quota has been dropped.
    pub(super) fn over_quota_by_age(&self, key: &IdempotencyKey) -> DenialReason {
        let is_shut_out = self.session(key).is_none() && self.room(key).free < SESSION_BYTES;
        let usage = self.usage(DedupQuota::of(key)).filter(|_| is_shut_out);
        let longest = HORIZON + SWEEP_EVERY;
        let wait = usage.map_or(Duration::ZERO, |usage| usage.oldest + longest - self.swept);
        DenialReason::OverQuota { retry_after_s: wait.as_secs().clamp(1, longest.as_secs()) as u16 }
    }

    fn room(&self, key: &IdempotencyKey) -> Headroom {
        let quota = self.quota(key);
        quota.room(self.usage(quota).map_or(0, |usage| usage.bytes), self.holders_bytes)
    }
}

impl<T: MemorySize> QuotaAccount<T> {
    /// Drops overdue clients, oldest first, while their quota is a sixteenth used, or the table an
    /// eighth. Recount afterwards.
    fn drop_while_crowded(
        &mut self,
        holders_bytes: &mut usize,
        is_overdue: impl Fn(&ClientSession<T>) -> bool,
    ) {
        let mut overdue = Vec::from_iter(self.clients.iter().filter(|it| is_overdue(it.1)));
        overdue.sort_by_key(|(_, session)| session.active);
        let mut dropped_through = BTreeMap::new();
        for (client, session @ &ClientSession { address, .. }) in overdue {
            let quota = address.map_or(self.quota, |_| MOST_BYTES);
            let used = &mut self.usage.get_mut(&address).expect("each client is charged").bytes;
            if 16 * *used > quota || 8 * *holders_bytes > SHARED_BYTES {
                *used -= session.charge(client);
                *holders_bytes -= session.charge(client);
                dropped_through.insert(address, session.active);
            }
        }
        self.clients.retain(|_, it| dropped_through.get(&it.address) < Some(&it.active));
    }
}
