//! The probes for orchestrators and load balancers, which go by the status code alone.
//!
//! Neither fails for an election, a backlog, a region's cut or a busy moment: a node that is dropped for
//! those only moves its load to others. The body lists every role's trouble, whatever the code.

use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::http::StatusCode;
use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Peer};
use meridian_protocol::status::Status;
use meridian_steward::NodeMessage;

use super::Admin;
use crate::status::RoleStatus;

pub(super) type ProbeAnswer = (StatusCode, String);

/// Hubs send at every heartbeat, so a node that is silent for this long is out of reach.
const ISOLATED_AFTER: Duration = Duration::from_secs(3);

/// Passes once the node knows its roles and every one is refilled, so that another machine may be
/// replaced. Nothing relies on the shards that are building or retiring, so they do not count.
pub(super) async fn readiness(admin: &Admin) -> ProbeAnswer {
    let is_confirmed = admin.is_confirmed.load(Ordering::Acquire);
    let cluster = admin.cluster();
    let mut own_moves = cluster.moves().iter().filter(|it| [it.from, it.to].contains(&admin.index));
    let wait = match own_moves.find(|it| it.has_stopped_a_replica()) {
        _ if !is_confirmed => {
            Some("the hubs have yet to confirm which roles this node has\n".into())
        }
        stopped => {
            stopped.map(|it| format!("{} is stopped, to be moved\n", RoleName::from(it.role)))
        }
    };
    probe(admin, &admin.roles().await, wait, |role| !cluster.is_in_reserve(*role))
}

/// Passes while the gateway can serve anything, whatever the roles beside it are doing, unless the hubs
/// have found that its machine is slow and that the other gateways have room for its clients.
pub(super) async fn serving(admin: &Admin) -> ProbeAnswer {
    let is_gateway = |peer: &Peer| matches!(peer, Peer::Gateway { .. });
    if !admin.layout().inboxes.keys().any(is_gateway) {
        return (StatusCode::SERVICE_UNAVAILABLE, "this node has no gateway\n".into());
    }
    let roles = admin.roles().await;
    let sends_clients_away = |role: &RoleStatus| matches!(&role.status, Some(Status::Gateway(it)) if it.sends_clients_away);
    let slowness = "this node is far slower than the others of its region\n";
    let wait = isolation(admin).or(roles.iter().any(sends_clients_away).then_some(slowness));
    probe(admin, &roles, wait.map(Into::into), is_gateway)
}

/// One hub would keep its gateway in touch, though it takes most of them to write. Without those, a node
/// that is not alone goes on serving if it has stores to read from.
fn isolation(admin: &Admin) -> Option<&'static str> {
    let (cluster, me) = (admin.cluster(), admin.index);
    let heard = heard_within(admin, &cluster, ISOLATED_AFTER);
    if have_most_hubs(&cluster, &heard) {
        None
    } else if heard == [me] {
        Some("this node hears no other of its region\n")
    } else {
        let has_stores = heard.iter().any(|node| has_a_store(&cluster, *node));
        (!has_stores).then_some("this node hears no store of its region, and too few of its hubs\n")
    }
}

/// An idle gateway hears from no store. So while it may come to depend on those, it sends their nodes a
/// message that changes nothing, for the transport's receipt. Call it at least once a second.
pub(crate) fn ping_stores(admin: &Admin) {
    let (cluster, me) = (admin.cluster(), admin.index);
    if cluster.nodes()[me].roles.contains(&RoleName::Gateway)
        && !have_most_hubs(&cluster, &heard_within(admin, &cluster, ISOLATED_AFTER / 2))
    {
        let others = cluster.nodes_in(cluster.region_of(me)).filter(|node| *node != me);
        for node in others.filter(|node| has_a_store(&cluster, *node)) {
            admin.transport.tell(node, NodeMessage::Has(cluster.version()));
        }
    }
}

/// The nodes of its region, itself included.
fn heard_within(admin: &Admin, cluster: &Cluster, span: Duration) -> Vec<usize> {
    let is_heard = |it: &usize| *it == admin.index || admin.transport.local.silence_of(*it) < span;
    cluster.nodes_in(cluster.region_of(admin.index)).filter(is_heard).collect()
}

fn have_most_hubs(cluster: &Cluster, nodes: &[usize]) -> bool {
    let hubs = nodes.iter().filter(|node| cluster.nodes()[**node].roles.contains(&RoleName::Hub));
    2 * hubs.count() > cluster.lanes().len()
}

fn has_a_store(cluster: &Cluster, node: usize) -> bool {
    cluster.nodes()[node].roles.iter().any(|it| matches!(it, RoleName::Store(..)))
}

/// It fails if the node itself has something to `wait` for.
fn probe(
    admin: &Admin,
    roles: &[RoleStatus],
    wait: Option<String>,
    counts: impl Fn(&Peer) -> bool,
) -> ProbeAnswer {
    if admin.is_stopping.load(Ordering::Relaxed) {
        return (StatusCode::SERVICE_UNAVAILABLE, "stopping\n".into());
    }
    let trouble = |role: &RoleStatus| {
        role.trouble().map(|trouble| format!("{} {trouble}\n", RoleName::from(role.peer)))
    };
    let troubles: String = roles.iter().filter_map(trouble).collect();
    let is_refilled = |role: &RoleStatus| match &role.status {
        Some(status) => status.is_refilled(),
        None => {
            admin.layout().inboxes.get(&role.peer).is_none_or(|it| it.last_status.was_refilled())
        }
    };
    if wait.is_none() && roles.iter().filter(|role| counts(&role.peer)).all(is_refilled) {
        (StatusCode::OK, format!("ok\n{troubles}"))
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, wait.unwrap_or_default() + &troubles)
    }
}
