//! Reads the configuration through a quorum of the merger's voters, as Raft's read index does.
//!
//! A change that committed before the read is on the tape of some hub in every quorum. So a hub has it
//! if it has committed as far as a quorum's tapes went when they first answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Index, Peer, Region};
use meridian_protocol::ReplicaState;
use meridian_protocol::status::{HubStatus, Status};
use meridian_server::{NodeStatus, STATUS_PATH};
use tokio::time::{Instant, sleep, timeout_at};

use crate::POLL;
use crate::configuration::{FETCH_TIMEOUT, configuration_at};
use crate::http::{self, HttpEndpoint};
use crate::status::longest_round_trip;

/// How long a quorum is waited for: this time, and this many round trips between the regions.
const PATIENCE: (Duration, u32) = (Duration::from_secs(10), 20);
/// Nodes without a hub are asked after this long, in case every hub has moved.
const OTHERS_AFTER: Duration = Duration::from_millis(500);

/// A configuration that has every change that committed before this call, and none that a restore has
/// lost. It fails unless most hubs of most regions answer, and the log goes on.
pub async fn confirm(known: &Cluster) -> Result<Cluster> {
    Ok(read(known).await?.0)
}

/// The same, with the address of a node that has it, and whose hub keeps up with the log.
pub(crate) async fn read(known: &Cluster) -> Result<(Cluster, String)> {
    let (mut asks, mut asked) = (FuturesUnordered::new(), BTreeSet::new());
    let mut ask_new_nodes = |cluster: &Cluster, asks: &mut FuturesUnordered<_>| {
        for node in cluster.present_nodes().map(|node| &cluster.nodes()[node]) {
            if asked.insert(node.api.clone()) {
                let delay = OTHERS_AFTER * u32::from(!node.roles.contains(&RoleName::Hub));
                asks.push(ask(known, node.api.clone(), delay));
            }
        }
        asked.len()
    };
    let mut nodes = ask_new_nodes(known, &mut asks);
    let (started, mut patience) = (Instant::now(), PATIENCE.0);
    let (mut tapes, mut failed) = (TapeEnds::default(), BTreeSet::new());
    while let Ok(Some((address, answer))) = timeout_at(started + patience, asks.next()).await {
        let (status, cluster) = match answer {
            Ok(answer) => answer,
            Err(error) => {
                failed.insert(address.clone());
                ensure!(failed.len() < nodes, "no node answers: {error:#}");
                asks.push(ask(known, address, OTHERS_AFTER));
                continue;
            }
        };
        failed.remove(&address);
        nodes = ask_new_nodes(&cluster, &mut asks);
        patience = patience.max(PATIENCE.0 + PATIENCE.1 * longest_round_trip(&status));
        if let Some((peer, hub)) = voter(&status) {
            tapes.0.entry((peer, status.name.clone())).or_insert(hub.merger.last);
            if cluster.version().includes(hub.logged.version)
                && tapes.quorum_ends_by(hub.merger.committed, &cluster)
            {
                return Ok((cluster, address));
            }
        }
        if status.roles.iter().any(|role| matches!(role.peer, Peer::Hub { .. })) {
            asks.push(ask(known, address, POLL));
        }
    }
    bail!(
        "cannot confirm the cluster's configuration: that takes most hubs of most regions, in \
         reach of this machine and of each other; see `meridian status`"
    )
}

/// The status comes first, so that the configuration is no older.
async fn ask(
    known: &Cluster,
    address: String,
    delay: Duration,
) -> (String, Result<(NodeStatus, Cluster)>) {
    sleep(delay).await;
    let node = HttpEndpoint { address: &address, credentials: known.credentials() };
    let answer = async {
        let status = http::get(node, STATUS_PATH, FETCH_TIMEOUT).await?;
        Ok((status, configuration_at(known, &address).await?))
    };
    let answer = answer.await;
    (address, answer)
}

/// The node's hub, if that is known to hold all that it has ever voted for.
fn voter(node: &NodeStatus) -> Option<(Peer, &HubStatus)> {
    node.roles.iter().find_map(|role| match &role.status {
        Some(Status::Hub(hub)) if hub.merger.replica_state == ReplicaState::Registered => {
            Some((role.peer, hub))
        }
        _ => None,
    })
}

/// Where each hub's folds ended when it first answered, by the hub and its node's name.
#[derive(Default)]
struct TapeEnds(BTreeMap<(Peer, String), Index>);

impl TapeEnds {
    /// A hub that `cluster` has moved does not count at its old node.
    fn quorum_ends_by(&self, index: Index, cluster: &Cluster) -> bool {
        let end = |hub| self.0.get(&(hub, cluster.nodes()[cluster.host(hub)?].name.clone()));
        let agrees = |region: &Region| {
            let ends = cluster.holders(*region, RoleName::Hub).filter_map(end);
            2 * ends.filter(|end| **end <= index).count() > cluster.lanes().len()
        };
        2 * cluster.regions().filter(agrees).count() > cluster.regions().len()
    }
}
