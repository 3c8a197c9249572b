//! How commands and consoles have a demo break and heal its cluster.
//!
//! The demo owns the nodes and the links, so it is the demo that is asked. It leaves its address
//! in a file beside the cluster file.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use axum::extract::State;
use axum::http::StatusCode;
use axum::routing::post;
use axum::{Json, Router};
use meridian_front::Gate;
use meridian_model::ClusterId;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;

use crate::{Fault, FaultKind, LocalCluster, http};

const PATH: &str = "/control";
const CONNECTIONS: usize = 64;
/// A disk may have to be copied.
const FAULT_PATIENCE: Duration = Duration::from_secs(300);
const LIST_PATIENCE: Duration = Duration::from_secs(3);

/// A fault that is yet to be injected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lever {
    pub kind: FaultKind,
    pub target: String,
}

#[derive(Serialize, Deserialize)]
struct Request {
    cluster: ClusterId,
    /// `None` heals.
    fault: Option<Lever>,
}

/// The way to the demo that runs a cluster, if one does.
pub struct Control {
    cluster: ClusterId,
    address_file: PathBuf,
}

impl Control {
    pub fn beside(cluster_file: &Path, cluster: ClusterId) -> Self {
        Self { cluster, address_file: cluster_file.with_file_name("control") }
    }

    /// The demo's end.
    pub async fn listen(local: Arc<LocalCluster>) -> Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?.to_string();
        let control = Self::beside(local.cluster_file(), local.cluster().id());
        std::fs::write(control.address_file, &address)?;
        let list = async |local: State<Arc<LocalCluster>>| Json(local.faults());
        let routes = Router::new().route(PATH, post(obey).get(list)).with_state(local);
        tokio::spawn(meridian_front::serve(listener, routes, Gate::plain(&address), CONNECTIONS));
        Ok(())
    }

    pub fn exists(&self) -> bool {
        self.address_file.exists()
    }

    /// Injects `fault`, or heals everything. Gives the faults that began or ended.
    pub async fn pull(&self, fault: Option<Lever>) -> Result<Vec<Fault>> {
        let (address, request) = (self.address()?, Request { cluster: self.cluster, fault });
        http::post(&address, PATH, &request, FAULT_PATIENCE).await.context("the demo did not do it")
    }

    /// Those that have not been healed.
    pub async fn faults(&self) -> Result<Vec<Fault>> {
        http::get(&self.address()?, PATH, LIST_PATIENCE).await
    }

    fn address(&self) -> Result<String> {
        std::fs::read_to_string(&self.address_file)
            .context("faults are only for a cluster that `meridian demo` is running")
    }
}

async fn obey(
    State(local): State<Arc<LocalCluster>>,
    Json(request): Json<Request>,
) -> Result<Json<Vec<Fault>>, (StatusCode, String)> {
    // In a task of its own, so that a caller who hangs up cannot leave a fault half made.
    let done = tokio::spawn(async move {
        ensure!(request.cluster == local.cluster().id(), "this is another cluster's demo");
        if let Some(Lever { kind, target }) = request.fault {
            return Ok(vec![local.inject(kind, &target).await?]);
        }
        let healed = local.heal().await?;
        local.restart_crashed().await?;
        Ok(healed)
    });
    let done = done.await.unwrap_or_else(|error| Err(error.into()));
    done.map(Json).map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))
}
