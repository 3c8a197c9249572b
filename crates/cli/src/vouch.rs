//! `meridian vouch`: an operator's word that a restarted region's disks are intact.

use std::sync::Arc;

use anyhow::Result;
use meridian_admin::ClusterStatus;
use serde_json::json;

use crate::context::{Exit, GlobalArgs};

#[derive(clap::Args)]
#[command(
    after_help = "Never run this for a region that came back from snapshots or backups: acked \
writes and verdicts could be lost. It holds until the region next restarts. See \
docs/operations/runbook.md."
)]
pub(crate) struct VouchArgs {
    region: String,
}

pub(crate) async fn run(context: &GlobalArgs, args: VouchArgs) -> Result<Exit> {
    let (name, cluster) = (args.region, Arc::new(context.load_cluster()?));
    let Some(region) = cluster.region_named(&name) else {
        return Ok(context.usage_error(&format!("the cluster has no region called {name:?}")));
    };
    let replicas = meridian_admin::vouch(&ClusterStatus::take(&cluster).await, region).await?;
    let text = format!("{replicas} replicas of {name} now take its disks to be intact.");
    context.print(&json!({"region": name, "replicas": replicas}), &text);
    Ok(Exit::Success)
}
