//! `meridian backup`: copies a running cluster's history to a folder or to S3, or checks such a copy.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use indicatif::{HumanBytes, ProgressBar, ProgressFinish, ProgressStyle};
use meridian_stores::backup::{Backup, BackupSummary, Location};
use serde_json::json;

use crate::changes::name_obstacles;
use crate::context::{Exit, GlobalArgs};

#[derive(clap::Args)]
#[command(after_help = "DIR may be s3://BUCKET/PREFIX, on the server that the AWS_* variables \
describe. See docs/operations/backups.md.")]
pub(crate) struct BackupArgs {
    /// Where the backup is kept. Only what it lacks is copied
    #[arg(long, value_name = "DIR", required_unless_present = "check")]
    to: Option<String>,
    /// Read this region's copies while they answer [default: the first region]
    #[arg(long, value_name = "NAME")]
    region: Option<String>,
    /// Read all of a backup against its checksums. This needs no cluster
    #[arg(long, value_name = "DIR", conflicts_with_all = ["to", "region"])]
    check: Option<String>,
}

pub(crate) async fn run(context: &GlobalArgs, args: BackupArgs) -> Result<Exit> {
    let Some(to) = args.to else {
        return check(context, &Location::parse(&args.check.expect("one of them is required"))?);
    };
    let (location, cluster) = (Location::parse(&to)?, Arc::new(context.load_cluster()?));
    let region = args.region.map(|name| cluster.region_named(&name).ok_or(name)).transpose();
    let region = match region {
        Ok(region) => region,
        Err(name) => {
            return Ok(context.usage_error(&format!("the cluster has no region called {name:?}")));
        }
    };
    name_obstacles(&cluster);
    let bar = byte_counter("backing up");
    let progress = |bytes| bar.inc(bytes as u64);
    let summary = meridian_admin::back_up(&cluster, &location, region, &progress).await?;
    Ok(report(context, &summary, bar, &format!("Backed up to {location}"), "copied"))
}

fn check(context: &GlobalArgs, location: &Location) -> Result<Exit> {
    let (backup, bar) = (Backup::open(location)?, byte_counter("checking"));
    bar.set_message(format!("checking about {}", HumanBytes(backup.bytes())));
    backup.check(|bytes| bar.inc(bytes as u64))?;
    Ok(report(context, &backup.summary, bar, &format!("{location} is intact"), "read"))
}

/// It is drawn only on a terminal, and is cleared when it is dropped.
pub(crate) fn byte_counter(message: &'static str) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg}: {bytes} in {elapsed}");
    let bar = ProgressBar::no_length().with_style(style.expect("the template is well formed"));
    let bar = bar.with_message(message).with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_secs(1));
    bar
}

fn report(
    context: &GlobalArgs,
    summary: &BackupSummary,
    bar: ProgressBar,
    outcome: &str,
    verb: &str,
) -> Exit {
    let (position, bytes) = (summary.position, bar.position());
    bar.finish_and_clear();
    let time = summary.time.map(|time| time.to_string());
    let until = time.as_ref().map(|time| format!(" and {time}")).unwrap_or_default();
    let text =
        format!("{outcome}, through position {position}{until}; {verb} {}.", HumanBytes(bytes));
    context.print(&json!({"position": position, "time": time, "bytes": bytes}), &text);
    Exit::Success
}
