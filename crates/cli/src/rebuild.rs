//! `meridian rebuild`: starts a destroyed region again from the other two.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde_json::json;

use crate::context::{Exit, GlobalArgs};

#[derive(clap::Args)]
#[command(after_help = "First start all of the region's nodes, with empty folders. Regional acks \
that it had not yet merged are lost for ever; nothing else is. See docs/operations/runbook.md.")]
pub(crate) struct RebuildArgs {
    region: String,
    /// How long to wait for any one step. If it gives up, it is safe to run it again
    #[arg(long, value_name = "SECONDS", default_value_t = 120)]
    timeout: u64,
}

pub(crate) async fn run(context: &GlobalArgs, args: RebuildArgs) -> Result<Exit> {
    let RebuildArgs { region: name, timeout } = args;
    let cluster = Arc::new(context.load_cluster()?);
    let Some(region) = cluster.region_named(&name) else {
        return Ok(context.usage_error(&format!("the cluster has no region called {name:?}")));
    };
    let progress = |awaited: &str| {
        if !context.json {
            crate::output::note(format_args!("Waiting for {awaited}."));
        }
    };
    let timeout = Duration::from_secs(timeout);
    let epoch = meridian_admin::rebuild(&cluster, region, timeout, progress).await?;
    let text = format!(
        "{name} is open, in epoch {epoch}. Its stores refill by themselves; `meridian status` shows \
         how far they are."
    );
    context.print(&json!({"region": name, "epoch": epoch}), &text);
    Ok(Exit::Success)
}
