//! The dedup table: remembers each request's outcome by idempotency key, so that a resend takes
//! effect once.
//!
//! A request is forgotten in only two ways. Either its client settles it (by `settled_below`) or
//! sends many later ones, after which it is [`DedupResult::TooOld`] and never runs; or its client
//! is silent for longer than [`limits::RESEND_HORIZON`]: see [`Expiry`]. **A full table refuses new requests, and
//! forgets nothing more.** Each token's holder, or else each address, has its own [`quota`].
//!
//! The table is deterministic, so replicas that make the same calls agree.

mod entries;
mod overdue;
mod quota;
mod reclaim;
mod refusals;
mod reservations;
mod session;
mod snapshot;

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use meridian_model::api::{CallerAddress, IdempotencyKey};
use meridian_model::{Key, LogTime, RequestId, limits};
use meridian_protocol::DenialReason;
use meridian_protocol::planted::Bug;
use meridian_protocol::status::{DedupStatus, QuotaUse};
use serde::{Deserialize, Serialize};

use self::entries::DedupEntry;
use self::overdue::OverdueIds;
pub use self::quota::SESSIONS_BYTES;
use self::quota::{DedupQuota, Headroom};
pub use self::refusals::Refusals;
pub use self::reservations::{Reservation, Reservations};
use self::session::{ClientSession, SESSION_BYTES};
use self::snapshot::IncrementalSnapshot;

const SWEEP_EVERY: Duration = Duration::from_secs(60);

/// A remembered outcome: 16 bytes, and whatever those point to.
pub trait MemorySize: Serialize {
    /// Roughly the memory that it points to. It must be the same on every machine, and never change.
    fn weight(&self) -> usize {
        0
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum DedupResult<'a, T> {
    New,
    Seen(&'a T),
    /// The id is remembered, but for a different request.
    Reused,
    TooOld,
}

/// When a client is dropped, once it has been silent for [`limits::RESEND_HORIZON`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Expiry {
    OnTime,
    /// Only once its room is wanted, since the log's time may be running fast.
    WhenCrowded,
}

impl Expiry {
    /// One region's clocks may all be fast together, and a single node has no other to go by.
    pub fn among(regions: usize) -> Self {
        let is_wary = regions == 1 && !Bug::BelieveOwnClock.is_planted();
        if is_wary { Self::WhenCrowded } else { Self::OnTime }
    }
}

/// The clients of one holder, or all those that have no token.
#[derive(Debug, Serialize, Deserialize)]
struct QuotaAccount<T> {
    /// As its latest request gave it. Each address has its own instead.
    quota: usize,
    usage: BTreeMap<Option<CallerAddress>, Usage>,
    /// In insertion order, which is the same on every replica whatever the hash seed.
    clients: IndexMap<Key, ClientSession<T>, RandomState>,
}

/// Of one quota.
#[derive(Debug, Serialize, Deserialize)]
struct Usage {
    bytes: usize,
    /// The part of `bytes` that is for entries before their clients' latest.
    forgettable: usize,
    /// No client has been silent from before this.
    oldest: LogTime,
}

impl Usage {
    fn new(oldest: LogTime) -> Self {
        Self { bytes: 0, forgettable: 0, oldest }
    }
}

impl<T> QuotaAccount<T> {
    fn bytes(&self) -> usize {
        self.usage.values().map(|usage| usage.bytes).sum()
    }
}

impl<T: MemorySize> QuotaAccount<T> {
    /// Drops overdue clients, oldest first, while their quota is crowded. Recount afterwards.
    fn make_room(
        &mut self,
        name: &str,
        holders_bytes: &mut usize,
        is_overdue: impl Fn(&ClientSession<T>) -> bool,
    ) {
        let mut overdue = Vec::from_iter(self.clients.iter().filter(|it| is_overdue(it.1)));
        overdue.sort_by_key(|(_, session)| session.active);
        let mut dropped_through = BTreeMap::new();
        for (client, session @ &ClientSession { address, .. }) in overdue {
            let bytes = address.map_or(self.quota, |_| quota::MOST_BYTES);
            let used = &mut self.usage.get_mut(&address).expect("each client is charged").bytes;
            if (DedupQuota { account: name, address, bytes }).is_crowded(*used, *holders_bytes) {
                *used -= session.charge(client);
                *holders_bytes -= session.charge(client);
                dropped_through.insert(address, session.active);
            }
        }
        self.clients.retain(|_, it| dropped_through.get(&it.address) < Some(&it.active));
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct DedupTable<T> {
    accounts: BTreeMap<Key, QuotaAccount<T>>,
    /// Of all the accounts but the gateways'.
    holders_bytes: usize,
    /// The part of that which is [borrowed](DedupQuota::borrowed).
    borrowed: usize,
    /// Some account has been nearly full since the last sweep.
    is_nearly_full: bool,
    swept: LogTime,
    #[serde(skip)]
    snapshot: Option<IncrementalSnapshot>,
    #[serde(skip)]
    overdue: OverdueIds,
}

impl<T> Default for DedupTable<T> {
    fn default() -> Self {
        let (accounts, holders_bytes, borrowed, is_nearly_full, swept, snapshot, overdue) =
            Default::default();
        Self { accounts, holders_bytes, borrowed, is_nearly_full, swept, snapshot, overdue }
    }
}

impl<T: MemorySize> DedupTable<T> {
    pub fn lookup(&self, key: &IdempotencyKey) -> DedupResult<'_, T> {
        self.lookup_exactly(self.before_tokens(key).as_ref().unwrap_or(key))
    }

    /// The key that a request had, if it first came before the cluster was secured.
    fn before_tokens(&self, key: &IdempotencyKey) -> Option<IdempotencyKey> {
        key.quota_kib.and(self.accounts.first_key_value()).filter(|(name, _)| name.is_empty())?;
        let mut old = IdempotencyKey { quota_kib: None, ..key.clone() };
        old.id.client = key.id.client.split_once(RequestId::SCOPE)?.1.into();
        let is_known =
            matches!(self.lookup_exactly(&old), DedupResult::Seen(_) | DedupResult::TooOld);
        (is_known && matches!(self.lookup_exactly(key), DedupResult::New)).then_some(old)
    }

    fn lookup_exactly(&self, key: &IdempotencyKey) -> DedupResult<'_, T> {
        let Some(session) = self.session(key) else { return DedupResult::New };
        match session.get(key.id.sequence) {
            Some(_) if Bug::ForgetIds.is_planted() => DedupResult::New,
            Some(it) if it.fingerprint == key.fingerprint => DedupResult::Seen(&it.outcome),
            Some(it) if Bug::IgnoreFingerprints.is_planted() => DedupResult::Seen(&it.outcome),
            Some(_) => DedupResult::Reused,
            None if session.has_forgotten(key.id.sequence) => DedupResult::TooOld,
            None => DedupResult::New,
        }
    }

    /// Whether a request that is [`DedupResult::New`] may be remembered with this outcome.
    pub fn has_room(&self, key: &IdempotencyKey, outcome: &T) -> bool {
        let (room, bytes) = (self.room(key, 0, 0), DedupEntry::bytes_for(outcome));
        // With room to spare, there is no need to look for its session.
        room.is_ample_for(SESSION_BYTES + key.id.client.len() + bytes)
            || room.takes(self.growth(key, bytes, room), bytes)
    }

    /// The denial for a request that has no room. A known client can make room by settling. A new
    /// one must wait until the oldest that shares its quota has been dropped.
    pub fn over_quota(&self, key: &IdempotencyKey) -> DenialReason {
        let is_shut_out = self.session(key).is_none() && self.room(key, 0, 0).free < SESSION_BYTES;
        let usage = self.usage(DedupQuota::of(key)).filter(|_| is_shut_out);
        let dropped = usage.map(|usage| usage.oldest + limits::RESEND_HORIZON + SWEEP_EVERY);
        let wait = dropped.map_or(Duration::ZERO, |dropped| dropped - self.swept);
        let longest = limits::RESEND_HORIZON + SWEEP_EVERY;
        DenialReason::OverQuota { retry_after_s: wait.as_secs().clamp(1, longest.as_secs()) as u16 }
    }

    /// Records the outcome of a request that was [`DedupResult::New`]. It has run, so this cannot
    /// fail.
    pub fn insert(&mut self, time: LogTime, key: &IdempotencyKey, outcome: T) {
        let (quota, client) = (self.quota(key), &key.id.client);
        let new =
            || QuotaAccount { quota: 0, usage: BTreeMap::new(), clients: IndexMap::default() };
        let account = match self.accounts.get_mut(quota.account) {
            Some(account) => account,
            None => self.accounts.entry(quota.account.into()).or_insert_with(new),
        };
        let usage = account.usage.entry(quota.address).or_insert(Usage::new(time));
        let room = quota.room(usage.bytes, usage.forgettable, self.holders_bytes);
        let bytes = quota.address.map_or(account.quota, |_| quota.bytes);
        let borrowed = DedupQuota { bytes, ..quota }.borrowed(usage);
        let known = account.clients.get_index_of(client);
        let at = known.unwrap_or_else(|| {
            account.clients.insert_full(client.clone(), ClientSession::new(quota.address)).0
        });
        let session = &mut account.clients[at];
        if let Some(snapshot) = &mut self.snapshot {
            snapshot.preserve(quota.account, at, (client, session));
        }
        let before = known.map_or(0, |_| session.charge(client));
        usage.forgettable -= session.forgettable();
        session.add(time, key, outcome, room);
        session.heard = self.overdue.now;
        usage.forgettable += session.forgettable();
        let after = session.charge(client);
        usage.bytes = usage.bytes + after - before;
        if quota.address.is_none() {
            account.quota = quota.bytes;
        }
        if quota.account != quota::GATEWAYS {
            self.holders_bytes = self.holders_bytes + after - before;
            self.borrowed = self.borrowed + quota.borrowed(usage) - borrowed;
            self.is_nearly_full |= room.is_nearly_full;
            self.reclaim(quota);
        }
    }

    /// Counts a request that was answered from the table as its client's latest. So no sweep can
    /// make a duplicate of it look new.
    pub fn touch(&mut self, time: LogTime, key: &IdempotencyKey) {
        let old = self.before_tokens(key);
        let key = old.as_ref().unwrap_or(key);
        let name = DedupQuota::of(key).account;
        let clients = self.accounts.get_mut(name).map(|account| &mut account.clients);
        if let Some((at, client, session)) = clients.and_then(|it| it.get_full_mut(&key.id.client))
        {
            if let Some(snapshot) = &mut self.snapshot {
                snapshot.preserve(name, at, (client, session));
            }
            session.active = time;
        }
    }

    /// Drops the clients that have long been silent. Call it at every step of the log.
    pub fn sweep(&mut self, time: LogTime) {
        self.sweep_with(time, Expiry::OnTime);
    }

    pub fn sweep_with(&mut self, time: LogTime, expiry: Expiry) {
        if time - self.swept < SWEEP_EVERY {
            return;
        }
        (self.swept, self.snapshot) = (time, None);
        for (name, account) in &mut self.accounts {
            let is_overdue = |it: &ClientSession<T>| time - it.active > limits::RESEND_HORIZON;
            if expiry == Expiry::OnTime || name == quota::GATEWAYS {
                account.clients.retain(|_, session| !is_overdue(session));
            } else {
                account.make_room(name, &mut self.holders_bytes, is_overdue);
            }
            account.clients.shrink_to(2 * account.clients.len());
        }
        self.recount();
    }

    /// Whether somebody has used enough of a quota to be waiting for a sweep, now or soon.
    pub fn is_nearly_full(&self) -> bool {
        self.is_nearly_full
    }

    pub fn status(&self) -> DedupStatus {
        let used = |holder: &str, bytes: usize, quota: usize| QuotaUse {
            holder: holder.into(),
            bytes: bytes as u64,
            quota_bytes: quota as u64,
        };
        let shared = used("", self.holders_bytes, quota::SHARED_BYTES);
        let own = self.holders_quotas().map(|(quota, &Usage { bytes, .. })| match quota.address {
            Some(address) => used(&address.to_string(), bytes, quota.bytes),
            None => used(quota.account, bytes, quota.bytes),
        });
        let accounts = self.accounts.values();
        DedupStatus {
            clients: accounts.clone().map(|account| account.clients.len() as u64).sum(),
            bytes: accounts.map(|account| account.bytes() as u64).sum(),
            fullest: own.fold(shared, |a, b| if b.ratio() > a.ratio() { b } else { a }),
        }
    }

    /// The caller must not change any outcome's weight.
    pub fn outcomes_mut(&mut self) -> impl Iterator<Item = &mut T> {
        let sessions = self.accounts.values_mut().flat_map(|account| account.clients.values_mut());
        sessions.flat_map(ClientSession::entries_mut).map(|entry| &mut entry.outcome)
    }

    /// Calls `merge` for every request that both tables remember, with its outcome in each.
    pub fn merge(&mut self, other: &Self, merge: impl Fn(&mut T, &T)) {
        for (name, account) in &mut self.accounts {
            let Some(others) = other.accounts.get(name) else { continue };
            for (client, session) in &mut account.clients {
                let Some(other) = others.clients.get(client) else { continue };
                for ours in session.entries_mut() {
                    let theirs = other.get(ours.sequence);
                    if let Some(theirs) = theirs.filter(|it| it.fingerprint == ours.fingerprint) {
                        merge(&mut ours.outcome, &theirs.outcome);
                    }
                }
            }
        }
    }

    /// Forgets these requests as if they had never been made, so that a resend runs.
    pub fn undo(&mut self, is_undone: impl Fn(&T) -> bool) {
        let sessions = self.accounts.values_mut().flat_map(|account| account.clients.values_mut());
        sessions.for_each(|session| session.undo(&is_undone));
        self.recount();
    }

    fn session(&self, key: &IdempotencyKey) -> Option<&ClientSession<T>> {
        self.accounts.get(DedupQuota::of(key).account)?.clients.get(&key.id.client)
    }

    /// The quota that a request's client is charged to, wherever the request came from.
    fn quota<'a>(&self, key: &'a IdempotencyKey) -> DedupQuota<'a> {
        let session = if key.quota_kib.is_none() { self.session(key) } else { None };
        DedupQuota::at(key, session.map_or(key.address, |session| session.address))
    }

    fn usage(&self, quota: DedupQuota<'_>) -> Option<&Usage> {
        self.accounts.get(quota.account)?.usage.get(&quota.address)
    }

    /// Every quota but the gateways', with its usage.
    fn holders_quotas(&self) -> impl Iterator<Item = (DedupQuota<'_>, &Usage)> {
        let holders = self.accounts.iter().filter(|(name, _)| *name != quota::GATEWAYS);
        holders.flat_map(|(name, account)| {
            account.usage.iter().map(|(&address, usage)| {
                let bytes = address.map_or(account.quota, |_| quota::MOST_BYTES);
                (DedupQuota { account: name, address, bytes }, usage)
            })
        })
    }

    /// As it would be if the request's holder had `own` bytes more, and all holders `all` more.
    fn room(&self, key: &IdempotencyKey, own: usize, all: usize) -> Headroom {
        let quota = self.quota(key);
        let (used, forgettable) = self.usage(quota).map_or((0, 0), |it| (it.bytes, it.forgettable));
        let used = used.saturating_sub(self.overdue.lent_to(quota.account));
        quota.room(used + own, forgettable, self.holders_bytes + all)
    }

    /// What the request's account would be charged for `bytes` more in its session.
    fn growth(&self, key: &IdempotencyKey, bytes: usize, room: Headroom) -> usize {
        let client = &key.id.client;
        match self.session(key) {
            Some(it) => it.charge_with(key, bytes, room).saturating_sub(it.charge(client)),
            None => ClientSession::<T>::new(None).charge_with(key, bytes, room),
        }
    }

    fn recount(&mut self) {
        self.accounts.retain(|_, account| !account.clients.is_empty());
        for QuotaAccount { usage, clients, .. } in self.accounts.values_mut() {
            usage.clear();
            for (client, session) in clients {
                let oldest = session.active;
                let usage = usage.entry(session.address).or_insert(Usage::new(oldest));
                usage.forgettable += session.forgettable();
                usage.bytes += session.charge(client);
                usage.oldest = usage.oldest.min(oldest);
            }
        }
        self.holders_bytes = self.holders_quotas().map(|(_, usage)| usage.bytes).sum();
        self.borrowed = self.holders_quotas().map(|(quota, usage)| quota.borrowed(usage)).sum();
        let all = self.holders_bytes;
        let is_any =
            self.holders_quotas().any(|(it, usage)| it.room(usage.bytes, 0, all).is_nearly_full);
        self.is_nearly_full = is_any;
    }
}
