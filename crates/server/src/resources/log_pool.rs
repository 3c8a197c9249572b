//! The part of a node's disk that its logs share.
//!
//! Each log's budget is proportional to its size. So all of them reach their limits when the pool
//! does, and one hot stripe can use what the others leave. Each log has a guaranteed minimum, so a
//! neighbour that fills the pool does not stop a small one.

use std::collections::BTreeMap;
use std::sync::Mutex;

use meridian_model::Peer;
use meridian_roles::RoleBudget;

/// A log is guaranteed its budget in an even split, divided by this.
const GUARANTEE_DIVISOR: u64 = 4;

struct PooledLog {
    even: RoleBudget,
    bytes: u64,
}

impl PooledLog {
    fn claim(&self) -> u64 {
        self.bytes.max(self.even.refuse_bytes / GUARANTEE_DIVISOR)
    }
}

pub(crate) struct LogPool(Mutex<BTreeMap<Peer, PooledLog>>);

impl LogPool {
    /// Takes each log's budget in an even split.
    pub(crate) fn new(logs: impl Iterator<Item = (Peer, RoleBudget)>) -> Self {
        Self(Mutex::new(logs.map(|(log, even)| (log, PooledLog { even, bytes: 0 })).collect()))
    }

    /// Takes the logs of `other`, and keeps what it knows of their sizes.
    pub(crate) fn replace(&self, other: Self) {
        let mut members = crate::lock(&self.0);
        for (log, known) in
            std::mem::replace(&mut *members, std::mem::take(&mut crate::lock(&other.0)))
        {
            members.entry(log).and_modify(|member| member.bytes = known.bytes);
        }
    }

    /// The budget of a log that now holds this much.
    pub(crate) fn budget(&self, log: Peer, bytes: u64) -> RoleBudget {
        let mut members = self.0.lock().expect("nothing panics with it held");
        members.entry(log).and_modify(|member| member.bytes = bytes);
        let sum = |of: fn(&PooledLog) -> u64| members.values().map(of).sum::<u64>() as f64;
        let share = members[&log].claim() as f64 / sum(PooledLog::claim);
        RoleBudget {
            retain_bytes: (share * sum(|it| it.even.retain_bytes)) as u64,
            refuse_bytes: (share * sum(|it| it.even.refuse_bytes)) as u64,
            ..members[&log].even
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::{Lane, Region, Stripe};

    use super::*;

    #[test]
    fn a_hot_log_takes_what_the_others_leave_and_together_they_keep_to_the_pool() {
        let log = |it| Peer::Stripe { region: Region(0), stripe: Stripe(it), lane: Lane(0) };
        let even = RoleBudget { refuse_bytes: 1_000, ..RoleBudget::default() };
        let pool = LogPool::new((0..4).map(|it| (log(it), even)));
        let fill =
            |it| (0..).step_by(10).find(|held| *held > pool.budget(log(it), *held).refuse_bytes);
        assert_eq!([0, 1, 2].map(fill), [3_260, 250, 250].map(Some));
        pool.budget(log(0), 0);
        assert_eq!(fill(1), Some(3_260));
    }
}
