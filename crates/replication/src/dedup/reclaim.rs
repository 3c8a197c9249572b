//! Takes back [borrowed](DedupQuota::borrowed) room before any whole name is forgotten for want of it.
//!
//! A client drops its own oldest entries as it adds new ones, but a silent one would keep them.
//! Finding those takes a pass over a holder's clients, so it is done only when it frees much.

use meridian_model::Key;
use meridian_model::api::CallerAddress;

use super::quota::{DedupQuota, SHARED_BYTES};
use super::{DedupTable, MemorySize};

/// For all holders together, since a long session takes twice the memory that it is charged.
const MOST_BORROWED: usize = SHARED_BYTES / 4;

fn is_wanted(borrowed: usize, used: usize, size: usize) -> bool {
    8 * used > 7 * size && 16 * borrowed >= size
}

impl<T: MemorySize> DedupTable<T> {
    /// Call it when a request has been added to `grown`, with whether that
    /// [keeps gaps](meridian_model::api::IdempotencyKey::keeps_gaps).
    pub(super) fn reclaim(&mut self, grown: DedupQuota<'_>, keeps_gaps: bool) {
        let usage = self.usage(grown).expect("it has just been charged");
        let debtor = if is_wanted(grown.borrowed(usage), usage.bytes, grown.bytes) {
            Some((grown, usage))
        } else if self.borrowed > MOST_BORROWED
            || is_wanted(self.borrowed, self.holders_bytes, SHARED_BYTES)
        {
            self.holders_quotas().max_by_key(|(quota, usage)| quota.borrowed(usage))
        } else {
            None
        };
        if let Some((quota, usage)) = debtor {
            let wanted = quota.borrowed(usage).div_ceil(2);
            self.forget(&quota.account.into(), quota.address, quota.bytes, wanted, keeps_gaps);
        }
    }

    /// Cuts the clients that have most down to one level, which frees about `wanted` bytes.
    fn forget(
        &mut self,
        name: &Key,
        address: Option<CallerAddress>,
        bytes: usize,
        wanted: usize,
        keeps_gaps: bool,
    ) {
        let quota = DedupQuota { account: name, address, bytes };
        let account = self.accounts.get_mut(name).expect("it has borrowed");
        let usage = account.usage.get_mut(&address).expect("it has borrowed");
        let sessions = account.clients.iter().filter(|(_, session)| session.address == address);
        let sizes = sessions.map(|(client, session)| session.forgettable(client));
        let level = level(sizes.filter(|it| *it > 0).collect(), wanted);
        self.borrowed -= quota.borrowed(usage);
        for (at, (client, session)) in account.clients.iter_mut().enumerate() {
            let (charge, forgettable) = (session.charge(client), session.forgettable(client));
            if session.address != address || forgettable <= level {
                continue;
            }
            if let Some(snapshot) = &mut self.snapshot {
                snapshot.preserve(name, at, (client, session));
            }
            session.change(self.steps.current, |it| it.forget(client, level, keeps_gaps));
            usage.forgettable -= forgettable - session.forgettable(client);
            usage.bytes -= charge - session.charge(client);
            self.holders_bytes -= charge - session.charge(client);
        }
        self.borrowed += quota.borrowed(usage);
    }
}

/// The highest level above which the `sizes` have `wanted` in all.
pub(super) fn level(mut sizes: Vec<usize>, wanted: usize) -> usize {
    sizes.sort_unstable();
    let sums = sizes.iter().rev().scan(0, |sum, size| {
        *sum += size;
        Some(*sum)
    });
    sums.zip(1..).map(|(sum, count)| sum.saturating_sub(wanted) / count).max().unwrap_or(0)
}
