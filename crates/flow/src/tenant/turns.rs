//! Shares one thread's time among tenants, by start-time fair queueing.
//!
//! The tenant that has used the least time goes next, and its connections go in the order in which
//! they became ready. So a tenant gains nothing by having a thousand busy connections, or requests
//! that are slow to decode.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// The connections `C` that wait for the thread, each in the name of a tenant `T`.
pub struct Turns<T, C> {
    /// The time that each tenant has used, and its connections that wait.
    tenants: BTreeMap<T, (Duration, VecDeque<C>)>,
    /// Each tenant that has a connection waiting, by the time that it has used.
    order: BTreeSet<(Duration, T)>,
    /// The time that had been used by the tenant that went last. A newcomer starts from there.
    virtual_time: Duration,
}

impl<T, C> Default for Turns<T, C> {
    fn default() -> Self {
        Self { tenants: BTreeMap::new(), order: BTreeSet::new(), virtual_time: Duration::ZERO }
    }
}

impl<T: Ord + Copy, C> Turns<T, C> {
    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    /// Puts a connection at the back of its tenant's queue.
    pub fn push(&mut self, tenant: T, connection: C) {
        let (used, waiting) = self.tenants.entry(tenant).or_default();
        if waiting.is_empty() {
            *used = self.virtual_time.max(*used);
            self.order.insert((*used, tenant));
        }
        waiting.push_back(connection);
    }

    /// Gives the next connection its turn, if any waits. `serve` says how long that took, and gives
    /// the connection back if it has more to do.
    pub fn serve_next(&mut self, serve: impl FnOnce(C) -> (Duration, Option<C>)) {
        let Some((_, tenant)) = self.order.pop_first() else { return };
        let (used, waiting) = self.tenants.get_mut(&tenant).expect("it is in the order");
        let (took, again) = serve(waiting.pop_front().expect("it has a connection waiting"));
        self.virtual_time = *used;
        *used += took;
        waiting.extend(again);
        if waiting.is_empty() {
            self.tenants.remove(&tenant);
        } else {
            self.order.insert((*used, tenant));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MICROSECOND: Duration = Duration::from_micros(1);

    /// A connection is its tenant, and the microseconds that each of its turns takes. None ever runs
    /// out of work. Returns the microseconds that each tenant had, of about `total`.
    fn shares(turns: &mut Turns<usize, (usize, u32)>, total: u32) -> [u32; 2] {
        let mut used = [0; 2];
        while used[0] + used[1] < total {
            turns.serve_next(|(tenant, cost)| {
                used[tenant] += cost;
                (MICROSECOND * cost, Some((tenant, cost)))
            });
        }
        used
    }

    #[test]
    fn many_costly_connections_get_their_tenant_no_more_time_than_one_cheap_one() {
        let mut turns = Turns::default();
        (0..1_000).for_each(|_| turns.push(0, (0, 2_000)));
        turns.push(1, (1, 10));
        let [flooder, bystander] = shares(&mut turns, 1_000_000);
        assert!(flooder.abs_diff(bystander) <= 2_000, "{flooder} against {bystander}");
    }

    #[test]
    fn a_tenant_that_was_idle_goes_next_but_has_saved_up_no_time() {
        let mut turns = Turns::default();
        turns.push(0, (0, 100));
        shares(&mut turns, 1_000_000);
        turns.push(1, (1, 100));
        assert_eq!(shares(&mut turns, 100), [0, 100]);
        assert_eq!(shares(&mut turns, 10_000), [5_000, 5_000]);
    }

    #[test]
    fn one_tenants_connections_go_in_order_and_nothing_is_kept_of_it_afterwards() {
        let (mut turns, mut served) = (Turns::default(), Vec::new());
        "abc".chars().for_each(|connection| turns.push((), connection));
        while !turns.is_empty() {
            turns.serve_next(|connection| {
                served.push(connection);
                (MICROSECOND, (served == ['a']).then_some(connection))
            });
        }
        assert_eq!((String::from_iter(served), turns.tenants.len()), ("abca".to_owned(), 0));
    }
}
