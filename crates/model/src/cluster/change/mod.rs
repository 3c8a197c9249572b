//! The changes that can be made to a configuration, and the rules that each must keep.
//!
//! These rules go by the configuration alone. When a stage is over depends on what the roles hold,
//! which is for the steward to judge.

macro_rules! allow {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(ChangeError::Refused(format!($($message)+)));
        }
    };
}

mod postgres;
mod purge;
mod sets;
#[cfg(test)]
mod tests;

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};
pub use sets::SetPlan;

use super::{Cluster, Membership, Move, NodeConfig, Peer, RoleName, Stage, StoreKind, Version};
use crate::{Edition, Editions, Position, Region, Rules, Shard, Timeline};

/// A name goes into certificates, hellos and the paths of archives.
const MAX_NAME_BYTES: usize = 253;

/// A compare-and-swap: all of its changes are made to one version, or none is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    pub expects: Version,
    pub changes: Vec<Change>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    /// Adds a node. It may list a gateway, but no role that has data.
    Admit(Box<NodeConfig>),
    /// Makes a node [`Membership::Leaving`].
    Dismiss(usize),
    /// Makes a leaving node a member again, and drops the moves from it that have not begun.
    Keep(usize),
    /// Removes a leaving node that has nothing left but a gateway.
    Remove(usize),
    Queue {
        role: Peer,
        to: usize,
        is_repair: bool,
    },
    /// Takes a role's move to its next stage, or ends it.
    Advance(Peer),
    /// Ends a role's move, and gives the role back to its old host, which still has its folder.
    Abandon(Peer),
    SetRetention(Option<Duration>),
    /// The first of the two changes that finish an upgrade. See [`crate::Editions`].
    RequireEdition(Edition),
    WriteEdition(Edition),
    /// Adds a set of shards, which takes the place of the one that serves once it is built.
    Build(Box<SetPlan>),
    /// The same, for a set that leaves out what was erased through this position.
    BuildPurged(Box<SetPlan>, Position),
    /// Records that no node has a value that was erased through this position.
    EndPurge(Position),
    /// Says that the stage of this shard's set is over in one region.
    Pass(RoleName, Region),
    /// Says that a region no longer has all of this shard's set, which is being built.
    WithdrawPass(RoleName, Region),
    /// Drops the set that is being built.
    AbandonSet(StoreKind),
    /// Gives a node that has a database an empty copy of a key-value shard.
    AddSqlCopy(Shard, usize),
    /// Stops a copy in PostgreSQL for good, and leaves its rows.
    DropSqlCopy(Peer),
    /// Gives a gateway to a member that has none.
    AddGateway(usize),
}

impl Change {
    /// Whether it is safe only at the right moment, which takes the roles' reports to judge.
    pub fn is_for_stewards(&self) -> bool {
        matches!(
            self,
            Self::Advance(_)
                | Self::Abandon(_)
                | Self::Remove(_)
                | Self::Pass(..)
                | Self::WithdrawPass(..)
                | Self::DropSqlCopy(_)
        )
    }
}

/// Why a change cannot be made.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ChangeError {
    #[error("the configuration has changed: it is now version {0}")]
    Overtaken(Version),
    #[error("{0}")]
    Refused(String),
}

impl Cluster {
    /// The next version, for a fold of this timeline.
    pub fn amend(&self, amendment: &Amendment, timeline: Timeline) -> Result<Self, ChangeError> {
        let (last, mut next) = (self.version(), self.clone());
        if amendment.expects != last {
            return Err(ChangeError::Overtaken(last));
        }
        amendment.changes.iter().try_for_each(|change| next.apply(change))?;
        let written = next.editions().written;
        allow!(
            written <= self.editions().required,
            "edition {written} must be required by an earlier amendment"
        );
        let is_next_reserved = self.moves().iter().any(Move::has_stopped_a_replica);
        next.config.version = Version {
            timeline: timeline.max(last.timeline),
            number: last.number.saturating_add(1 + u64::from(is_next_reserved)),
        };
        // Every hub makes these checks of the fold that commits it, and stops if one fails.
        Self::configured(next.config.clone()).map_err(|broken| ChangeError::Refused(broken.0))?;
        Ok(next)
    }

    /// This configuration with every draining replica running again, and its move queued; or `None`
    /// if none drains. It needs no fold, since the log may be waiting for one of those replicas.
    ///
    /// Whoever derives it gets the same, and [`Cluster::amend`] skips its number. So no two
    /// configurations share a version, and whatever the log commits next outranks it.
    pub fn without_drains(&self) -> Option<Self> {
        let mut next =
            self.moves().iter().any(Move::has_stopped_a_replica).then(|| self.clone())?;
        let drains = next.config.moves.iter_mut().filter(|it| it.has_stopped_a_replica());
        drains.for_each(|it| it.stage = Stage::Queued);
        next.config.version.number = self.version().number.saturating_add(1);
        Some(next)
    }

    /// Makes one change, and leaves the version alone. A refused change has no effect.
    pub fn apply(&mut self, change: &Change) -> Result<(), ChangeError> {
        match *change {
            Change::Admit(ref node) => self.admit(node),
            Change::Dismiss(node) => {
                self.present(node)?;
                self.config.departures.insert(node, Membership::Leaving);
                Ok(())
            }
            Change::Keep(node) => {
                self.present(node)?;
                self.config.departures.remove(&node);
                self.config.moves.retain(|it| it.from != node || it.has_begun());
                Ok(())
            }
            Change::SetRetention(age) => {
                allow!(age != Some(Duration::ZERO), "a retention cannot be 0");
                self.config.retention = age;
                Ok(())
            }
            Change::RequireEdition(edition) => {
                let Editions { required, written } = self.editions();
                allow!(edition > written, "edition {edition} does not follow {written}");
                allow!([written, edition].contains(&required), "edition {required} is next");
                self.config.next_edition = Some(edition);
                Ok(())
            }
            Change::WriteEdition(edition) => {
                allow!(self.config.next_edition == Some(edition), "edition {edition} is not next");
                self.config.skipped_third_edition = self.unstated_rules() < Rules::THIRD;
                (self.config.file.edition, self.config.next_edition) = (edition, None);
                Ok(())
            }
            Change::Build(ref plan) => self.build(plan, self.serving(plan.kind).purged_through),
            Change::BuildPurged(ref plan, through) => {
                self.may_purge(plan.kind, through).and_then(|()| self.build(plan, through))
            }
            Change::EndPurge(through) => self.end_purge(through),
            Change::Pass(shard, region) => self.pass(shard, region),
            Change::WithdrawPass(shard, region) => self.withdraw_pass(shard, region),
            Change::AbandonSet(kind) => self.abandon_set(kind),
            Change::AddSqlCopy(shard, node) => self.add_sql_copy(shard, node),
            Change::DropSqlCopy(copy) => self.drop_sql_copy(copy),
            Change::AddGateway(node) => self.add_gateway(node),
            Change::Remove(node) => self.remove(node),
            Change::Queue { role, to, is_repair } => {
                let from = self.may_move(role, to)?;
                let (successor, stage) = (None, Stage::Queued);
                self.config.moves.push(Move { role, from, to, successor, is_repair, stage });
                Ok(())
            }
            Change::Advance(role) => self.advance(self.index_of_move(role)?),
            Change::Abandon(role) => {
                let Move { from, successor, .. } =
                    self.config.moves.remove(self.index_of_move(role)?);
                successor.into_iter().for_each(|successor| self.set_host(successor, None));
                self.set_host(role, Some(from));
                Ok(())
            }
        }
    }

    /// Checks that a role's move to this node may be queued. Returns its present host.
    pub fn may_move(&self, role: Peer, to: usize) -> Result<usize, ChangeError> {
        let (target, what) = (self.present(to)?, RoleName::from(role));
        let name = &target.name;
        let absent = || ChangeError::Refused(format!("the cluster has no {role}"));
        let from = self.host(role).ok_or_else(absent)?;
        allow!(self.membership(to) == Membership::Member, "{name} is leaving");
        allow!(self.region_of(to) == role.region(), "{name} is in another region");
        allow!(self.move_of(role).is_none(), "that {what} is already moving");
        allow!(
            role.lane().is_none() || self.lanes().len() > 1,
            "{what} has only one replica in its region, so nothing could refill it"
        );
        let is_alike = |it: Peer| (it.region(), RoleName::from(it)) == (role.region(), what);
        let mut alike = self.moves().iter().filter(|it| is_alike(it.role));
        let has_folder = alike.any(|it| it.from == to || it.to == to);
        allow!(!has_folder && !target.roles.contains(&what), "{name} already has a {what}");
        let is_kv = matches!(role, Peer::Store { kind: StoreKind::Kv, .. });
        allow!(
            !is_kv || target.postgres.is_some() == self.postgres(role).is_some(),
            "only one of {name} and {} keeps its key-value copies in PostgreSQL",
            self.nodes()[from].name
        );
        if self.postgres(role).is_some() {
            self.may_keep_in_postgres((what, Some(role)), to)?;
        }
        self.may_number_successor(role, to)?;
        if role.lane().is_some() {
            let others = self.lanes().map(|lane| role.in_lane(lane)).filter(|it| *it != role);
            let zone = |node: usize| self.nodes()[node].zone.as_ref();
            let others = others.filter_map(|other| zone(self.eventual_host(other)?));
            let taken = BTreeSet::from_iter(others);
            let is_apart = |node| zone(node).is_some_and(|zone| !taken.contains(zone));
            allow!(
                is_apart(to) || !is_apart(from),
                "{name} is not in a zone apart from the other replicas of {what}"
            );
        }
        Ok(from)
    }

    /// Checks that a number is left for the role's new holder, if its move to this node needs one.
    pub fn may_number_successor(&self, role: Peer, to: usize) -> Result<(), ChangeError> {
        if role.lane().is_none() && !self.shares_schema(role, to) {
            self.next_number(role)?;
        }
        Ok(())
    }

    fn present(&self, node: usize) -> Result<&NodeConfig, ChangeError> {
        allow!(node < self.nodes().len(), "the cluster has no node {node}");
        let config = &self.nodes()[node];
        allow!(self.membership(node) != Membership::Removed, "{} has been removed", config.name);
        Ok(config)
    }

    fn index_of_move(&self, role: Peer) -> Result<usize, ChangeError> {
        let found = self.moves().iter().position(|it| it.role == role);
        found.ok_or_else(|| ChangeError::Refused(format!("{role} is not moving")))
    }

    fn admit(&mut self, node: &NodeConfig) -> Result<(), ChangeError> {
        let name = &node.name;
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
        allow!(
            name.starts_with(char::is_alphanumeric)
                && name.len() <= MAX_NAME_BYTES
                && name.chars().all(is_plain),
            "name a node in letters, digits, dots and dashes"
        );
        allow!(self.node_named(name).is_none(), "the name {name} has been used; choose another");
        allow!(
            !node.has_password(),
            "the configuration is no secret: give {name} its database's password in PGPASSWORD"
        );
        for other in self.present_nodes().map(|other| &self.nodes()[other]) {
            allow!(
                !other.peer.ends_with(":0"),
                "{} has no fixed port for other nodes, as after a bare `meridian start`; to grow, \
                 restore a backup into a cluster from `meridian init`",
                other.name
            );
            for address in [&other.api, &other.peer] {
                let is_free = ![&node.api, &node.peer].contains(&address);
                allow!(is_free, "{} already has the address {address}", other.name);
            }
        }
        for region in std::iter::once(&node.region).chain(node.via.keys()) {
            let known = self.file().regions.join(", ");
            allow!(
                self.region_named(region).is_some(),
                "there is no region {region}, only {known}"
            );
        }
        let region = self.region_named(&node.region).expect("checked above");
        let gateway = match node.roles[..] {
            [] => None,
            [RoleName::Gateway] => Some(self.next_holder(RoleName::Gateway.nth(region, 0))?),
            _ => return Err(ChangeError::Refused("a new node gets its roles by moves".into())),
        };
        self.config.file.nodes.push(NodeConfig { roles: Vec::new(), ..node.clone() });
        gateway.into_iter().for_each(|it| self.set_host(it, Some(self.nodes().len() - 1)));
        Ok(())
    }

    fn add_gateway(&mut self, node: usize) -> Result<(), ChangeError> {
        let NodeConfig { name, roles, .. } = self.present(node)?;
        allow!(self.membership(node) == Membership::Member, "{name} is leaving");
        let is_gateway = |it: &&Move| matches!(it.role, Peer::Gateway { .. });
        let is_moving =
            self.moves().iter().filter(is_gateway).any(|it| it.from == node || it.to == node);
        allow!(!is_moving && !roles.contains(&RoleName::Gateway), "{name} already has a gateway");
        let gateway = self.next_holder(RoleName::Gateway.nth(self.region_of(node), 0))?;
        self.set_host(gateway, Some(node));
        Ok(())
    }

    fn remove(&mut self, node: usize) -> Result<(), ChangeError> {
        let NodeConfig { name, roles, .. } = self.present(node)?;
        allow!(self.membership(node) == Membership::Leaving, "{name} is not leaving");
        let is_moving = self.moves().iter().any(|it| it.from == node || it.to == node);
        let has_data = roles.iter().any(|role| *role != RoleName::Gateway);
        allow!(!is_moving && !has_data, "{name} still has roles");
        let mut gateways = self.gateways(self.region_of(node));
        gateways.retain(|gateway| self.move_of(*gateway).is_none());
        let (own, others): (Vec<_>, Vec<_>) =
            gateways.into_iter().partition(|gateway| self.host(*gateway) == Some(node));
        allow!(own.is_empty() || !others.is_empty(), "{name} has its region's only gateway");
        own.into_iter().for_each(|gateway| self.set_host(gateway, None));
        self.config.departures.insert(node, Membership::Removed);
        Ok(())
    }

    fn advance(&mut self, index: usize) -> Result<(), ChangeError> {
        let mut it = self.moves()[index];
        if !it.has_begun() {
            let rival = self.moves().iter().find(|other| other.has_begun() && it.waits_for(other));
            if let Some(Move { role, .. }) = rival {
                return Err(ChangeError::Refused(format!("{} must wait for {role}", it.role)));
            }
        }
        if !it.has_begun() && self.shares_schema(it.role, it.to) {
            self.may_keep_in_postgres((it.role.into(), Some(it.role)), it.to)?;
            // It stays one copy, whose fencing token passes to the new node as that opens it.
            self.config.moves.remove(index);
            self.set_host(it.role, Some(it.to));
            return Ok(());
        }
        let Some(stage) = it.next_stage() else {
            self.config.moves.remove(index);
            if it.successor.is_some() {
                self.set_host(it.role, None);
            }
            return Ok(());
        };
        if stage == Stage::Joining {
            if it.role.lane().is_none() {
                it.successor = Some(self.next_holder(it.role)?);
            }
            self.set_host(it.successor.unwrap_or(it.role), Some(it.to));
        }
        self.config.moves[index] = Move { stage, ..it };
        Ok(())
    }

    fn next_number(&self, like: Peer) -> Result<u16, ChangeError> {
        let (role, region) = (RoleName::from(like), like.region());
        let most = if role == RoleName::Gateway { u16::MAX } else { u16::from(u8::MAX) + 1 };
        let count = self.config.holders[region.index()].get(&role).copied().unwrap_or_default();
        allow!(count < most, "{role} has had {most} holders in its region, and can have no more");
        Ok(count)
    }

    /// Takes the next number for a store or a gateway like this one.
    fn next_holder(&mut self, like: Peer) -> Result<Peer, ChangeError> {
        let (role, region, number) = (RoleName::from(like), like.region(), self.next_number(like)?);
        self.config.holders[region.index()].insert(role, number + 1);
        Ok(role.nth(region, number))
    }

    fn set_host(&mut self, peer: Peer, host: Option<usize>) {
        let (role, hosts) = (RoleName::from(peer), &mut self.config.hosts);
        let at = hosts.partition_point(|(other, _)| *other < peer);
        if hosts.get(at).is_some_and(|(found, _)| *found == peer) {
            self.config.file.nodes[hosts.remove(at).1].roles.retain(|other| *other != role);
        }
        if let Some(host) = host {
            hosts.insert(at, (peer, host));
            self.config.file.nodes[host].roles.push(role);
        }
    }
}

impl Move {
    pub fn has_stopped_a_replica(&self) -> bool {
        self.role.lane().is_some() && self.stage == Stage::Draining
    }

    /// Two holders of a role in one region never move together. A planned move of a replica also
    /// waits for those abroad, since they hold copies of its log.
    fn waits_for(&self, other: &Self) -> bool {
        let spans_regions = self.role.lane().is_some() && !self.is_repair;
        RoleName::from(self.role) == RoleName::from(other.role)
            && (spans_regions || self.role.region() == other.role.region())
    }
}
