//! The demo's control endpoint, through which commands and the console inject and heal faults.
//!
//! The demo owns the node processes and the relays, so faults go through it. It writes its address
//! to a file beside the cluster file. The endpoint is authenticated like any node's: in a secured
//! cluster it uses TLS, and only an administrator may inject or heal a fault.

use std::convert::Infallible;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use futures_util::future::BoxFuture;
use meridian_admin::console::Demo;
use meridian_admin::http::{self, HttpEndpoint};
use meridian_api::trust::{Keyring, Secrets};
use meridian_model::cluster::NodeConfig;
use meridian_model::{ClusterId, Credentials};
use meridian_server::STATUS_PATH;
use meridian_server::front::{Authenticator, serve};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::net::TcpListener;

use super::{FaultSpec, InjectedFault, LocalCluster};

const PATH: &str = "/control";
const MACHINES_PATH: &str = "/machines";
const CONNECTIONS: usize = 64;
/// A disk may have to be copied.
const FAULT_TIMEOUT: Duration = Duration::from_secs(300);
/// A `start --join` that was waiting for its node to be added has this long to take its place.
const JOINER_HEAD_START: Duration = Duration::from_secs(1);
const LIST_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Serialize, Deserialize)]
struct ControlRequest {
    cluster: ClusterId,
    /// `None` heals.
    fault: Option<FaultSpec>,
}

/// A client of the demo that runs a cluster, if one does.
pub struct DemoControl {
    cluster: ClusterId,
    address_file: PathBuf,
}

impl DemoControl {
    pub fn beside(cluster_file: &Path, cluster: ClusterId) -> Self {
        Self { cluster, address_file: cluster_file.with_file_name("control") }
    }

    /// The demo's end. What it returns answers the commands, and starts the nodes that they add.
    pub async fn listen(local: Arc<LocalCluster>) -> Result<impl Future<Output = Infallible>> {
        // A secured demo's certificates name its nodes' address, and no other on loopback.
        let beside_nodes: SocketAddr = local.cluster().nodes()[0].api.parse()?;
        let listener = TcpListener::bind((beside_nodes.ip(), 0)).await?;
        let address = listener.local_addr()?.to_string();
        let control = Self::beside(local.cluster_file(), local.cluster().id());
        std::fs::write(control.address_file, &address)?;
        let list = async |local: State<Arc<LocalCluster>>| Json(local.faults());
        let authenticator = authenticator(&local, &address)?;
        // The authenticator lets a monitor ask for a status, and keeps other paths for administrators.
        let routes = Router::new()
            .route(PATH, post(handle))
            .route(MACHINES_PATH, post(provide))
            .route(STATUS_PATH, get(list));
        let routes = routes.with_state(Arc::clone(&local));
        Ok(async move {
            tokio::select! {
                never = serve(listener, routes, authenticator, CONNECTIONS) => never,
                never = start_newcomers(&local) => never,
            }
        })
    }

    /// Injects `fault`, or heals everything. Gives the faults that began or ended.
    pub async fn inject(
        &self,
        fault: Option<FaultSpec>,
        credentials: Option<&Credentials>,
    ) -> Result<Vec<InjectedFault>> {
        let (address, request) = (self.address()?, ControlRequest { cluster: self.cluster, fault });
        let demo = HttpEndpoint { address: &address, credentials };
        http::post(demo, PATH, &request, FAULT_TIMEOUT).await.context("the demo did not do it")
    }

    /// See [`LocalCluster::provide`].
    pub async fn provide(
        &self,
        node: &NodeConfig,
        credentials: Option<&Credentials>,
    ) -> Result<NodeConfig> {
        let demo = HttpEndpoint { address: &self.address()?, credentials };
        http::post(demo, MACHINES_PATH, node, LIST_TIMEOUT).await.context("the demo did not do it")
    }

    fn address(&self) -> Result<String> {
        std::fs::read_to_string(&self.address_file)
            .context("faults are only for a cluster that `meridian demo` is running")
    }
}

impl Demo for DemoControl {
    fn is_running(&self) -> bool {
        self.address_file.exists()
    }

    fn set_fault<'a>(
        &'a self,
        fault: Option<Value>,
        credentials: Option<&'a Credentials>,
    ) -> BoxFuture<'a, Result<()>> {
        Box::pin(async move {
            let fault = fault.map(serde_json::from_value).transpose()?;
            self.inject(fault, credentials).await.map(drop)
        })
    }

    fn faults<'a>(
        &'a self,
        credentials: Option<&'a Credentials>,
    ) -> BoxFuture<'a, Result<Vec<Value>>> {
        Box::pin(async move {
            let demo = HttpEndpoint { address: &self.address()?, credentials };
            http::get(demo, STATUS_PATH, LIST_TIMEOUT).await
        })
    }
}

async fn start_newcomers(local: &LocalCluster) -> Infallible {
    let mut started = local.cluster().nodes().len();
    loop {
        let count = local.follow().await.map_or(started, |cluster| cluster.nodes().len());
        tokio::time::sleep(JOINER_HEAD_START).await;
        while started < count && local.start_newcomer(started).await.is_ok() {
            started += 1;
        }
    }
}

/// A secured demo shows its first node's certificate, which is for the same host.
fn authenticator(local: &LocalCluster, address: &str) -> Result<Authenticator> {
    let cluster = local.cluster();
    if !cluster.is_secure() {
        return Ok(Authenticator::plain(address));
    }
    let secrets = Secrets::beside(local.cluster_file());
    let keyring = Keyring::open(secrets, cluster.id(), &cluster.nodes()[0].name)?;
    let authenticator =
        Authenticator::secured(Arc::clone(&keyring), tokio::runtime::Handle::current());
    std::thread::Builder::new().name("keyring".into()).spawn(move || keyring.reload_forever())?;
    Ok(authenticator)
}

async fn provide(
    State(local): State<Arc<LocalCluster>>,
    Json(node): Json<NodeConfig>,
) -> Result<Json<NodeConfig>, (StatusCode, String)> {
    local.provide(&node).map(Json).map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))
}

async fn handle(
    State(local): State<Arc<LocalCluster>>,
    Json(request): Json<ControlRequest>,
) -> Result<Json<Vec<InjectedFault>>, (StatusCode, String)> {
    // In a task of its own, so that a caller who hangs up cannot leave a fault half made.
    let done = tokio::spawn(async move {
        ensure!(request.cluster == local.cluster().id(), "this is another cluster's demo");
        if let Some(spec) = request.fault {
            return Ok(vec![local.inject(&spec).await?]);
        }
        let healed = local.heal().await?;
        local.restart_crashed().await?;
        Ok(healed)
    });
    let done = done.await.unwrap_or_else(|error| Err(error.into()));
    done.map(Json).map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))
}
