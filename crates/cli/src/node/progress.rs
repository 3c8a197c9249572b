//! Shows a change's progress on standard error, until it is complete.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use meridian_admin::{ClusterStatus, MoveSummary};
use meridian_model::Cluster;
use meridian_model::cluster::{Membership, Move, NodeConfig, RoleName, SetStage};
use tokio::time::sleep;

use super::request::NodeRequest;
use crate::changes::{POLL, poll, show_new};

/// Returns a status in which each has answered, and the hubs have reached it.
pub(super) async fn await_newcomers(
    cluster: Cluster,
    newcomers: &[NodeConfig],
) -> Result<ClusterStatus> {
    let (cluster, mut shown) = (Arc::new(cluster), BTreeSet::new());
    loop {
        let status = poll(&cluster, |_| true).await?;
        let answers = || status.nodes.iter().flatten().filter(|it| it.disk_use.is_some());
        let version = |node: &usize| Some(status.nodes[*node].as_ref().ok()?.configuration);
        let seed = status
            .cluster
            .present_nodes()
            .min_by_key(|it| Reverse(version(it)))
            .unwrap_or_default();
        let seed = &status.cluster.nodes()[seed].api;
        let secrets = if cluster.is_secure() { " --secrets DIR --token-file FILE" } else { "" };
        let silent = newcomers.iter().filter(|node| answers().all(|it| it.name != node.name));
        let mut lines = Vec::from_iter(silent.map(|NodeConfig { name, api, .. }| {
            format!(
                "Waiting for {name} at {api}. Start it there:\n  \
                 meridian start --join {seed} --node {name} --dir DIR{secrets}"
            )
        }));
        let is_new = |name: &String| newcomers.iter().any(|node| node.name == *name);
        let unreached = answers().filter(|it| it.is_unconfirmed && is_new(&it.name));
        lines.extend(unreached.map(|it| format!("Waiting for the hubs to reach {}.", it.name)));
        if lines.is_empty() {
            return Ok(status);
        }
        show_new(lines, &mut shown);
        sleep(POLL).await;
    }
}

/// Returns the configuration at the end, and the moves that were made.
pub(super) async fn watch(
    queued: Cluster,
    request: &NodeRequest,
) -> Result<(Arc<Cluster>, Vec<MoveSummary>)> {
    let own = |cluster: &Cluster| {
        Vec::from_iter(cluster.moves().iter().copied().filter(|it| request.involves(cluster, it)))
    };
    let mut tally = MoveTally { unmade: own(&queued), made: Vec::new() };
    let (mut cluster, mut shown) = (Arc::new(queued), BTreeSet::new());
    let leaver = request.leaver.as_ref().and_then(|name| cluster.node_named(name));
    loop {
        let has_hub = |node: usize| {
            cluster.nodes().get(node).is_some_and(|it| it.roles.contains(&RoleName::Hub))
        };
        let has_moved_all = own(&cluster).is_empty();
        let status = poll(&cluster, |node| has_moved_all || has_hub(node)).await?;
        cluster = Arc::clone(&status.cluster);
        let left = own(&cluster);
        tally.update(&cluster, &left);
        let done = tally
            .made
            .iter()
            .map(|it| MoveSummary { stage: None, ..MoveSummary::of(&cluster, it) });
        let moves = Vec::from_iter(done.chain(left.iter().map(|it| MoveSummary::of(&cluster, it))));
        let impasses = status.nodes.iter().flatten().flat_map(|node| &node.impasses);
        let lines = moves.iter().map(ToString::to_string).chain(impasses.map(ToString::to_string));
        let membership = leaver.map_or(Membership::Removed, |node| cluster.membership(node));
        let waiting = leaver.filter(|_| has_moved_all && membership == Membership::Leaving);
        let awaited = waiting.into_iter().flat_map(|leaver| awaited_by(leaver, &status));
        let unfilled =
            if has_moved_all { unfilled_sql_copies(request, &status) } else { Vec::new() };
        let is_filled = has_moved_all && unfilled.is_empty();
        show_new(lines.chain(awaited).chain(unfilled).collect(), &mut shown);
        ensure!(membership != Membership::Member, "the removal was given up, by `node keep`");
        if left.is_empty() && is_filled && membership == Membership::Removed {
            let count = tally.unmade.len();
            ensure!(
                count == 0,
                "{count} moves were given up; see `meridian status`, and run this again"
            );
            return Ok((cluster, moves));
        }
        sleep(POLL).await;
    }
}

/// A copy in PostgreSQL is a newcomer's before that has opened it, so no move shows this wait.
fn unfilled_sql_copies(request: &NodeRequest, status: &ClusterStatus) -> Vec<String> {
    let cluster = &status.cluster;
    let nodes = request.newcomers.iter().filter_map(|it| cluster.node_named(&it.name));
    let copies = nodes.flat_map(|node| cluster.hosted_by(node).map(move |copy| (node, copy)));
    let copies = copies.filter(|(_, copy)| {
        cluster.postgres(*copy).is_some()
            && !status.roles().any(|(peer, it)| peer == *copy && it.is_refilled())
    });
    Vec::from_iter(copies.map(|(node, copy)| {
        let (node, shard) = (&cluster.nodes()[node].name, RoleName::from(copy));
        format!("Waiting for {node} to fill {shard} in PostgreSQL. Its log shows any trouble.")
    }))
}

/// The moves that a command has queued.
struct MoveTally {
    unmade: Vec<Move>,
    made: Vec<Move>,
}

impl MoveTally {
    /// `left` are still under way. A role that has left its node may have gone to another than was planned.
    fn update(&mut self, cluster: &Cluster, left: &[Move]) {
        let has = |node: usize, it: &Move| cluster.nodes()[node].roles.contains(&it.role.into());
        let is_made = |it: &mut Move| {
            left.iter().all(|other| other.role != it.role) && !has(it.from, it) && has(it.to, it)
        };
        self.made.extend(self.unmade.extract_if(.., is_made));
        // A shard that has retired meanwhile need not move.
        self.unmade
            .retain(|it| cluster.set_of(it.role).is_none_or(|set| set.stage != SetStage::Gone));
    }
}

/// What a node that has no more roles to move may be waiting for. It keeps its old folders until others
/// hold all that was in them.
fn awaited_by(leaver: usize, status: &ClusterStatus) -> Vec<String> {
    let cluster = &status.cluster;
    let is_refilled = |node: usize| {
        let mut own = cluster.hosted_by(node).filter(|it| RoleName::from(*it) != RoleName::Gateway);
        own.all(|role| status.roles().any(|(peer, it)| peer == role && it.is_refilled()))
    };
    let awaited = cluster.nodes_in(cluster.region_of(leaver)).filter(|node| !is_refilled(*node));
    Vec::from_iter(awaited.map(|node| {
        let [leaver, node] = [leaver, node].map(|it| &cluster.nodes()[it].name);
        format!(
            "{leaver} stays until the other holders of its roles are refilled, and {node} is not; \
             see `meridian status`."
        )
    }))
}

#[cfg(test)]
mod tests {
    use meridian_model::cluster::{Change, ClusterFile};
    use meridian_model::{ClusterId, Region, Shard, StoreKind};

    use super::*;

    fn cluster() -> Cluster {
        Cluster::new(ClusterFile::compact(ClusterId(1), &["east", "west", "north"], 3, 1)).unwrap()
    }

    #[test]
    fn a_move_is_made_only_if_its_role_has_reached_the_node_that_was_planned() {
        let role = cluster().copies(Region(0), StoreKind::Kv, Shard(0))[0];
        for (to, expected) in [(1, (1, 0)), (2, (0, 1))] {
            let mut cluster = cluster();
            cluster.apply(&Change::Queue { role, to: 1, is_repair: false }).unwrap();
            let mut tally = MoveTally { unmade: cluster.moves().into(), made: Vec::new() };
            cluster.apply(&Change::Abandon(role)).unwrap();
            cluster.apply(&Change::Queue { role, to, is_repair: false }).unwrap();
            while cluster.apply(&Change::Advance(role)).is_ok() {
                tally.update(&cluster, cluster.moves());
            }
            assert_eq!((tally.made.len(), tally.unmade.len()), expected);
        }
    }

    #[test]
    fn a_removal_names_the_nodes_of_its_region_that_are_not_known_to_be_refilled() {
        let mut cluster = cluster();
        let [name, api, peer, region] = ["east-4", "api:1", "peer:1", "east"].map(String::from);
        let leaver = NodeConfig { name, api, peer, region, ..NodeConfig::default() };
        cluster.apply(&Change::Admit(leaver.into())).unwrap();
        let lines = awaited_by(9, &ClusterStatus::unpolled(&cluster.into()));
        assert!(lines.len() == 3 && lines[2].contains("east-3 is not"), "{lines:?}");
    }
}
