//! `meridian reshard`: splits and merges the shards of a running cluster's stores.
//!
//! The command only asks for the new shards, and then watches them. So the change goes on if it is
//! interrupted, and running it again takes up the watch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use meridian_admin::{ClusterStatus, SetSummary, amend};
use meridian_model::cluster::{Change, SetStage, ShardSet, Version};
use meridian_model::{Attributes, Cluster, StoreKind};
use serde_json::json;
use tokio::time::sleep;

use crate::changes::{POLL, await_open_regions, name_obstacles, poll, show_new};
use crate::context::{Exit, GlobalArgs};

/// Progress is also shown whenever a stage ends.
const SHOW_EVERY: Duration = Duration::from_secs(5);
/// A node may answer the command, and yet be cut off from the hubs, or be stuck on its disk.
const SPREAD_PATIENCE: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[group(required = true, multiple = true)]
pub(crate) struct ReshardArgs {
    /// Shards of the key-value store. Each count is a multiple of the cluster's stripes
    #[arg(long, value_name = "N")]
    kv: Option<u16>,
    /// Shards of the index
    #[arg(long, value_name = "N")]
    index: Option<u16>,
    /// Shards of the archive
    #[arg(long, value_name = "N")]
    archive: Option<u16>,
    /// Shards of the stream
    #[arg(long, value_name = "N")]
    stream: Option<u16>,
    /// Give up all the shards and indexes that are still being built
    #[arg(long, conflicts_with_all = ["kv", "index", "archive", "stream"])]
    abandon: bool,
}

/// A set's count of shards, and its [attributes](ShardSet::attributes).
pub(crate) type Shape = (u16, Attributes);

pub(crate) async fn run(context: &GlobalArgs, args: ReshardArgs) -> Result<Exit> {
    let counts = [args.kv, args.index, args.archive, args.stream];
    let cluster = if args.abandon {
        let draft = |cluster: &Cluster| {
            let building = StoreKind::ALL.into_iter().filter(|it| cluster.building(*it).is_some());
            Ok(building.map(Change::AbandonSet).collect())
        };
        Arc::new(amend(&context.load_cluster()?, draft).await?)
    } else {
        let wanted = |set: &ShardSet| Some((counts[set.kind as usize]?, set.attributes.clone()));
        replace_sets(context.load_cluster()?, &wanted).await?
    };
    context.remember(&cluster);
    let counts = shard_counts(&cluster);
    let listed = Vec::from_iter(counts.iter().map(|(kind, count)| format!("{count} {kind}")));
    context.print(&json!({"shards": counts}), &format!("The shards are {}.", listed.join(", ")));
    Ok(Exit::Success)
}

pub(crate) fn shard_counts(cluster: &Cluster) -> BTreeMap<StoreKind, u16> {
    StoreKind::ALL.map(|kind| (kind, cluster.serving(kind).count)).into()
}

/// Gives each store the shape that is `wanted` in place of its serving set's, if any is. Returns once
/// that serves, and every node that answers has switched to it or has had time to.
pub(crate) async fn replace_sets(
    known: Cluster,
    wanted: &dyn Fn(&ShardSet) -> Option<Shape>,
) -> Result<Arc<Cluster>> {
    name_obstacles(&known);
    let (mut status, mut shown) = (ClusterStatus::take(&Arc::new(known)).await, BTreeSet::new());
    let mut last_shown = None::<(Version, Instant)>;
    let mut poll_again = async |status: ClusterStatus| {
        let version = status.cluster.version();
        if last_shown.is_none_or(|(of, at)| of != version || at.elapsed() >= SHOW_EVERY) {
            let own = status.cluster.changing_sets().filter(|set| wanted(set).is_some());
            show_new(own.map(|set| SetSummary::of(&status, set).to_string()).collect(), &mut shown);
            last_shown = Some((version, Instant::now()));
        }
        sleep(2 * POLL).await;
        poll(&status.cluster, |_| true).await
    };
    if !unbuilt(&status.cluster, wanted)?.is_empty() {
        let regions = Vec::from_iter(status.cluster.regions());
        status = await_open_regions(status, &regions).await?;
    }
    while unbuilt(&status.cluster, wanted)?.keys().any(|it| status.cluster.awaits_retirement(*it)) {
        status = poll_again(status).await?;
    }
    let draft = |cluster: &Cluster| {
        let mut plan = meridian_steward::Placement::new(cluster, status.silent(), status.disks());
        for (kind, (count, attributes)) in unbuilt(cluster, wanted)? {
            plan.build(kind, count, attributes)?;
        }
        Ok(plan.changes)
    };
    let begun = Arc::new(amend(&status.cluster, draft).await?);
    let (mut status, mut switched) = (ClusterStatus::take(&begun).await, None);
    let own = StoreKind::ALL.map(|kind| begun.eventual_set(kind));
    loop {
        let own = own.iter().filter(|set| wanted(set).is_some());
        let firsts = own.filter_map(|set| set.roles().next());
        let stages = Vec::from_iter(firsts.filter_map(|it| Some(status.cluster.set_of(it)?.stage)));
        ensure!(
            !stages.contains(&SetStage::Gone),
            "it was given up, by `reshard --abandon` or because one of its nodes stayed low on disk"
        );
        if !stages.contains(&SetStage::Building) {
            let (switched, at) =
                *switched.get_or_insert((status.cluster.version(), Instant::now()));
            if status.nodes.iter().flatten().all(|node| node.configuration >= switched)
                || at.elapsed() >= SPREAD_PATIENCE
            {
                return Ok(status.cluster);
            }
        }
        status = poll_again(status).await?;
    }
}

/// The shapes that are wanted, and that no set has which serves or is building. Fails if one cannot be built.
fn unbuilt(
    cluster: &Cluster,
    wanted: &dyn Fn(&ShardSet) -> Option<Shape>,
) -> Result<BTreeMap<StoreKind, Shape>> {
    let mut shapes = BTreeMap::new();
    for kind in StoreKind::ALL {
        let coming = cluster.eventual_set(kind);
        let is_new = |it: &Shape| (it.0, &it.1) != (coming.count, &coming.attributes);
        if let Some((count, attributes)) = wanted(cluster.serving(kind)).filter(is_new) {
            cluster.may_build(kind, count.into(), &attributes)?;
            shapes.insert(kind, (count, attributes));
        }
    }
    Ok(shapes)
}
