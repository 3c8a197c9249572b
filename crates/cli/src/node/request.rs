//! What an operator has asked for, and the changes that are still needed to bring it about.

use std::collections::BTreeMap;
use std::net::{ToSocketAddrs, UdpSocket};

use anyhow::{Context, Result, ensure};
use meridian_admin::ClusterStatus;
use meridian_model::cluster::{Change, Membership, Move, NodeConfig, RoleName};
use meridian_model::{Cluster, Peer, Region, StoreKind};
use meridian_steward::{DiskUse, Placement};
use meridian_stores::postgres::PgShard;

#[derive(Default)]
pub(super) struct NodeRequest {
    pub(super) newcomers: Vec<NodeConfig>,
    /// By name. Each stands in for a newcomer's real disk, until the node answers.
    pub(super) stated_disks: BTreeMap<String, DiskUse>,
    /// Whether the newcomers take a share of the others' roles.
    pub(super) fills: bool,
    /// Whether they divide a new copy of the key-value store, in their database.
    pub(super) adds_sql_copy: bool,
    /// Its roles go to the newcomer, if there is one.
    pub(super) leaver: Option<String>,
    pub(super) kept: Option<String>,
    /// Whether stores move beside their stripes, in every region.
    pub(super) gathers: bool,
}

impl NodeRequest {
    /// Those whose roles are to move.
    pub(super) fn regions(&self, cluster: &Cluster) -> Vec<Region> {
        if self.gathers {
            return cluster.regions().collect();
        }
        let leaver = self.leaver.as_ref().and_then(|name| cluster.node_named(name));
        let leaver = leaver.filter(|node| cluster.membership(*node) != Membership::Removed);
        let nodes = self.newcomers.iter().chain(leaver.map(|node| &cluster.nodes()[node]));
        nodes.filter_map(|node| cluster.region_named(&node.region)).collect()
    }

    pub(super) fn admissions(&self, cluster: &Cluster) -> Vec<Change> {
        let is_admitted = |node: &NodeConfig| {
            let mut present = cluster.present_nodes().map(|at| &cluster.nodes()[at]);
            present
                .any(|it| (&it.name, &it.api, &it.region) == (&node.name, &node.api, &node.region))
        };
        let new = self.newcomers.iter().filter(|node| !is_admitted(node));
        new.map(|node| Change::Admit(node.clone().into())).collect()
    }

    /// It has no changes once all have been made. `status` may be of an earlier configuration.
    pub(super) fn plan(&self, cluster: &Cluster, status: &ClusterStatus) -> Result<Placement> {
        let (mut cluster, admissions) = (cluster.clone(), self.admissions(cluster));
        admissions.iter().try_for_each(|change| cluster.apply(change))?;
        let number = |name: &String| number_of(&cluster, name);
        let new: Vec<usize> =
            self.newcomers.iter().map(|it| number(&it.name)).collect::<Result<_>>()?;
        let absent = status.silent().filter(|node| !new.contains(node));
        let stated =
            self.stated_disks.iter().filter_map(|(it, disk)| Some((number(it).ok()?, disk)));
        let mut plan = Placement::new(&cluster, absent, stated.chain(status.disks()));
        plan.changes = admissions;
        let names = status.nodes.iter().enumerate().filter_map(|(node, it)| {
            Some((node, Some(it.as_ref().ok()?.secrets.as_ref()?.balancer_names.clone()?)))
        });
        plan.balancer_names = names.collect();
        if self.fills {
            for &node in &new {
                // It is refused if the node has one, and before an upgrade is finished.
                let _ = plan.apply(Change::AddGateway(node));
            }
            plan.fill(&new);
        }
        if self.gathers {
            plan.gather();
        }
        if self.adds_sql_copy {
            self.add_sql_copy(&mut plan, &new)?;
        }
        if let Some(kept) = self.kept.as_ref().map(number).transpose()?
            && cluster.membership(kept) != Membership::Member
        {
            plan.apply(Change::Keep(kept))?;
        }
        if let Some(leaver) = self.leaver.as_ref().map(number).transpose()? {
            match cluster.membership(leaver) {
                Membership::Member => plan.apply(Change::Dismiss(leaver))?,
                Membership::Leaving => {}
                Membership::Removed => {
                    ensure!(plan.changes.is_empty(), "that node has been removed")
                }
            }
            match new.first() {
                Some(heir) => plan.bequeath(leaver, *heir)?,
                None => plan.evacuate(leaver)?,
            }
        }
        Ok(plan)
    }

    fn add_sql_copy(&self, plan: &mut Placement, new: &[usize]) -> Result<()> {
        for (asked, node) in self.newcomers.iter().zip(new) {
            let is_as_asked = plan.cluster.nodes()[*node].postgres == asked.postgres;
            ensure!(is_as_asked, "{} is already a node, without that database", asked.name);
        }
        for (shard, &node) in plan.cluster.shards(StoreKind::Kv).zip(new.iter().cycle()) {
            let role = RoleName::Store(StoreKind::Kv, shard);
            if new.iter().all(|it| !plan.cluster.nodes()[*it].roles.contains(&role)) {
                plan.apply(Change::AddSqlCopy(shard, node))?;
            }
        }
        // A node stops if it is given a URL that it cannot read.
        let mut copies = new.iter().flat_map(|node| plan.cluster.hosted_by(*node));
        copies.try_for_each(|copy| PgShard::of(&plan.cluster, copy).map(drop))
    }

    /// Only the database can tell that two URLs name one schema. If it is out of this command's
    /// reach, the new node still refuses the schema.
    pub(super) fn check_schema_is_free(&self, planned: &Cluster) -> Result<()> {
        let first = self.newcomers.first().filter(|_| self.adds_sql_copy);
        let Some(node) = first.map(|it| number_of(planned, &it.name)).transpose()? else {
            return Ok(());
        };
        let Some(copy) = planned.hosted_by(node).next() else { return Ok(()) };
        let is_here = is_this_machines(&planned.nodes()[node].peer);
        let why = PgShard::of(planned, copy)?.and_then(|it| it.other_owner(is_here));
        why.map_or(Ok(()), |why| Err(anyhow::Error::msg(why)))
    }

    pub(super) fn involves(&self, cluster: &Cluster, it: &Move) -> bool {
        let name = |node: usize| &cluster.nodes()[node].name;
        (self.gathers && matches!(it.role, Peer::Store { .. }) && !it.is_repair)
            || self.newcomers.iter().any(|node| node.name == *name(it.to))
            || self.leaver.iter().chain(&self.kept).any(|node| node == name(it.from))
    }
}

/// Only a machine's own addresses can be bound. Nothing is sent.
pub(super) fn is_this_machines(address: &str) -> bool {
    address.to_socket_addrs().into_iter().flatten().any(|it| UdpSocket::bind((it.ip(), 0)).is_ok())
}

pub(super) fn number_of(cluster: &Cluster, name: &str) -> Result<usize> {
    cluster.node_named(name).with_context(|| format!("the cluster has no node named {name:?}"))
}
