//! The operator's endpoints, which every node serves: health checks, metrics, status and admin
//! commands.

pub mod backups;
mod configuration;
pub(crate) mod lookalikes;
pub(crate) mod probes;
pub mod purge;
mod single_flight;
pub(crate) mod status_log;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use arc_swap::ArcSwapOption;
use axum::extract::{RawQuery, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::{get, post};
use axum::{Json, Router};
use bytes::Bytes;
use futures_util::FutureExt;
use futures_util::future::join_all;
use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Edition, Editions, Peer};
use meridian_protocol::{AdminCommand, Input};
use meridian_steward::{DiskUse, Impasse, NodeEditions};
use meridian_storage::space::SpaceMonitor;
use tokio::sync::oneshot;

use self::probes::ProbeAnswer;
use self::single_flight::SingleFlight;
use crate::folder::NodeFolder;
use crate::front::{FrontEnd, health_routes};
use crate::inbox::InboxItem;
use crate::lock;
use crate::metrics::Metrics;
use crate::status::usage::Usage;
use crate::status::{
    AMENDMENT_PATH, AdminRequest, COMMAND_PATH, CONFIGURATION_PATH, NodeStatus, RoleStatus,
    STATUS_PATH,
};
use crate::transport::{NodeLayout, Transport};

/// How long a role has to report its status.
const STATUS_TIMEOUT: Duration = Duration::from_millis(500);
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(crate) struct Admin {
    pub(crate) index: usize,
    version: &'static str,
    pub(crate) transport: Arc<Transport>,
    pub(crate) metrics: Metrics,
    pub(crate) space: Arc<SpaceMonitor>,
    /// A request that outlasts the node must not keep its folder locked.
    folder: Weak<NodeFolder>,
    pub(crate) is_stopping: AtomicBool,
    /// See [`meridian_steward::Agent::is_confirmed`].
    pub(crate) is_confirmed: AtomicBool,
    /// Its gateway takes no more calls.
    pub(crate) is_draining: Arc<AtomicBool>,
    /// Empty while the node has no gateway.
    pub(crate) front: ArcSwapOption<FrontEnd>,
    /// As they were last measured.
    pub(crate) folder_sizes: Mutex<Option<BTreeMap<RoleName, u64>>>,
    pub(crate) kept_folders: Mutex<BTreeSet<String>>,
    pub(crate) impasses: Mutex<Vec<Impasse>>,
    pages: CachedPages,
}

/// Each of these pages costs every role a loop iteration, and the probes need no token. So
/// concurrent requests for a page share one rendering.
#[derive(Default)]
struct CachedPages {
    ready: SingleFlight<ProbeAnswer>,
    serving: SingleFlight<ProbeAnswer>,
    metrics: SingleFlight<Bytes>,
    /// Without the console's counters, and with them.
    status: [SingleFlight<Bytes>; 2],
}

impl Admin {
    pub(crate) fn new(
        index: usize,
        version: &'static str,
        transport: Arc<Transport>,
        metrics: Metrics,
        folder: &Arc<NodeFolder>,
    ) -> Arc<Self> {
        let (is_stopping, is_draining, front, folder_sizes, impasses, pages) = Default::default();
        Self {
            index,
            version,
            transport,
            metrics,
            space: Arc::clone(&folder.space),
            folder: Arc::downgrade(folder),
            is_stopping,
            is_confirmed: false.into(),
            is_draining,
            front,
            folder_sizes,
            kept_folders: Mutex::default(),
            impasses,
            pages,
        }
        .into()
    }

    pub(crate) fn layout(&self) -> Arc<NodeLayout> {
        self.transport.local.layout.load_full()
    }

    pub(crate) fn cluster(&self) -> Arc<Cluster> {
        self.transport.local.cluster()
    }

    pub(crate) fn routes(self: &Arc<Self>) -> Router {
        let admin = Arc::clone(self);
        let is_serving = move || serving(State(admin.clone())).map(|it| it.0.is_success()).boxed();
        Router::new()
            .route("/livez", get("ok\n"))
            .route("/readyz", get(ready))
            .route("/servingz", get(serving))
            .route("/metrics", get(metrics))
            .route(STATUS_PATH, get(status))
            .route(CONFIGURATION_PATH, get(configuration::current))
            .route(AMENDMENT_PATH, post(configuration::amend))
            .route(crate::RECALL_PATH, post(configuration::recall))
            .route(COMMAND_PATH, post(command))
            .route(lookalikes::LOOKALIKES_PATH, post(lookalikes::search))
            .merge(backups::routes())
            .merge(purge::routes())
            .with_state(Arc::clone(self))
            .merge(health_routes(Arc::new(is_serving)))
    }

    pub(crate) async fn roles(&self) -> Vec<RoleStatus> {
        let layout = self.layout();
        let mut requests = Vec::new();
        for (&peer, inbox) in &layout.inboxes {
            let (reply, answer) = oneshot::channel();
            inbox.offer(InboxItem::Status(reply), 0);
            requests.push(async move {
                let status = tokio::time::timeout(STATUS_TIMEOUT, answer).await;
                let is_damaged = inbox.is_role_damaged.load(Ordering::Relaxed);
                RoleStatus { peer, status: status.ok().and_then(Result::ok), is_damaged }
            });
        }
        join_all(requests).await
    }

    /// False if the role does not run here, or its inbox is full.
    pub(crate) fn command(&self, to: Peer, command: AdminCommand) -> bool {
        self.offer(to, Input::Admin(command))
    }

    pub(crate) fn offer(&self, to: Peer, input: Input) -> bool {
        self.layout().inboxes.get(&to).is_some_and(|inbox| inbox.offer(InboxItem::Input(input), 0))
    }

    /// The free space is of this moment, since commands and stewards refuse and give up by it.
    pub(crate) fn disk_use(&self) -> Option<DiskUse> {
        let spare_bytes = self.space.status().free_bytes.saturating_sub(2 * self.space.reserve());
        Some(DiskUse { spare_bytes, folders: lock(&self.folder_sizes).clone()? })
    }

    /// Also starts the probes, so that a later request can report any that did not complete.
    async fn status(&self) -> NodeStatus {
        let probes = |peer: &&Peer| matches!(peer, Peer::Gateway { .. } | Peer::Stripe { .. });
        for peer in self.layout().inboxes.keys().filter(probes) {
            self.command(*peer, AdminCommand::Probe);
        }
        let (disk_use, impasses) = (self.disk_use(), lock(&self.impasses).clone());
        let is_unconfirmed = !self.is_confirmed.load(Ordering::Acquire);
        let (cluster, kept_folders) = (self.cluster(), lock(&self.kept_folders).clone());
        NodeStatus {
            configuration: cluster.version(),
            is_unconfirmed,
            version: self.version.into(),
            editions: NodeEditions { newest: Edition::NEWEST, in_force: Editions::in_force() },
            disk_use,
            kept_folders,
            impasses,
            name: cluster.nodes()[self.index].name.clone(),
            cluster: cluster.id(),
            config_hash: cluster.config_hash(),
            usage: Usage::own(),
            disk: self.space.status(),
            slow_sync: cluster
                .hosted_by(self.index)
                .filter_map(|it| self.metrics.slow_sync(it))
                .max(),
            secrets: self.transport.local.keyring.as_ref().map(|keyring| keyring.status()),
            roles: self.roles().await,
            tallies: None,
        }
    }
}

async fn ready(admin: State<Arc<Admin>>) -> ProbeAnswer {
    admin.pages.ready.get(probes::readiness(&admin)).await
}

async fn serving(admin: State<Arc<Admin>>) -> ProbeAnswer {
    admin.pages.serving.get(probes::serving(&admin)).await
}

async fn metrics(admin: State<Arc<Admin>>) -> impl IntoResponse {
    let page = admin.pages.metrics.get(async {
        let (mut status, layout) = (admin.status().await, admin.layout());
        let (region, inboxes) = (&layout.cluster.nodes()[admin.index].region, &layout.inboxes);
        status.roles.retain(|role| inboxes.contains_key(&role.peer));
        admin.metrics.render(region, &status, inboxes, admin.transport.queued_bytes()).into()
    });
    ([(CONTENT_TYPE, OPEN_METRICS)], page.await)
}

async fn status(admin: State<Arc<Admin>>, RawQuery(query): RawQuery) -> impl IntoResponse {
    let has_counters = query.as_deref() == Some("tallies");
    let page = admin.pages.status[usize::from(has_counters)].get(async {
        let tallies = has_counters.then(|| admin.metrics.counters());
        let status = NodeStatus { tallies, ..admin.status().await };
        serde_json::to_vec(&status).expect("a status can be written as JSON").into()
    });
    ([(CONTENT_TYPE, "application/json")], page.await)
}

async fn command(
    admin: State<Arc<Admin>>,
    Json(AdminRequest { cluster, to, order: command }): Json<AdminRequest>,
) -> Result<Json<()>, (StatusCode, String)> {
    if cluster != admin.cluster().id() || admin.cluster().host(to) != Some(admin.index) {
        return Err((StatusCode::BAD_REQUEST, format!("{to} of that cluster does not run here")));
    }
    tracing::info!(role = %RoleName::from(to), ?command, "received an admin command");
    let taken = admin.command(to, command).then_some(Json(()));
    taken.ok_or_else(|| (StatusCode::SERVICE_UNAVAILABLE, format!("{to} is overloaded")))
}
