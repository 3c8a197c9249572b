//! The dedup table: remembers each request's outcome by idempotency key, so that a resend takes
//! effect once.
//!
//! **A request that has been forgotten is [`DedupResult::TooOld`], and never runs again.** No clock
//! has a part in that. There are two ways to be forgotten:
//!
//! - Its client settles it (by `settled_below`), or sends many later ones while room is short. Its
//!   sequence is then below the client's floor, or recorded as dropped ([`session`], [`reclaim`]).
//! - Its client's whole name makes way for newer ones ([`forgetting`]). Its stamp is then no newer
//!   than the horizon; or, if it had none, the floor is kept for ever.
//!
//! Each token's holder, or else each address, has its own [`quota`]. The table is deterministic, so
//! replicas that make the same calls agree.

mod by_age;
mod entries;
mod erasures;
mod forgetting;
mod in_steps;
mod prefetch;
mod quota;
mod reclaim;
mod refusals;
mod ruled_out;
mod session;
mod snapshot;

use std::collections::BTreeMap;

use foldhash::fast::RandomState;
use indexmap::IndexMap;
use meridian_model::api::{CallerAddress, IdempotencyKey};
use meridian_model::{Key, LogExtent, LogTime, RequestId};
use meridian_protocol::DenialReason;
use meridian_protocol::planted::Bug;
use meridian_protocol::status::{DedupStatus, QuotaUse};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

pub use self::erasures::Erasures;
pub use self::forgetting::IDS_KEPT_FOR;
pub use self::in_steps::{OutcomePass, TableDecoder};
pub use self::quota::SESSIONS_BYTES;
use self::quota::{DedupQuota, GATEWAYS, SHARED_BYTES, permanent_part};
pub use self::refusals::Refusals;
use self::ruled_out::Steps;
use self::session::{ClientSession, shrunk_bytes};
use self::snapshot::IncrementalSnapshot;

/// Room for a name without stamps comes only with a larger quota, so there is no hurry to retry.
const RETRY_UNSTAMPED_AFTER_S: u16 = 60;

/// A remembered outcome: 16 bytes, and whatever those point to.
pub trait MemorySize: Serialize {
    /// Roughly the memory that it points to. It must be the same on every machine, and never change.
    fn weight(&self) -> usize {
        0
    }

    /// Drops its values, if any may be one that these have erased. Its weight must not change.
    fn drop_erased_values(&mut self, _erasures: &Erasures) {}
}

#[derive(Debug, PartialEq, Eq)]
pub enum DedupResult<'a, T> {
    New,
    Seen(&'a T),
    /// The id is remembered, but for a different request.
    Reused,
    TooOld,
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
    /// No client has been silent from before this. Only [`by_age`] goes by it.
    oldest: LogTime,
    /// The part of `bytes` that names without stamps would still take once they had shrunk.
    #[serde(skip)]
    permanent: usize,
}

impl Usage {
    fn new(oldest: LogTime) -> Self {
        Self { bytes: 0, forgettable: 0, oldest, permanent: 0 }
    }
}

impl<T> QuotaAccount<T> {
    fn bytes(&self) -> usize {
        self.usage.values().map(|usage| usage.bytes).sum()
    }

    fn quotas<'a>(&'a self, name: &'a str) -> impl Iterator<Item = (DedupQuota<'a>, &'a Usage)> {
        self.usage.iter().map(move |(&address, usage)| {
            let bytes = address.map_or(self.quota, |_| quota::MOST_BYTES);
            (DedupQuota { account: name, address, bytes }, usage)
        })
    }

    fn borrowed(&self, name: &str) -> usize {
        self.quotas(name).map(|(quota, usage)| quota.borrowed(usage)).sum()
    }
}

/// For each account, the newest stamp of all the names that it has forgotten.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(from = "StoredHorizons", into = "StoredHorizons")]
struct Horizons(BTreeMap<Key, LogExtent>);

/// Checkpoints from before stamps have a boolean in this place, which means nothing now.
#[derive(Serialize, Deserialize)]
enum StoredHorizons {
    False,
    True,
    Kept(BTreeMap<Key, LogExtent>),
}

impl From<Horizons> for StoredHorizons {
    fn from(horizons: Horizons) -> Self {
        Self::Kept(horizons.0)
    }
}

impl From<StoredHorizons> for Horizons {
    fn from(stored: StoredHorizons) -> Self {
        match stored {
            StoredHorizons::Kept(horizons) => Self(horizons),
            StoredHorizons::False | StoredHorizons::True => Self::default(),
        }
    }
}

#[derive(Debug, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct DedupTable<T> {
    accounts: BTreeMap<Key, QuotaAccount<T>>,
    /// Of all the accounts but the gateways'.
    holders_bytes: usize,
    /// The part of that which is [borrowed](DedupQuota::borrowed).
    borrowed: usize,
    horizons: Horizons,
    swept: LogTime,
    /// The part of `holders_bytes` that is [permanent](Usage::permanent).
    #[serde(skip)]
    permanent: usize,
    /// The step of the log that is being applied is under the rules of [`by_age`].
    #[serde(skip)]
    expires_by_age: bool,
    #[serde(skip)]
    snapshot: Option<IncrementalSnapshot>,
    #[serde(skip)]
    steps: Steps,
}

impl<T> Default for DedupTable<T> {
    fn default() -> Self {
        let (accounts, holders_bytes, borrowed, horizons, swept) = Default::default();
        let (permanent, expires_by_age, snapshot, steps) = Default::default();
        Self {
            accounts,
            holders_bytes,
            borrowed,
            horizons,
            swept,
            permanent,
            expires_by_age,
            snapshot,
            steps,
        }
    }
}

impl<T: Serialize> Serialize for DedupTable<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Self::serialize(self, serializer)
    }
}

impl<'de, T: MemorySize + Deserialize<'de>> Deserialize<'de> for DedupTable<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let mut table = Self::deserialize(deserializer)?;
        table.count_permanent();
        Ok(table)
    }
}

impl<T: MemorySize> DedupTable<T> {
    pub fn lookup(&self, key: &IdempotencyKey) -> DedupResult<'_, T> {
        self.lookup_exactly(self.before_tokens(key).as_ref().unwrap_or(key))
    }

    /// What its caller is to be told. Another request may have taken its id since its name was forgotten,
    /// and [`Self::lookup`] then sees only that one.
    pub fn judge(&self, key: &IdempotencyKey) -> DedupResult<'_, T> {
        let is_displaced = |key: &IdempotencyKey| {
            let horizon = self.session(key).and_then(ClientSession::horizon);
            key.stamp.is_some_and(|stamp| Some(stamp.extent) <= horizon)
                && matches!(self.lookup_exactly(key), DedupResult::Reused)
        };
        match self.lookup(key) {
            DedupResult::Reused if is_displaced(key) => DedupResult::TooOld,
            DedupResult::New if self.without_token(key).as_ref().is_some_and(is_displaced) => {
                DedupResult::TooOld
            }
            found => found,
        }
    }

    /// The key that a request would have had before the cluster was secured, if it once was not.
    fn without_token(&self, key: &IdempotencyKey) -> Option<IdempotencyKey> {
        key.quota_kib?;
        let firsts = [self.accounts.keys().next(), self.horizons.0.keys().next()];
        firsts.into_iter().flatten().find(|name| name.is_empty())?;
        let mut old = IdempotencyKey { quota_kib: None, ..key.clone() };
        old.id.client = key.id.client.split_once(RequestId::SCOPE)?.1.into();
        Some(old)
    }

    /// That key, if the request first came then.
    fn before_tokens(&self, key: &IdempotencyKey) -> Option<IdempotencyKey> {
        let old = self.without_token(key)?;
        let is_known =
            matches!(self.lookup_exactly(&old), DedupResult::Seen(_) | DedupResult::TooOld);
        (is_known && matches!(self.lookup_exactly(key), DedupResult::New)).then_some(old)
    }

    fn lookup_exactly(&self, key: &IdempotencyKey) -> DedupResult<'_, T> {
        let unknown = |horizon: Option<LogExtent>| match key.stamp {
            Some(stamp) if Some(stamp.extent) <= horizon => DedupResult::TooOld,
            _ => DedupResult::New,
        };
        let Some(session) = self.session(key) else { return unknown(self.horizon(key)) };
        match session.get(key.id.sequence) {
            Some(_) if Bug::ForgetIds.is_planted() => DedupResult::New,
            Some(it) if it.fingerprint == key.fingerprint => DedupResult::Seen(&it.outcome),
            Some(it) if Bug::IgnoreFingerprints.is_planted() => DedupResult::Seen(&it.outcome),
            Some(_) => DedupResult::Reused,
            None if session.has_forgotten(key.id.sequence) => DedupResult::TooOld,
            None if Bug::TrustKnownNames.is_planted() => DedupResult::New,
            None => unknown(session.horizon()),
        }
    }

    /// What the request would add to its holder's names that can never be forgotten.
    pub fn permanent_growth(&self, key: &IdempotencyKey) -> usize {
        let adds_name = key.stamp.is_none()
            && DedupQuota::of(key).account != GATEWAYS
            && self.session(key).is_none_or(|session| session.newest().is_some());
        if adds_name { shrunk_bytes(&key.id.client) } else { 0 }
    }

    /// Whether a request that is [`DedupResult::New`] may be remembered with this outcome. One with
    /// a stamp always may.
    pub fn has_room(&self, key: &IdempotencyKey, outcome: &T) -> bool {
        match self.expires_by_age {
            true => self.has_room_by_age(key, outcome),
            false => self.has_room_beside(key, 0),
        }
    }

    /// The same, if requests with this much [growth](Self::permanent_growth) come first, and are all
    /// its holder's.
    pub fn has_room_beside(&self, key: &IdempotencyKey, pending: usize) -> bool {
        let growth = self.permanent_growth(key);
        growth == 0 || {
            let (quota, more) = (self.quota(key), pending + growth);
            let own = self.usage(quota).map_or(0, |it| it.permanent);
            quota.may_keep_for_ever(own + more, self.permanent + more)
        }
    }

    /// The denial for a request that has no room, or that [`Refusals`] cover.
    pub fn over_quota(&self, key: &IdempotencyKey) -> DenialReason {
        if self.expires_by_age {
            return self.over_quota_by_age(key);
        }
        let retry_after_s =
            if self.permanent_growth(key) > 0 { RETRY_UNSTAMPED_AFTER_S } else { 1 };
        DenialReason::OverQuota { retry_after_s }
    }

    /// Records the outcome of a request that was [`DedupResult::New`]. It has run, so this cannot
    /// fail.
    pub fn insert(&mut self, time: LogTime, key: &IdempotencyKey, outcome: T) {
        let (quota, client, horizon) = (self.quota(key), &key.id.client, self.horizon(key));
        let new =
            || QuotaAccount { quota: 0, usage: BTreeMap::new(), clients: IndexMap::default() };
        let account = match self.accounts.get_mut(quota.account) {
            Some(account) => account,
            None => self.accounts.entry(quota.account.into()).or_insert_with(new),
        };
        let usage = account.usage.entry(quota.address).or_insert(Usage::new(time));
        let mut room = quota.room(usage.bytes, self.holders_bytes);
        if !self.expires_by_age {
            // Old names make way, so they must not cost a client the requests that it has in flight.
            room.free = quota.bytes;
        }
        let bytes = quota.address.map_or(account.quota, |_| quota.bytes);
        let borrowed = DedupQuota { bytes, ..quota }.borrowed(usage);
        let known = account.clients.get_index_of(client);
        let at = known.unwrap_or_else(|| {
            let session = ClientSession::new(key, quota.address, horizon);
            account.clients.insert_full(client.clone(), session).0
        });
        let session = &mut account.clients[at];
        if let Some(snapshot) = &mut self.snapshot {
            snapshot.preserve(quota.account, at, (client, session));
        }
        let before = known.map_or(0, |_| session.charge(client));
        let was_permanent = known.map_or(0, |_| session.permanent(client));
        usage.forgettable -= session.forgettable(client);
        // A leader may have taken it before the step that raised the floor had committed.
        if session.has_forgotten(key.id.sequence) {
            session.raised = self.steps.current;
        }
        session.change(self.steps.current, |it| it.add(time, key, outcome, room));
        usage.forgettable += session.forgettable(client);
        let after = session.charge(client);
        usage.bytes = usage.bytes + after - before;
        let permanent = session.permanent(client) - was_permanent;
        usage.permanent += permanent;
        if quota.address.is_none() {
            account.quota = quota.bytes;
        }
        if quota.account != GATEWAYS {
            self.holders_bytes = self.holders_bytes + after - before;
            self.borrowed = self.borrowed + quota.borrowed(usage) - borrowed;
            self.permanent += permanent;
            self.reclaim(quota, key.keeps_gaps);
        }
        if !self.expires_by_age {
            self.make_room(quota, client);
        }
    }

    /// Counts a request that was answered from the table as its client's latest. So a duplicate
    /// of it does not look new once the name has been forgotten.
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
            session.change(self.steps.current, |it| it.touch(time, key));
        }
    }

    /// Whether the table answers this request, but would take it for new once its name had been
    /// forgotten. No answer is final until a [`touch`](Self::touch) has put that right.
    pub fn needs_touch(&self, key: &IdempotencyKey) -> bool {
        let Some(stamp) = key.stamp else { return false };
        let old = self.before_tokens(key);
        let key = old.as_ref().unwrap_or(key);
        let newest = self.session(key).and_then(ClientSession::newest);
        newest.is_some_and(|newest| stamp.extent > newest)
            && !matches!(self.lookup_exactly(key), DedupResult::New)
    }

    /// The fullest quota is the one that is nearest to refusing names without stamps.
    pub fn status(&self) -> DedupStatus {
        let used = |holder: &str, bytes: usize, quota: usize| QuotaUse {
            holder: holder.into(),
            bytes: bytes as u64,
            quota_bytes: permanent_part(quota) as u64,
        };
        let shared = used("", self.permanent, SHARED_BYTES);
        let own = self.holders_quotas().map(|(quota, usage)| match quota.address {
            Some(address) => used(&address.to_string(), usage.permanent, quota.bytes),
            None => used(quota.account, usage.permanent, quota.bytes),
        });
        let accounts = self.accounts.values();
        DedupStatus {
            clients: accounts.clone().map(|account| account.clients.len() as u64).sum(),
            bytes: accounts.map(|account| account.bytes() as u64).sum(),
            fullest: own.fold(shared, |a, b| if b.ratio() > a.ratio() { b } else { a }),
        }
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

    fn horizon(&self, key: &IdempotencyKey) -> Option<LogExtent> {
        self.horizons.0.get(DedupQuota::of(key).account).copied()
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
        let holders = self.accounts.iter().filter(|(name, _)| *name != GATEWAYS);
        holders.flat_map(|(name, account)| account.quotas(name))
    }

    fn recount(&mut self) {
        self.accounts.retain(|_, account| !account.clients.is_empty());
        for QuotaAccount { usage, clients, .. } in self.accounts.values_mut() {
            usage.clear();
            for (client, session) in clients {
                let oldest = session.active;
                let usage = usage.entry(session.address).or_insert(Usage::new(oldest));
                usage.forgettable += session.forgettable(client);
                usage.bytes += session.charge(client);
                usage.oldest = usage.oldest.min(oldest);
            }
        }
        self.holders_bytes = self.holders_quotas().map(|(_, usage)| usage.bytes).sum();
        self.borrowed = self.holders_quotas().map(|(quota, usage)| quota.borrowed(usage)).sum();
        self.count_permanent();
    }

    /// For usages that have just been made or read.
    fn count_permanent(&mut self) {
        for QuotaAccount { usage, clients, .. } in self.accounts.values_mut() {
            for (client, session) in clients {
                if let Some(usage) = usage.get_mut(&session.address) {
                    usage.permanent += session.permanent(client);
                }
            }
        }
        self.permanent = self.holders_quotas().map(|(_, usage)| usage.permanent).sum();
    }
}
