//! The rules by which a new [`ShardSet`] is built, takes over, and lets the old one go.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::ChangeError;
use crate::cluster::{MOST_COPIES, Membership, RoleName, SetStage, ShardSet};
use crate::{Attributes, Bucket, Cluster, Position, Region, Shard, StoreKind, limits};

/// An old index follows the log for some minutes more, at the cost of one that serves. Only a small
/// cluster can build this many in that time.
const MOST_RETIRING_INDEXES: usize = 8;

/// A set that is to be built.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SetPlan {
    pub kind: StoreKind,
    /// See [`ShardSet::attributes`].
    pub attributes: Attributes,
    /// For each shard, the nodes of its copies in every region.
    pub hosts: Vec<BTreeSet<usize>>,
}

impl Cluster {
    /// Whether no set of this kind can be built until an old one has retired, as it will by itself.
    pub fn awaits_retirement(&self, kind: StoreKind) -> bool {
        let most = if kind == StoreKind::Index { MOST_RETIRING_INDEXES } else { 1 };
        self.retiring(kind).count() >= most
    }

    /// Checks all but where a new set's copies go, and [when](Self::awaits_retirement).
    pub fn may_build(
        &self,
        kind: StoreKind,
        count: usize,
        attributes: &Attributes,
    ) -> Result<(), ChangeError> {
        let (file, stripes) = (self.file(), self.file().stripes);
        allow!(
            self.building(kind).is_none(),
            "other {kind} shards are being built; wait for them, or run `meridian reshard --abandon`"
        );
        allow!(
            u16::try_from(count).is_ok_and(|count| file.fits(count)),
            "the count of {kind} shards must be a multiple of the cluster's stripes, {stripes}, up to {}",
            Bucket::COUNT
        );
        allow!(
            self.next_shard(kind).0.checked_add(count as u16).is_some(),
            "the cluster has used up its numbers for {kind} shards"
        );
        allow!(
            kind != StoreKind::Kv
                || count == usize::from(self.serving(kind).count)
                || self.peers().all(|peer| self.postgres(peer).is_none()),
            "the kv shards cannot change, since they have copies in PostgreSQL"
        );
        allow!(
            attributes.transactional == self.serving(kind).attributes.transactional
                && (kind == StoreKind::Index || *attributes == Attributes::default()),
            "only the attributes that are searchable can change"
        );
        let (known, wanted) = (self.attributes().searchable(), attributes.searchable());
        for name in wanted.difference(&known) {
            let most = limits::NAME_BYTES;
            allow!((1..=most).contains(&name.len()), "an attribute's name has 1 to {most} bytes");
            let most = limits::ATTRIBUTES;
            allow!(wanted.len() <= most, "at most {most} attributes can be searchable");
        }
        Ok(())
    }

    pub(super) fn build(
        &mut self,
        plan: &SetPlan,
        purged_through: Position,
    ) -> Result<(), ChangeError> {
        let SetPlan { kind, ref attributes, ref hosts } = *plan;
        self.may_build(kind, hosts.len(), attributes)?;
        allow!(!self.awaits_retirement(kind), "the last {kind} shards have yet to retire");
        for nodes in hosts {
            for &node in nodes {
                let name = &self.present(node)?.name;
                allow!(self.membership(node) == Membership::Member, "{name} is leaving");
                allow!(
                    kind != StoreKind::Kv || self.nodes()[node].postgres.is_none(),
                    "{name} keeps its key-value copies in PostgreSQL"
                );
            }
            let copies = |region| nodes.iter().filter(|it| self.region_of(**it) == region).count();
            allow!(
                self.regions().all(|it| (1..=MOST_COPIES.into()).contains(&copies(it))),
                "a shard has from 1 to {} copies in each region",
                MOST_COPIES
            );
        }
        let set = ShardSet {
            kind,
            first: self.next_shard(kind),
            count: hosts.len() as u16,
            stage: SetStage::Building,
            passed: BTreeSet::new(),
            attributes: attributes.clone(),
            purged_through,
        };
        for (role, nodes) in set.roles().zip(hosts) {
            for &node in nodes {
                let copy = self.next_holder(role.nth(self.region_of(node), 0))?;
                self.set_host(copy, Some(node));
            }
        }
        self.config.sets.push(set);
        self.config.sets.sort_by_key(ShardSet::order);
        Ok(())
    }

    pub(super) fn pass(&mut self, first: RoleName, region: Region) -> Result<(), ChangeError> {
        let (at, regions) = (self.index_of_changing(first)?, self.regions().len());
        allow!(region.index() < regions, "the cluster has no region {region}");
        let set = &mut self.config.sets[at];
        set.passed.insert(region);
        match (set.stage, set.kind) {
            _ if set.passed.len() < regions => {}
            (SetStage::Building, kind) => {
                self.pass_on_sql_copies(at);
                self.set_stages(&[(at, SetStage::Serving), (kind as usize, SetStage::Retiring)]);
            }
            _ => self.drop_set(at),
        }
        Ok(())
    }

    pub(super) fn withdraw_pass(
        &mut self,
        first: RoleName,
        region: Region,
    ) -> Result<(), ChangeError> {
        let at = self.index_of_changing(first)?;
        self.config.sets[at].passed.remove(&region);
        Ok(())
    }

    pub(super) fn abandon_set(&mut self, kind: StoreKind) -> Result<(), ChangeError> {
        let none = || ChangeError::Refused(format!("no {kind} shards are being built"));
        let first = RoleName::Store(kind, self.building(kind).ok_or_else(none)?.first);
        self.index_of_changing(first).map(|at| self.drop_set(at))
    }

    fn index_of_changing(&self, role: RoleName) -> Result<usize, ChangeError> {
        let found = self.sets().position(|set| set.has(role) && set.stage != SetStage::Serving);
        found.ok_or_else(|| ChangeError::Refused(format!("{role} is not building or retiring")))
    }

    fn next_shard(&self, kind: StoreKind) -> Shard {
        Shard(self.config.sets.iter().filter(|set| set.kind == kind).map(|set| set.count).sum())
    }

    fn drop_set(&mut self, at: usize) {
        let set = self.config.sets[at].clone();
        self.config.moves.retain(|it| !set.has(it.role));
        self.config.holders.iter_mut().for_each(|it| it.retain(|role, _| !set.has(*role)));
        for copy in Vec::from_iter(self.copies_in(&set)) {
            self.set_host(copy, None);
        }
        self.set_stages(&[(at, SetStage::Gone)]);
    }

    fn set_stages(&mut self, stages: &[(usize, SetStage)]) {
        for &(at, stage) in stages {
            (self.config.sets[at].stage, self.config.sets[at].passed) = (stage, BTreeSet::new());
        }
        self.config.sets.sort_by_key(ShardSet::order);
    }
}
