//! `meridian upgrade`: the last step of a rolling upgrade.

use std::sync::Arc;

use anyhow::Result;
use meridian_admin::finish_upgrade;
use serde_json::json;

use crate::context::{Exit, GlobalArgs};

#[derive(clap::Subcommand)]
pub(crate) enum UpgradeCommand {
    /// Switch to the newest formats, once every node runs the new release. Until then, any can go back.
    Finish {
        /// Go on though writes from before release 0.4.0 will pass for erasures.
        #[arg(long)]
        vouch: bool,
    },
}

pub(crate) async fn run(
    context: &GlobalArgs,
    UpgradeCommand::Finish { vouch }: UpgradeCommand,
) -> Result<Exit> {
    let (status, has_changed) = finish_upgrade(&Arc::new(context.load_cluster()?), vouch).await?;
    let edition = status.cluster.editions().written;
    let text = if has_changed {
        format!("The upgrade is finished. The cluster writes edition {edition} of the formats.")
    } else {
        format!(
            "The cluster already writes edition {edition} of the formats, and no node that answers knows a later one."
        )
    };
    context.print(&json!({"edition": edition, "changed": has_changed}), &text);
    Ok(Exit::Success)
}
