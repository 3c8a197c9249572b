//! Shard sets: the shards that together hold one kind of store's data.
//!
//! A store is never altered. To change its count of shards, or what an index holds, a new set is built
//! from the archive beside the one that serves, and then takes its place.
//!
//! **A shard's number is never reused,** so it means the same buckets in every configuration.

use std::collections::BTreeSet;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::{Attributes, Cluster, ClusterFile, Peer, RoleName, StoreKind};
use crate::{Bucket, Buckets, Position, Region, Shard, Stripe};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardSet {
    pub kind: StoreKind,
    /// Its shards are numbered from here.
    pub first: Shard,
    pub count: u16,
    pub stage: SetStage,
    /// The regions whose stewards have found this stage to be over. It ends when all have.
    pub passed: BTreeSet<Region>,
    /// An index's are the cluster's, while it serves. No other kind has any.
    pub attributes: Attributes,
    /// It has never held a value that was written before an erasure at or before this position.
    #[serde(default, skip_serializing_if = "Position::is_zero")]
    pub purged_through: Position,
}

/// A set goes from `Building` to `Serving`, `Retiring` and `Gone`; or is abandoned while it builds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SetStage {
    Serving,
    /// It fills itself and follows the log. Nothing relies on it, or waits for it.
    Building,
    /// It still follows the log, for the gateways that have yet to switch, and for later pages.
    Retiring,
    /// It has no copies, though their folders may be left.
    Gone,
}

impl fmt::Display for SetStage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Serving => "serving",
            Self::Building => "building",
            Self::Retiring => "retiring",
            Self::Gone => "gone",
        })
    }
}

impl ShardSet {
    pub(super) fn founding(file: &ClusterFile, kind: StoreKind) -> Self {
        let attributes =
            if kind == StoreKind::Index { file.attributes.clone() } else { Attributes::default() };
        Self {
            kind,
            first: Shard(0),
            count: file.shards.of(kind),
            stage: SetStage::Serving,
            passed: BTreeSet::new(),
            attributes,
            purged_through: Position::ZERO,
        }
    }

    pub fn is_founding(&self) -> bool {
        self.first == Shard(0)
    }

    pub fn shards(&self) -> impl ExactSizeIterator<Item = Shard> + Clone + use<> {
        (self.first.0..self.first.0 + self.count).map(Shard)
    }

    pub fn roles(&self) -> impl ExactSizeIterator<Item = RoleName> + Clone + use<> {
        let kind = self.kind;
        self.shards().map(move |shard| RoleName::Store(kind, shard))
    }

    /// A shard's place in this set, from 0.
    pub fn nth(&self, shard: Shard) -> Option<u16> {
        shard.0.checked_sub(self.first.0).filter(|nth| *nth < self.count)
    }

    pub fn has(&self, role: impl Into<RoleName>) -> bool {
        matches!(role.into(), RoleName::Store(kind, it) if kind == self.kind && self.nth(it).is_some())
    }

    pub fn shard_of(&self, key: &str) -> Shard {
        Shard(self.first.0 + Bucket::of(key).part(self.count))
    }

    pub fn buckets(&self, shard: Shard) -> Buckets {
        Buckets::part(self.nth(shard).expect("the shard is of this set"), self.count)
    }

    pub(super) fn order(&self) -> (SetStage, StoreKind, Shard) {
        (self.stage, self.kind, self.first)
    }
}

impl Cluster {
    /// Those that are not gone. The four that serve come first.
    pub fn sets(&self) -> impl Iterator<Item = &ShardSet> + Clone {
        self.config.sets.iter().take_while(|set| set.stage != SetStage::Gone)
    }

    /// Those that are building or retiring.
    pub fn changing_sets(&self) -> impl Iterator<Item = &ShardSet> + Clone {
        self.sets().skip(StoreKind::ALL.len())
    }

    pub fn serving(&self, kind: StoreKind) -> &ShardSet {
        &self.config.sets[kind as usize]
    }

    pub fn building(&self, kind: StoreKind) -> Option<&ShardSet> {
        self.changing_sets().find(|set| (set.kind, set.stage) == (kind, SetStage::Building))
    }

    pub fn retiring(&self, kind: StoreKind) -> impl Iterator<Item = &ShardSet> {
        self.changing_sets().filter(move |set| (set.kind, set.stage) == (kind, SetStage::Retiring))
    }

    /// The set that will serve, once any that is building has taken over.
    pub fn eventual_set(&self, kind: StoreKind) -> &ShardSet {
        self.building(kind).unwrap_or(self.serving(kind))
    }

    /// It may be gone. `None` for a role that is no store, or that only a later configuration has.
    pub fn set_of(&self, role: impl Into<RoleName>) -> Option<&ShardSet> {
        let role = role.into();
        self.config.sets.iter().find(|set| set.has(role))
    }

    /// In every region.
    pub fn copies_in(&self, set: &ShardSet) -> impl Iterator<Item = Peer> + Clone {
        self.peers().filter(|peer| set.has(*peer))
    }

    /// Whether it is a store whose set does not serve, so that nothing is amiss while it is not ready.
    pub fn is_in_reserve(&self, role: impl Into<RoleName>) -> bool {
        self.set_of(role).is_some_and(|set| set.stage != SetStage::Serving)
    }

    /// Whether it is a shard that was given up while it was being built. Once a later set serves, that
    /// can no longer be told.
    pub fn is_abandoned(&self, role: RoleName) -> bool {
        self.set_of(role).is_some_and(|set| {
            set.stage == SetStage::Gone && set.first > self.serving(set.kind).first
        })
    }

    pub fn is_being_built(&self, role: Peer) -> bool {
        self.changing_sets().any(|set| set.stage == SetStage::Building && set.has(role))
    }

    /// That of a store's set. It is 0 for any other role.
    pub fn purge_of(&self, role: impl Into<RoleName>) -> Position {
        self.set_of(role).map_or(Position::ZERO, |set| set.purged_through)
    }

    /// How far every set that has copies is purged.
    pub fn sets_purged_through(&self) -> Position {
        self.sets().map(|set| set.purged_through).min().expect("four sets serve")
    }

    /// Whether a purge has begun that cannot end while this set has copies.
    pub fn awaits_purge(&self, set: &ShardSet) -> bool {
        self.sets().any(|other| other.purged_through > set.purged_through)
    }

    /// Only the lists of `transactional` attributes are the same in every configuration.
    pub fn attributes(&self) -> &Attributes {
        &self.serving(StoreKind::Index).attributes
    }

    /// Those that serve.
    pub fn shards(&self, kind: StoreKind) -> impl ExactSizeIterator<Item = Shard> + Clone + use<> {
        self.serving(kind).shards()
    }

    pub fn shard_of(&self, kind: StoreKind, key: &str) -> Shard {
        self.serving(kind).shard_of(key)
    }

    /// A shard that the cluster has never had has none.
    pub fn shard_buckets(&self, kind: StoreKind, shard: Shard) -> Buckets {
        let set = self.set_of(RoleName::Store(kind, shard));
        let none = Buckets { start: Bucket::COUNT, end: Bucket::COUNT };
        set.map_or(none, |set| set.buckets(shard))
    }

    /// The one stripe that a shard lies inside.
    pub fn shard_stripe(&self, kind: StoreKind, shard: Shard) -> Stripe {
        self.stripe_of_bucket(Bucket(self.shard_buckets(kind, shard).start))
    }

    /// The archive that a store may be rebuilt from. An archive has one only until the set
    /// that it replaces has gone.
    pub fn replay_source(&self, store: Peer) -> Option<&ShardSet> {
        let own = self.set_of(store)?;
        let older = self.sets().filter(|set| set.kind == own.kind && set.first < own.first);
        let (replaced, archive) = (older.max_by_key(|set| set.first), StoreKind::Archive);
        match own.kind {
            StoreKind::Kv | StoreKind::Index | StoreKind::Stream => Some(self.serving(archive)),
            StoreKind::Archive => replaced,
        }
    }

    /// Whether they are in order, one of each kind serves, and each kind's numbers run on from 0.
    pub(super) fn has_sound_sets(&self) -> bool {
        let (sets, file) = (&self.config.sets, self.file());
        let is_sound = |kind: StoreKind| {
            let mut own = Vec::from_iter(sets.iter().filter(|set| set.kind == kind));
            own.sort_by_key(|set| set.first);
            let follow = |next: u16, set: &&ShardSet| {
                next.checked_add(set.count).filter(|_| set.first.0 == next && file.fits(set.count))
            };
            own.iter().try_fold(0, follow).is_some()
                && own.iter().filter(|set| set.stage == SetStage::Serving).count() == 1
        };
        sets.is_sorted_by_key(ShardSet::order)
            && StoreKind::ALL.into_iter().all(is_sound)
            && self.attributes().transactional == file.attributes.transactional
    }
}
