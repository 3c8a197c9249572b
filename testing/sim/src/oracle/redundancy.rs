//! What must be on some disk before the cluster may go on, or trim its log.
//!
//! A breach of these does no harm until just the wrong machines fail, which a run will seldom
//! arrange. So they are checked at the moment when they are relied on.

use std::collections::{BTreeMap, BTreeSet};

use meridian_model::cluster::{RoleName, SetStage, ShardSet};
use meridian_model::{Cluster, FoldNumber, Index, Peer, StoreKind, Stripe, codec};
use meridian_protocol::disk::{DiskChange, TapeId};
use meridian_protocol::records::{self, VerdictBatch};

use super::Oracle;

/// The furthest that each role has ever come, whatever has become of its disk since.
#[derive(Debug, Default)]
pub(super) struct SavedPositions(BTreeMap<Peer, FoldNumber>);

impl SavedPositions {
    fn of(&self, peer: Peer) -> FoldNumber {
        self.0.get(&peer).copied().unwrap_or_default()
    }
}

impl Oracle {
    /// A store has saved its state through this fold, a hub its verdict batches, or a stripe
    /// replica its commit batches.
    pub(crate) fn saved(&mut self, peer: Peer, fold: FoldNumber) {
        let known = self.saved.0.entry(peer).or_default();
        *known = fold.max(*known);
    }

    /// A store's folder has been deleted on purpose, so nothing may count on it any more.
    pub(crate) fn discarded(&mut self, peer: Peer) {
        self.saved.0.retain(|holder, _| *holder != peer || peer.lane().is_some());
    }

    pub(crate) fn check_succession(&self, old: Peer, new: Peer) {
        assert!(
            self.saved.of(new) >= self.saved.of(old),
            "fewer copies: {new} has saved less than {old}"
        );
    }

    /// Every hub must find the same configuration under one number.
    pub(crate) fn configured(&mut self, cluster: &Cluster) {
        let (version, hash) = (cluster.version(), codec::hash(&cluster.encode()));
        let first = self.configurations.entry(version.number).or_insert(hash);
        assert_eq!(*first, hash, "one order: two configurations have the version {version}");
        if version > self.latest.version() {
            let before = std::mem::replace(&mut self.latest, cluster.clone());
            self.check_retirements(&before);
            self.note_index();
        }
    }

    /// The log may have been trimmed behind all that a set had saved when it stopped serving.
    fn check_retirements(&mut self, before: &Cluster) {
        for old in before.sets() {
            let first = RoleName::Store(old.kind, old.first);
            match (old.stage, self.latest.set_of(first).map(|set| set.stage)) {
                (SetStage::Serving, Some(SetStage::Retiring)) => {
                    let least = before.copies_in(old).map(|it| self.saved.of(it)).min();
                    self.saved_at_switch.insert(first, least.expect("a set has copies"));
                }
                (SetStage::Retiring, Some(SetStage::Gone)) => {
                    let had = self.saved_at_switch.remove(&first).unwrap_or_default();
                    let has_it = |role| {
                        let copies = self.saved.0.keys().filter(|it| RoleName::from(**it) == role);
                        let holders = copies.filter(|it| self.saved.of(**it) >= had);
                        BTreeSet::from_iter(holders.map(|it| it.region())).len()
                            >= self.latest.regions().len().min(2)
                    };
                    let mut later = self.saved.0.keys().filter_map(|it| self.latest.set_of(*it));
                    assert!(
                        later.any(|it| it.kind == old.kind
                            && it.first > old.first
                            && it.roles().all(has_it)),
                        "fewer copies: the set of {first} goes before another has saved fold {had}"
                    );
                }
                _ => {}
            }
        }
    }

    pub(super) fn note_saved(&mut self, holder: Peer, change: &DiskChange) {
        if let DiskChange::Append { tape, first, records } = change
            && matches!(tape, TapeId::VerdictBatches | TapeId::CommitBatches)
        {
            self.saved(holder, (*first + records.len() as u64).previous().into());
        }
    }

    /// `holder` is about to write these.
    pub(crate) fn check_redundancy(&self, holder: Peer, changes: &[DiskChange]) {
        if self.is_off {
            return;
        }
        for change in changes {
            match (holder, change) {
                (_, DiskChange::Append { tape: TapeId::VerdictBatches, records, .. }) => {
                    let last =
                        records.last().map(|record| records::read::<VerdictBatch>(&record.data));
                    self.check_in_reach(holder, last.unwrap_or_default().horizon.fold);
                }
                (_, DiskChange::Trim { tape: TapeId::VerdictBatches, through }) => {
                    self.check_passed_on(holder, *through);
                }
                (
                    Peer::Stripe { stripe, .. },
                    DiskChange::Trim { tape: TapeId::CommitBatches, through },
                ) => {
                    self.check_stored_twice(holder, stripe, *through);
                }
                _ => {}
            }
        }
    }

    /// Screens forget what lies two windows back. Were every certifier to come back from a power
    /// loss further back than that, none could ever certify again.
    fn check_in_reach(&self, certifier: Peer, horizon: FoldNumber) {
        let mut hubs = self.cluster().peers().filter(|peer| matches!(peer, Peer::Hub { .. }));
        assert!(
            hubs.any(|hub| self.saved.of(hub) >= horizon),
            "{certifier} is a whole window ahead: no certifier has synced the verdict batch of fold {horizon}"
        );
    }

    /// A verdict batch cannot be made again once the screens have moved on, nor a commit batch without it.
    fn check_passed_on(&self, hub: Peer, through: Index) {
        let has_it = |peer| self.saved.of(peer) >= through.into();
        for stripe in self.cluster().stripes() {
            let is_replica =
                |peer: &Peer| matches!(peer, Peer::Stripe { stripe: of, .. } if *of == stripe);
            assert!(
                self.cluster().peers().filter(is_replica).any(has_it),
                "{hub} trims its verdict batches through {through}, before stripe {stripe} has its commit batches"
            );
        }
    }

    /// The log is all that a store can be refilled from, until another region has a copy too.
    fn check_stored_twice(&self, replica: Peer, stripe: Stripe, through: Index) {
        let mut regions = BTreeMap::<_, BTreeSet<_>>::new();
        for store in self.latest.peers().chain(self.saved.0.keys().copied()) {
            let has_it = self.saved.of(store) >= through.into();
            regions
                .entry(RoleName::from(store))
                .or_default()
                .extend(has_it.then(|| store.region()));
        }
        let is_safe = |set: &ShardSet| {
            let inside =
                set.shards().filter(|it| self.latest.shard_stripe(set.kind, *it) == stripe);
            let mut holders = inside.map(|it| regions.get(&RoleName::Store(set.kind, it)));
            let needed = self.latest.regions().len().min(2);
            matches!(set.stage, SetStage::Serving | SetStage::Retiring)
                && holders.all(|it| it.map_or(0, BTreeSet::len) >= needed)
        };
        for kind in StoreKind::ALL {
            let mut sets = regions.keys().filter_map(|role| self.latest.set_of(*role));
            assert!(
                sets.any(|set| set.kind == kind && is_safe(set)),
                "{replica} trims a last safe copy of {kind}: fold {through} is only in {regions:?}"
            );
        }
    }
}
