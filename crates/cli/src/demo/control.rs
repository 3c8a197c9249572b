//! `meridian fault` and `meridian heal`, and the demo's end of them.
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
use meridian_local::{Fault, FaultKind, LocalCluster, Target, http};
use meridian_model::ClusterId;
use serde::{Deserialize, Serialize};
use serde_json::json;
use tokio::net::TcpListener;

use crate::context::{Context, Exit};

const PATH: &str = "/control";
const CONNECTIONS: usize = 64;
/// A disk may have to be copied.
const PATIENCE: Duration = Duration::from_secs(300);

#[derive(Clone, Debug, clap::Args, Serialize, Deserialize)]
pub(crate) struct FaultArgs {
    /// cut, cut_link, kill, pause, power_loss, wipe, old_disk or lag
    kind: FaultKind,
    /// A region, a link (east-west), a node, all; or one of any, log, stripe, merger, certifier,
    /// kv, index, archive, stream and gateway, optionally in one region (west/kv)
    target: String,
}

#[derive(Serialize, Deserialize)]
struct Request {
    cluster: ClusterId,
    /// `None` heals.
    fault: Option<FaultArgs>,
}

pub(super) async fn listen(local: Arc<LocalCluster>) -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let address = listener.local_addr()?.to_string();
    std::fs::write(address_file(local.cluster_file()), &address)?;
    let routes = Router::new().route(PATH, post(obey)).with_state(local);
    tokio::spawn(meridian_front::serve(listener, routes, Gate::plain(&address), CONNECTIONS));
    Ok(())
}

async fn obey(
    State(local): State<Arc<LocalCluster>>,
    Json(request): Json<Request>,
) -> Result<Json<Vec<Fault>>, (StatusCode, String)> {
    // In a task of its own, so that a caller who hangs up cannot leave a fault half made.
    let done = tokio::spawn(async move {
        ensure!(request.cluster == local.cluster().id(), "this is another cluster's demo");
        if let Some(FaultArgs { kind, target }) = request.fault {
            return Ok(vec![local.inject(kind, &target).await?]);
        }
        let healed = local.heal().await?;
        local.restart_crashed().await?;
        Ok(healed)
    });
    let done = done.await.unwrap_or_else(|error| Err(error.into()));
    done.map(Json).map_err(|error| (StatusCode::BAD_REQUEST, format!("{error:#}")))
}

/// Injects `fault`, or heals everything.
pub(crate) async fn run(context: &Context, fault: Option<FaultArgs>) -> Result<Exit> {
    let cluster = context.load_cluster()?;
    if let Some(Err(error)) = fault.as_ref().map(|fault| Target::parse(&cluster, &fault.target)) {
        return Ok(context.misuse(&error.to_string()));
    }
    let address = std::fs::read_to_string(address_file(&context.cluster_path()?))
        .context("faults are only for a cluster that `meridian demo` is running")?;
    let is_heal = fault.is_none();
    let request = Request { cluster: cluster.id(), fault };
    let faults: Vec<Fault> =
        http::post(&address, PATH, &request, PATIENCE).await.context("the demo did not do it")?;

    let (mut listed, mut text) = (Vec::new(), String::new());
    for Fault { kind, target, nodes, .. } in &faults {
        let nodes: Vec<&str> =
            nodes.iter().map(|node| cluster.nodes()[*node].name.as_str()).collect();
        let verb = if is_heal { "Healed" } else { "Started" };
        text += &format!("{verb} {kind} {target}, on {}.\n", nodes.join(", "));
        listed.push(json!({"kind": kind, "target": target, "nodes": nodes}));
    }
    match faults.first() {
        None => text += "There was no fault to heal.",
        Some(_) if is_heal => {}
        Some(fault) if fault.kind == FaultKind::PowerLoss => {
            text += "On one machine that is only a kill. `meridian heal` ends it.";
        }
        Some(_) => text += "`meridian heal` ends it.",
    }
    context.print(&json!({ "faults": listed }), &text);
    Ok(Exit::Success)
}

fn address_file(cluster_file: &Path) -> PathBuf {
    cluster_file.with_file_name("control")
}
