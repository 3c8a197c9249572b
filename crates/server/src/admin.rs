//! What every node serves to its operator: probes, metrics, its status, and orders for its roles.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use futures_util::future::join_all;
use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Peer};
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, Input, RegionHealth};
use meridian_storage::space::SpaceMonitor;
use tokio::sync::oneshot;

use crate::inbox::InboxItem;
use crate::metrics::Metrics;
use crate::single_flight::SingleFlight;
use crate::transport::Transport;
use crate::{NodeStatus, ORDER_PATH, OrderRequest, RoleStatus, STATUS_PATH, Usage};

/// How long a role has to say how it is.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) struct Admin {
    pub(crate) cluster: Arc<Cluster>,
    pub(crate) index: usize,
    pub(crate) transport: Arc<Transport>,
    pub(crate) metrics: Metrics,
    pub(crate) space: Arc<SpaceMonitor>,
    pub(crate) is_stopping: AtomicBool,
    pub(crate) pages: CachedPages,
}

/// Each of these takes a turn of every role, and `/readyz` needs no token. So however many ask for
/// one, it is being made only once.
#[derive(Default)]
pub(crate) struct CachedPages {
    ready: SingleFlight<(StatusCode, String)>,
    metrics: SingleFlight<Bytes>,
    /// Without its tallies, and with.
    status: [SingleFlight<Bytes>; 2],
}

impl Admin {
    pub(crate) fn routes(self: &Arc<Self>) -> Router {
        Router::new()
            .route("/livez", get("ok\n"))
            .route("/readyz", get(ready))
            .route("/metrics", get(metrics))
            .route(STATUS_PATH, get(status))
            .route(ORDER_PATH, post(order))
            .with_state(Arc::clone(self))
    }

    pub(crate) async fn roles(&self) -> Vec<RoleStatus> {
        let mut asks = Vec::new();
        for (&peer, inbox) in &self.transport.inboxes {
            let (asker, answer) = oneshot::channel();
            inbox.offer(InboxItem::Status(asker), 0);
            asks.push(async move {
                let status = tokio::time::timeout(STATUS_TIMEOUT, answer).await;
                RoleStatus { peer, status: status.ok().and_then(Result::ok) }
            });
        }
        join_all(asks).await
    }

    /// False if the role does not run here, or its inbox is full.
    pub(crate) fn order(&self, to: Peer, order: AdminCommand) -> bool {
        let inbox = self.transport.inboxes.get(&to);
        inbox.is_some_and(|inbox| inbox.offer(InboxItem::Input(Input::Admin(order)), 0))
    }

    /// Asking starts the probes, so that whoever asks again is told if they have not got through.
    async fn status(&self) -> NodeStatus {
        let probes = |peer: &&Peer| matches!(peer, Peer::Gateway { .. } | Peer::Stripe { .. });
        for peer in self.transport.inboxes.keys().filter(probes) {
            self.order(*peer, AdminCommand::Probe);
        }
        NodeStatus {
            name: self.cluster.nodes()[self.index].name.clone(),
            cluster: self.cluster.id(),
            usage: Usage::own(),
            disk: self.space.status(),
            secrets: self.transport.keyring.as_ref().map(|keyring| keyring.status()),
            roles: self.roles().await,
            tallies: None,
        }
    }
}

async fn ready(admin: State<Arc<Admin>>) -> (StatusCode, String) {
    admin.pages.ready.get(readiness(&admin)).await
}

/// A node with a gateway is ready if that can serve, even only what a cut-off region can: a load
/// balancer must not drop it over a lagging store beside it. Any other is ready if all is well.
async fn readiness(admin: &Admin) -> (StatusCode, String) {
    if admin.is_stopping.load(Ordering::Relaxed) {
        return (StatusCode::SERVICE_UNAVAILABLE, "stopping\n".into());
    }
    let roles = admin.roles().await;
    let trouble = |role: &RoleStatus| {
        role.trouble().map(|trouble| format!("{} {trouble}\n", RoleName::from(role.peer)))
    };
    let troubles: String = roles.iter().filter_map(trouble).collect();
    let serves = roles.iter().any(|role| {
        matches!(&role.status, Some(Status::Gateway(gateway)) if gateway.health != RegionHealth::Starting)
    });
    if serves || troubles.is_empty() {
        (StatusCode::OK, format!("ok\n{troubles}"))
    } else {
        (StatusCode::SERVICE_UNAVAILABLE, troubles)
    }
}

async fn metrics(admin: State<Arc<Admin>>) -> impl IntoResponse {
    let page = admin.pages.metrics.get(async {
        let (region, status) = (&admin.cluster.nodes()[admin.index].region, admin.status().await);
        let transport = &admin.transport;
        admin.metrics.render(region, &status, &transport.inboxes, transport.queued_bytes()).into()
    });
    ([(CONTENT_TYPE, OPEN_METRICS)], page.await)
}

async fn status(admin: State<Arc<Admin>>, RawQuery(query): RawQuery) -> impl IntoResponse {
    let is_tallied = query.as_deref() == Some("tallies");
    let page = admin.pages.status[usize::from(is_tallied)].get(async {
        let tallies = is_tallied.then(|| admin.metrics.counters());
        let status = NodeStatus { tallies, ..admin.status().await };
        serde_json::to_vec(&status).expect("a status can be written as JSON").into()
    });
    ([(CONTENT_TYPE, "application/json")], page.await)
}

async fn order(
    admin: State<Arc<Admin>>,
    Json(OrderRequest { cluster, to, order }): Json<OrderRequest>,
) -> Result<Json<()>, (StatusCode, String)> {
    if cluster != admin.cluster.id() || admin.cluster.host(to) != Some(admin.index) {
        return Err((StatusCode::BAD_REQUEST, format!("{to} of that cluster does not run here")));
    }
    tracing::info!(role = %RoleName::from(to), ?order, "a role is given an order");
    let taken = admin.order(to, order).then_some(Json(()));
    taken.ok_or_else(|| (StatusCode::SERVICE_UNAVAILABLE, format!("{to} is overloaded")))
}
