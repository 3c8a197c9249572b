//! Forgets whole names, to make room for others. No request is refused for that, and none runs twice.
//!
//! A name whose requests all had stamps goes altogether, and its newest stamp raises its account's
//! *horizon*. Any other shrinks to its highest sequence, which is kept for ever.
//!
//! Finding the oldest names takes a pass over an account, so each pass frees a sixteenth.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::api::CallerAddress;
use meridian_model::{Key, LogTime};
use meridian_protocol::planted::Bug;

use super::quota::{DedupQuota, GATEWAYS, SHARED_BYTES};
use super::reclaim::level;
use super::session::ClientSession;
use super::{DedupTable, MemorySize, Usage};

/// How long a silent name is kept while there is room. A resend is promised its first outcome for
/// half an hour, so the log's time can run twelve times too fast before anybody notices.
pub const IDS_KEPT_FOR: Duration = Duration::from_secs(6 * 60 * 60);
/// How many sweeps there are in the time for which a silent name is kept.
const SWEEPS: u32 = 32;

/// How many bytes each of an account's quotas is to give up.
type Excess = BTreeMap<Option<CallerAddress>, usize>;

impl<T: MemorySize> DedupTable<T> {
    /// Forgets the names that have been silent for longer than `kept_for`, which only keeps
    /// checkpoints small. Call it at every step of the log, before that step's requests.
    pub fn sweep(&mut self, time: LogTime, kept_for: Duration) {
        self.expires_by_age = false;
        if time - self.swept < kept_for / SWEEPS {
            return;
        }
        self.swept = time;
        for name in Vec::from_iter(self.accounts.keys().cloned()) {
            let sessions = self.accounts[&name].clients.values().enumerate();
            let overdue = sessions.filter(|(_, it)| time - it.active > kept_for && !it.is_shrunk());
            self.forget_names(&name, overdue.map(|(at, _)| at).collect());
        }
    }

    /// Call it when `client` has added to `grown`. That client is spared.
    pub(super) fn make_room(&mut self, grown: DedupQuota<'_>, client: &Key) {
        let usage = self.usage(grown).expect("it has just been charged");
        // A token with a smaller quota than the last leaves its holder room beside what must stay.
        let limit = grown.bytes.max(usage.permanent / 3 * 4);
        if usage.bytes > limit {
            let own = self.accounts[grown.account].clients[client].charge(client);
            if usage.forgettable_names().saturating_sub(own) >= limit / 16 {
                let excess = [(grown.address, usage.bytes - limit + limit / 16)];
                self.forget_oldest(&grown.account.into(), excess.into(), client);
            }
        }
        if self.holders_bytes > SHARED_BYTES {
            self.share_out(client);
        }
    }

    /// The quotas in use add up to more than the table. Those who have most are cut to one level.
    fn share_out(&mut self, spared: &Key) {
        let sizes = self.holders_quotas().map(|(_, usage)| usage.forgettable_names()).collect();
        let level = level(sizes, self.holders_bytes - SHARED_BYTES + SHARED_BYTES / 16);
        let mut excesses = BTreeMap::<Key, Excess>::new();
        for (quota, usage) in self.holders_quotas().filter(|it| it.1.forgettable_names() > level) {
            let excess = excesses.entry(quota.account.into()).or_default();
            excess.insert(quota.address, usage.forgettable_names() - level);
        }
        excesses.into_iter().for_each(|(name, excess)| self.forget_oldest(&name, excess, spared));
    }

    fn forget_oldest(&mut self, name: &Key, mut excess: Excess, spared: &Key) {
        let clients = &self.accounts[name].clients;
        let candidates = clients.iter().enumerate().filter(|(_, (client, it))| {
            !it.is_shrunk() && excess.contains_key(&it.address) && *client != spared
        });
        let mut oldest =
            Vec::from_iter(candidates.map(|(at, (_, it))| (it.active, it.newest(), at)));
        oldest.sort_unstable();
        let mut chosen = Vec::from_iter(oldest.into_iter().map(|(.., at)| at).filter(|at| {
            let (client, session) = clients.get_index(*at).expect("it was listed");
            let left = excess.get_mut(&session.address).expect("it was listed");
            let freed = session.charge(client) - session.permanent(client);
            std::mem::replace(left, left.saturating_sub(freed)) > 0
        }));
        chosen.sort_unstable();
        self.forget_names(name, chosen);
    }

    /// `chosen` are indexes in the account, in order.
    fn forget_names(&mut self, name: &Key, chosen: Vec<usize>) {
        if chosen.is_empty() {
            return;
        }
        let account = self.accounts.get_mut(name).expect("its names were chosen");
        if let Some(snapshot) = &mut self.snapshot {
            snapshot.finish_account(name, account);
        }
        let (bytes, borrowed) = (account.bytes(), account.borrowed(name));
        let (mut chosen, mut indexes, mut horizon) = (chosen.into_iter().peekable(), 0.., None);
        account.clients.retain(|client, session: &mut ClientSession<T>| {
            let at = indexes.next();
            if chosen.next_if(|chosen| Some(*chosen) == at).is_none() {
                return true;
            }
            let usage = account.usage.get_mut(&session.address).expect("each client is charged");
            usage.forgettable -= session.forgettable(client);
            usage.bytes -= session.charge(client) - session.permanent(client);
            horizon = horizon.max(session.newest());
            session.change(self.steps.current, |it| it.shrink(client));
            session.is_shrunk()
        });
        account.clients.shrink_to(2 * account.clients.len());
        account.usage.retain(|_, usage| usage.bytes > 0);
        if name != GATEWAYS {
            self.holders_bytes -= bytes - account.bytes();
            self.borrowed -= borrowed - account.borrowed(name);
        }
        if account.clients.is_empty() {
            self.accounts.remove(name);
        }
        if let Some(horizon) = horizon.filter(|_| !Bug::KeepNoHorizon.is_planted()) {
            let known = self.horizons.0.entry(name.clone()).or_default();
            *known = horizon.max(*known);
            self.steps.forgot = self.steps.current;
        }
    }
}

impl Usage {
    /// What forgetting all of its names would free.
    fn forgettable_names(&self) -> usize {
        self.bytes - self.permanent
    }
}
