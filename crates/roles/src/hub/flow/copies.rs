//! The usage of the stripes and of the stores, from that of their copies in every open region.
//!
//! Among many machines some are always slow, in every region. So the copies of one shard are compared
//! first, and the shards only after that. A shard holds writers back only if the load is too much for
//! it wherever it runs.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_flow::{ROUND, StandingQueue, Usage};
use meridian_model::{Peer, Shard, StoreKind};

use super::median;

/// The best copy of each of a store's shards, among one region's `copies`.
pub(super) fn shards_of(
    store: StoreKind,
    copies: impl Iterator<Item = (Peer, Usage)>,
) -> BTreeMap<Shard, Usage> {
    let mut shards = BTreeMap::new();
    for (copy, usage) in copies {
        if let Peer::Store { kind, shard, .. } = copy
            && kind == store
        {
            let best = shards.entry(shard).or_insert(usage);
            *best = std::cmp::min_by_key(*best, usage, |it| strain(*it));
        }
    }
    shards
}

/// With all that the shards have done, since a load that grows is spread as it is now.
pub(super) fn slowest_of(shards: impl Iterator<Item = Usage>) -> Option<Usage> {
    shards.reduce(|all, shard| Usage {
        done: all.done.saturating_add(shard.done),
        busy: all.busy.max(shard.busy),
        queue: all.queue.max(shard.queue),
    })
}

/// For each shard of one store, the hub whose copy is counted, and the queue that has stood at it. The
/// hub changes only for one that is twice as good: stores work in lumps, and a fresh choice in each
/// round would always find a copy between two.
///
/// Copies are chosen by their queues as they are now. By its standing queue, one that has just come back
/// from a pause would look the best of all, and its catching up would then be taken for overload.
#[derive(Default)]
pub(super) struct BestCopies(BTreeMap<Shard, (Peer, StandingQueue)>);

impl BestCopies {
    /// Call it every round, with each shard's usage as each hub has reported it.
    pub(super) fn slowest_shard(&mut self, reports: Vec<(Shard, Peer, Usage)>) -> Option<Usage> {
        let (before, mut best) = (std::mem::take(&mut self.0), BTreeMap::new());
        for (shard, hub, usage) in reports {
            let favour = if before.get(&shard).is_some_and(|it| it.0 == hub) { 2 } else { 1 };
            let candidate = (strain(usage) / favour, hub, usage);
            let leading = best.entry(shard).or_insert(candidate);
            *leading = std::cmp::min_by_key(*leading, candidate, |(strain, ..)| *strain);
        }
        slowest_of(best.into_iter().map(|(shard, (_, hub, usage))| {
            let mut standing = before.get(&shard).map(|it| it.1).unwrap_or_default();
            let queue = standing.renew(usage.queue);
            self.0.insert(shard, (hub, standing));
            Usage { queue, ..usage }
        }))
    }
}

/// Orders copies by their queues, and those that have none by how busy they are.
fn strain(usage: Usage) -> Duration {
    usage.queue.saturating_add(ROUND * u32::from(usage.busy.clamp(100, 1_000)) / 1_000)
}

/// The queue of the slowest stripe. A stripe's is that of its median replica in its median region, since
/// the log waits for a quorum of each.
pub(super) fn slowest_stripe(copies: impl Iterator<Item = (Peer, Usage)>) -> Duration {
    let mut stripes = BTreeMap::<_, BTreeMap<_, Vec<_>>>::new();
    for (replica, usage) in copies {
        if let Peer::Stripe { region, stripe, .. } = replica {
            stripes.entry(stripe).or_default().entry(region).or_default().push(usage);
        }
    }
    let of_region = |replicas: Vec<Usage>| median(replicas.into_iter());
    let each =
        stripes.into_values().filter_map(|it| median(it.into_values().filter_map(of_region)));
    each.map(|it| it.queue).max().unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use meridian_model::{Lane, Region, Stripe};

    use super::*;

    const LONG: Duration = Duration::from_secs(1);

    /// Three shards and three stripes in each of three regions. A role has a long queue if it `is_slow`,
    /// by its region, its shard or stripe, and its lane. Gives the queues of the stores and the stripes.
    fn queues(is_slow: fn(u8, u16, u8) -> bool) -> [Duration; 2] {
        let (mut replicas, mut stores) = (Vec::new(), Vec::new());
        for (at, nth, lane) in (0..27).map(|it| (it / 9, u16::from(it / 3 % 3), it % 3)) {
            let queue = if is_slow(at, nth, lane) { LONG } else { Duration::ZERO };
            let (region, lane, usage) = (Region(at), Lane(lane), Usage::new(1.0, 0.0, queue));
            replicas.push((Peer::Stripe { region, stripe: Stripe(nth), lane }, usage));
            stores.extend((lane == Lane(0)).then_some((
                Shard(nth),
                Peer::Hub { region, lane },
                usage,
            )));
        }
        let mut best = BestCopies::default();
        let [.., kv] = [(); 3].map(|()| best.slowest_shard(stores.clone()).unwrap());
        assert_eq!(kv.done, 3, "each shard's work is counted once");
        [kv.queue, slowest_stripe(replicas.into_iter())]
    }

    #[test]
    fn slow_machines_in_every_region_hold_no_writer_back() {
        assert_eq!(queues(|region, nth, _| u16::from(region) == nth), [Duration::ZERO; 2]);
        assert_eq!(queues(|_, nth, lane| u16::from(lane) == nth)[1], Duration::ZERO);
    }

    #[test]
    fn one_shard_that_is_slow_everywhere_holds_writers_back() {
        assert_eq!(queues(|_, nth, _| nth == 1), [LONG; 2]);
    }
}
