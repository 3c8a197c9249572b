//! `meridian purge`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use meridian_admin::{Purge, confirm};
use meridian_api::verify;
use meridian_model::Cluster;
use meridian_model::cluster::Membership;
use serde_json::{Value, json};

use super::ledger::{Cutoff, Ledger, VouchArgs};
use super::{REVIVED_ADVICE, abridged, listing};
use crate::calls::ConnectionArgs;
use crate::changes::{name_obstacles, show_new};
use crate::context::{Exit, GlobalArgs};
use crate::output::note;

const SHOW_EVERY: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(
    after_help = "It needs room for a second copy of every store, and may be run again after any \
interruption. It exits with 1 if an erased entity has come back, and is not vouched for. \
See docs/guide/erasure.md."
)]
pub(crate) struct PurgeArgs {
    /// Purge what was erased by then: `now`, an age such as 12h, or a time such as 2027-01-05T14:30:00Z.
    /// Watches from before the last such erasure become too old
    #[arg(long, value_name = "TIME", default_value = "1d")]
    through: Cutoff,
    #[command(flatten)]
    vouch: VouchArgs,
    #[command(flatten)]
    connection: ConnectionArgs,
}

pub(crate) async fn purge(context: &GlobalArgs, args: PurgeArgs) -> Result<Exit> {
    let (vouched, known) = (args.vouch.read()?, context.load_cluster()?);
    name_obstacles(&known);
    let cluster = Arc::new(confirm(&known).await?);
    let (json, text) = purge_what_is_due(context, &cluster, &args).await?;
    // Any region's backlog has been merged by now.
    let ledger = Ledger::read(&cluster, &args.connection).await?;
    let revived = vouched.others(&ledger.written_again().await?);
    if !revived.is_empty() {
        note(text.trim_end());
        bail!(
            "all that was due is purged, but these erased entities have been written again, perhaps \
             with old values: {}; {REVIVED_ADVICE}",
            listing(&revived)
        );
    }
    context.print(&json, &text);
    Ok(Exit::Success)
}

/// Returns the result, as JSON and as text.
async fn purge_what_is_due(
    context: &GlobalArgs,
    cluster: &Arc<Cluster>,
    args: &PurgeArgs,
) -> Result<(Value, String)> {
    let ledger = Ledger::read(cluster, &args.connection).await?;
    let due = ledger.due(args.through).await?;
    let (mut shown, mut shown_at) = (BTreeSet::new(), None::<Instant>);
    let mut show = |waits: Vec<String>| {
        if !waits.is_empty() && shown_at.is_none_or(|at| at.elapsed() >= SHOW_EVERY) {
            shown_at = Some(Instant::now());
            show_new(abridged(waits), &mut shown);
        }
    };
    let wanted = due.iter().map(|it| it.position).max().unwrap_or_default();
    let mut purge = Purge::begin(cluster, wanted, &mut show).await?;
    let through = purge.through;
    if through.is_zero() {
        let text = format!("Nothing is due to be purged. {}", left(ledger.unpurged().count()));
        return Ok((json!({"purged_through": ledger.purged_through, "purged": 0}), text));
    }
    crate::remains::check_removed_nodes(purge.cluster())?;
    purge.replace_sets().await?;
    context.remember(purge.cluster());
    if through > cluster.purged_through() {
        note(format_args!("verifying the new shards"));
        let copies = ledger.client.verify().await.context("cannot verify the new shards")?.copies;
        ensure!(verify::is_sound(&copies), "the new shards are not sound: see `meridian verify`");
    }
    let cluster = purge.clear_nodes().await?;
    context.remember(&cluster);

    let purged = ledger.unpurged().filter(|it| it.position <= through).count();
    let nodes = cluster.nodes().iter().enumerate();
    let removed = nodes.filter(|(node, _)| cluster.membership(*node) == Membership::Removed);
    let removed = Vec::from_iter(removed.map(|(_, node)| node.name.as_str()));
    let mut text = format!(
        "No node has a value that was erased through position {through}. {}\n\
         Back up to a new folder, and then delete the older backups.\n",
        left(ledger.unpurged().count() - purged)
    );
    if cluster.nodes().iter().any(|node| node.postgres.is_some()) {
        text += "PostgreSQL keeps deleted rows in its files until `VACUUM FULL`, and in its WAL.\n";
    }
    if !removed.is_empty() {
        text += &format!("Wipe the disks of the nodes that were removed: {}.", removed.join(", "));
    }
    Ok((json!({"purged_through": through, "purged": purged, "removed_nodes": removed}), text))
}

fn left(count: usize) -> String {
    match count {
        0 => "No erasure is left.".into(),
        1 => "One later erasure is left.".into(),
        _ => format!("{count} later erasures are left."),
    }
}
