//! `meridian vouch`: an operator's word that the disks of a region's running nodes are intact.

use std::sync::Arc;

use anyhow::Result;
use meridian_admin::ClusterStatus;
use serde_json::json;

use crate::context::{Exit, GlobalArgs};

#[derive(clap::Args)]
#[command(
    after_help = "Run this when `meridian status` says to. First stop any node of the region that was \
put back to a snapshot or a backup, and any machine that has been replaced or cloned: otherwise \
acked writes and verdicts could be lost. It holds for each node until that next restarts. If the \
log has stopped for want of a replica that is moving, that is first given back to its old node. See \
docs/operations/runbook.md."
)]
pub(crate) struct VouchArgs {
    region: String,
    /// This node's process has ended: it is not merely frozen or cut off. The command says when it
    /// needs to know
    #[arg(long, value_name = "NODE")]
    stopped: Vec<String>,
}

pub(crate) async fn run(context: &GlobalArgs, args: VouchArgs) -> Result<Exit> {
    let (name, cluster) = (args.region, Arc::new(context.load_cluster()?));
    let Some(region) = cluster.region_named(&name) else {
        return Ok(context.usage_error(&format!("the cluster has no region called {name:?}")));
    };
    let named = |node| cluster.node_named(node).ok_or(node);
    let stopped: Vec<usize> = match args.stopped.iter().map(String::as_str).map(named).collect() {
        Ok(stopped) => stopped,
        Err(node) => {
            return Ok(context.usage_error(&format!("the cluster has no node called {node:?}")));
        }
    };
    let polled =
        meridian_admin::recall_stranded_replica(ClusterStatus::take(&cluster).await, region)
            .await?;
    let replicas = meridian_admin::vouch(&polled, region, &stopped).await?;
    let text = format!(
        "{replicas} replicas of {name} have been told that their disks are intact. `meridian status` shows whether anything still waits."
    );
    context.print(&json!({"region": name, "replicas": replicas}), &text);
    Ok(Exit::Success)
}
