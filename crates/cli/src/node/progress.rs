//! Shows a change's progress on standard error, until it is complete.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use anyhow::{Result, ensure};
use meridian_admin::{ClusterStatus, MoveSummary};
use meridian_model::Cluster;
use meridian_model::cluster::{Membership, NodeConfig, RoleName};
use tokio::time::sleep;

use super::request::NodeRequest;
use crate::changes::{POLL, show_new};

/// Returns a status in which each has answered, and the hubs have reached it.
pub(super) async fn await_newcomers(cluster: Cluster, newcomers: &[NodeConfig]) -> ClusterStatus {
    let (cluster, mut shown) = (Arc::new(cluster), BTreeSet::new());
    loop {
        let status = ClusterStatus::take(&cluster).await;
        let answers = || status.nodes.iter().flatten().filter(|it| it.disk_use.is_some());
        let version = |node: &usize| Some(status.nodes[*node].as_ref().ok()?.configuration);
        let seed = status
            .cluster
            .present_nodes()
            .min_by_key(|it| Reverse(version(it)))
            .unwrap_or_default();
        let seed = &status.cluster.nodes()[seed].api;
        let silent = newcomers.iter().filter(|node| answers().all(|it| it.name != node.name));
        let mut lines = Vec::from_iter(silent.map(|NodeConfig { name, api, .. }| {
            format!(
                "Waiting for {name} at {api}. Start it there:\n  \
                 meridian start --join {seed} --node {name} --dir DIR"
            )
        }));
        let is_new = |name: &String| newcomers.iter().any(|node| node.name == *name);
        let unreached = answers().filter(|it| it.is_unconfirmed && is_new(&it.name));
        lines.extend(unreached.map(|it| format!("Waiting for the hubs to reach {}.", it.name)));
        if lines.is_empty() {
            return status;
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
    let (planned, mut cluster, mut shown) = (own(&queued), Arc::new(queued), BTreeSet::new());
    let leaver = request.leaver.as_ref().and_then(|name| cluster.node_named(name));
    loop {
        let has_hub = |node: usize| {
            cluster.nodes().get(node).is_some_and(|it| it.roles.contains(&RoleName::Hub))
        };
        let status = ClusterStatus::take_of(&cluster, has_hub).await;
        cluster = Arc::clone(&status.cluster);
        let left = own(&cluster);
        let ended = planned.iter().filter(|it| left.iter().all(|other| other.role != it.role));
        let (done, given_up): (Vec<_>, Vec<_>) =
            ended.partition(|it| !cluster.nodes()[it.from].roles.contains(&it.role.into()));
        let done =
            done.into_iter().map(|it| MoveSummary { stage: None, ..MoveSummary::of(&cluster, it) });
        let moves = Vec::from_iter(done.chain(left.iter().map(|it| MoveSummary::of(&cluster, it))));
        let impasses = status.nodes.iter().flatten().flat_map(|node| &node.impasses);
        let lines = moves.iter().map(ToString::to_string).chain(impasses.map(ToString::to_string));
        show_new(lines.collect(), &mut shown);
        let membership = leaver.map_or(Membership::Removed, |node| cluster.membership(node));
        ensure!(membership != Membership::Member, "the removal was given up, by `node keep`");
        if left.is_empty() && membership == Membership::Removed {
            let count = given_up.len();
            ensure!(
                count == 0,
                "{count} moves were given up; see `meridian status`, and run this again"
            );
            return Ok((cluster, moves));
        }
        sleep(POLL).await;
    }
}
