//! Lends a holder room for the ids that are kept only because no clock abroad confirms their age.
//!
//! Those go on counting against the table, but not against their holder's quota, as far as the table
//! has room that no quota claims. **Nothing is forgotten by the leaders' own time,** so if that races,
//! a holder merely borrows sooner.
//!
//! None of this is replicated, so it may only decide what a leader accepts. A replica that has
//! restarted counts every client as silent from then.

use std::collections::BTreeMap;

use meridian_model::{Key, LogTime, limits};

use super::quota::MOST_BYTES;
use super::session::ClientSession;
use super::{DedupTable, MemorySize, SWEEP_EVERY};

#[derive(Debug, Default)]
pub(super) struct OverdueIds {
    /// The leaders' own time.
    pub now: LogTime,
    /// That time when `lent` was worked out, and the table's last sweep then.
    counted: Option<(LogTime, LogTime)>,
    /// For each account.
    lent: BTreeMap<Key, usize>,
}

impl OverdueIds {
    pub(super) fn lent_to(&self, account: &str) -> usize {
        self.lent.get(account).copied().unwrap_or(0)
    }
}

impl<T: MemorySize> DedupTable<T> {
    /// Call it after each [`DedupTable::sweep`], with the time by the leaders' own clocks.
    pub fn lend_for_overdue(&mut self, now: LogTime) {
        self.overdue.now = now;
        match self.overdue.counted {
            Some((at, swept)) if swept == self.swept && now - at < SWEEP_EVERY => return,
            Some(_) => {}
            None => {
                let sessions = self.accounts.values_mut().flat_map(|it| it.clients.values_mut());
                sessions.for_each(|session| session.heard = now);
            }
        }
        self.overdue.counted = Some((now, self.swept));
        self.overdue.lent = self.loans(now);
    }

    /// In equal shares at most. An address's quota claims all that there is to lend.
    fn loans(&self, now: LogTime) -> BTreeMap<Key, usize> {
        let claimed = self.holders_quotas().map(|(quota, _)| quota.bytes);
        let unclaimed = claimed.fold(MOST_BYTES, usize::saturating_sub);
        if unclaimed == 0 || !self.is_nearly_full {
            return BTreeMap::new();
        }
        // While the log's time keeps pace, a sweep comes first.
        let is_overdue = |it: &ClientSession<T>| {
            now - it.heard > limits::RESEND_HORIZON + 2 * SWEEP_EVERY
                && self.swept - it.active <= limits::RESEND_HORIZON
        };
        let share = unclaimed / self.holders_quotas().count().max(1);
        let loans = self.holders_quotas().map(|(quota, _)| {
            let overdue = self.accounts[quota.account].clients.iter().filter(|it| is_overdue(it.1));
            (quota.account.into(), share.min(overdue.map(|(name, it)| it.charge(name)).sum()))
        });
        loans.collect()
    }
}
