//! What every region's stores of a stripe have saved, which limits how far its log is trimmed.
//!
//! Each store tells every replica. But only replicas' messages are relayed round broken links, so
//! replicas also pass on to those abroad what their own region's stores have just told them.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Cluster, FoldNumber, Instant, Peer, Region, Stripe};
use meridian_protocol::planted::Bug;

use super::stores;

const PASS_ON_EVERY: Duration = Duration::from_secs(1);
/// A store reports every second. An older report may be of a disk that it has since lost.
const FRESH: Duration = Duration::from_millis(1_500);

#[derive(Debug, Default)]
pub(super) struct StoreSaves {
    saved: BTreeMap<Peer, FoldNumber>,
    /// When each store last spoke for itself.
    heard: BTreeMap<Peer, Instant>,
    pass_on_at: Instant,
}

impl StoreSaves {
    pub(super) fn of(&self, store: Peer) -> FoldNumber {
        self.saved.get(&store).copied().unwrap_or_default()
    }

    /// The stores that are known to have saved less than this.
    pub(super) fn before(&self, fold: FoldNumber) -> impl Iterator<Item = Peer> {
        self.saved.iter().filter(move |(_, saved)| **saved < fold).map(|(store, _)| *store)
    }

    /// How far every shard of every store is saved in two regions (or in the only one). The log
    /// after that is a last safe copy, and is never trimmed.
    pub(super) fn stored_twice(&self, cluster: &Cluster, stripe: Stripe) -> FoldNumber {
        let regions = cluster.regions().len();
        // A move can be given up until it ends, and the old copy must then go on from the log.
        let may_go = |store| cluster.move_of(store).is_some_and(|it| it.successor == Some(store));
        let counts = |store: &Peer| !may_go(*store) && !cluster.is_in_reserve(*store);
        let mut shards = BTreeMap::new();
        for store in stores(cluster, stripe).filter(counts) {
            let Peer::Store { region, kind, shard, .. } = store else { continue };
            let best =
                shards.entry((kind, shard)).or_insert_with(|| vec![FoldNumber::ZERO; regions]);
            best[region.index()] = best[region.index()].max(self.of(store));
        }
        let second_best = |mut by_region: Vec<FoldNumber>| {
            by_region.sort_unstable();
            by_region[regions.saturating_sub(if Bug::TrimStoredOnce.is_planted() { 1 } else { 2 })]
        };
        shards.into_values().map(second_best).min().unwrap_or_default()
    }

    pub(super) fn retain(&mut self, exists: impl Fn(Peer) -> bool) {
        self.saved.retain(|store, _| exists(*store));
        self.heard.retain(|store, _| exists(*store));
    }

    pub(super) fn hear(&mut self, now: Instant, store: Peer, saved: FoldNumber) {
        self.saved.insert(store, saved);
        self.heard.insert(store, now);
    }

    /// A store's own word is newer, for as long as it arrives.
    pub(super) fn hear_of(&mut self, now: Instant, store: Peer, saved: FoldNumber) {
        if !self.is_heard(now, store) {
            self.saved.insert(store, saved);
        }
    }

    /// For the next heartbeat to replicas abroad. Most of the time it is empty.
    pub(super) fn news(&mut self, now: Instant, home: Region) -> Vec<(Peer, FoldNumber)> {
        if now < self.pass_on_at {
            return Vec::new();
        }
        self.pass_on_at = now + PASS_ON_EVERY;
        let all = self.saved.iter().map(|(store, saved)| (*store, *saved));
        all.filter(|(store, _)| store.region() == home && self.is_heard(now, *store)).collect()
    }

    fn is_heard(&self, now: Instant, store: Peer) -> bool {
        self.heard.get(&store).is_some_and(|at| now - *at < FRESH)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::{Change, ClusterFile};
    use meridian_model::{ClusterId, StoreKind};

    use super::*;

    #[test]
    fn the_log_is_kept_for_a_moving_copy_until_it_can_no_longer_be_given_back() {
        let mut cluster =
            Cluster::new(ClusterFile::compact(ClusterId(1), &["east"], 3, 1)).unwrap();
        let is_archive = |it: &Peer| matches!(it, Peer::Store { kind: StoreKind::Archive, .. });
        let role = cluster.peers().find(is_archive).unwrap();
        let to = (cluster.host(role).unwrap() + 1) % 3;
        cluster.apply(&Change::Queue { role, to, is_repair: false }).unwrap();
        let stored_twice = |cluster: &Cluster| {
            let mut saves = StoreSaves::default();
            for store in stores(cluster, Stripe(0)) {
                saves.hear(Instant::ZERO, store, FoldNumber(if store == role { 5 } else { 90 }));
            }
            saves.stored_twice(cluster, Stripe(0))
        };
        while let Some(it) = cluster.move_of(role) {
            assert_eq!(stored_twice(&cluster), FoldNumber(5), "{:?}", it.stage);
            cluster.apply(&Change::Advance(role)).unwrap();
        }
        assert_eq!(stored_twice(&cluster), FoldNumber(90));
    }
}
