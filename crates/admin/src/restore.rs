//! Fills an empty cluster from a backup.
//!
//! 1. The history is staged on the archive's copies. Until the next step, nothing has changed.
//! 2. One entry begins the log with it.
//! 3. The archives adopt what they have staged, and the other stores replay that.
//!
//! Each step is chosen from the cluster's status, so a restore that was interrupted can be run again.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures_util::future::join_all;
use meridian_model::{Cluster, Peer, Position, Restore, RestoredHistory, Shard, StoreKind};
use meridian_protocol::status::{Status, StoreActivity, StoreStatus};
use meridian_protocol::{AdminCommand, RegionHealth};
use meridian_server::backups::{
    ArchiveCopy, ChunkHeader, STAGE_BYTES, STAGE_PATH, StageHeader, frame,
};
use meridian_stores::backup::Backup;
use meridian_stores::{Chunk, Tuning};
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::archives::{copies_of, for_shards, host_of};
use crate::http::{self, AdminConnection};
use crate::{ClusterStatus, POLL, send_command, wait_for};

const OPEN_TIMEOUT: Duration = Duration::from_secs(15);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy)]
pub enum RestoreProgress {
    /// So many more bytes have reached the cluster.
    Sent(usize),
    /// So many of the stores have saved the restored state.
    Built { stores: usize, of: usize },
}

/// Returns once every store on a node that answers has saved the history, and each shard has one.
pub async fn restore(
    cluster: &Arc<Cluster>,
    backup: &Arc<Backup>,
    history: RestoredHistory,
    progress: &(dyn Fn(RestoreProgress) + Sync),
) -> Result<Restore> {
    let stage = async |shard| stage(cluster, backup, (history, shard), progress).await;
    let restore = match logged(&until_open(cluster, backup).await?, history)? {
        Some(restore) => restore,
        None => {
            for_shards(cluster.shards(StoreKind::Archive), &stage).await?;
            begin_log(cluster, backup, history).await?
        }
    };
    loop {
        let polled = ClusterStatus::take(cluster).await;
        if is_built(&polled, restore, progress) {
            return Ok(restore);
        }
        ask_to_save(&polled, restore.at).await;
        let shards = cluster.shards(StoreKind::Archive);
        for_shards(shards.filter(|shard| is_unstaged(&polled, *shard)), &stage).await?;
        tokio::time::sleep(4 * POLL).await;
    }
}

/// Time must not run backwards from the history to the new log.
async fn until_open(cluster: &Arc<Cluster>, backup: &Backup) -> Result<ClusterStatus> {
    let is_open = |polled: &ClusterStatus| {
        let gateway = polled.newest_gateway().map(|(_, gateway)| gateway);
        gateway.is_some_and(|it| it.health == RegionHealth::Open && it.date > backup.summary.time)
    };
    let polled = wait_for(cluster, OPEN_TIMEOUT, is_open).await;
    polled
        .context("the cluster must be founded and running, with clocks that are past the backup's")
}

/// The entry of an earlier run. It is an error if the log has begun with anything else.
fn logged(polled: &ClusterStatus, history: RestoredHistory) -> Result<Option<Restore>> {
    let restore = polled.newest_gateway().and_then(|(_, gateway)| gateway.restore);
    let restore = restore.filter(|restore| restore.history == history);
    ensure!(
        restore.is_some() || polled.head() == Position::ZERO,
        "this cluster is not empty, so nothing was changed: restore into a new one"
    );
    Ok(restore)
}

async fn begin_log(
    cluster: &Arc<Cluster>,
    backup: &Backup,
    history: RestoredHistory,
) -> Result<Restore> {
    let polled = until_open(cluster, backup).await?;
    if let Some(restore) = logged(&polled, history)? {
        return Ok(restore);
    }
    let (gateway, status) = polled.newest_gateway().expect("one is open");
    let restore = Restore::new(history, backup.last_known(), status.date.expect("it has a date"));
    let (server, body) = (host_of(cluster, gateway)?, json!({"recipe": restore.recipe()}));
    let logged = http::post::<IgnoredAny>(server, "/v1/import", &body, REQUEST_TIMEOUT).await;
    logged.map(|_| restore).context("the restore may not have been logged: run this again")
}

/// Sends a shard's history to all of its copies. One is enough, since it can seed the others.
async fn stage(
    cluster: &Arc<Cluster>,
    backup: &Arc<Backup>,
    (history, shard): (RestoredHistory, Shard),
    progress: &(dyn Fn(RestoreProgress) + Sync),
) -> Result<()> {
    let wanted = (cluster.shard_buckets(StoreKind::Archive, shard), history.through);
    let (backup, (sender, mut chunks)) = (Arc::clone(backup), mpsc::channel::<Chunk>(1));
    let reading = spawn_blocking(move || {
        let tuning = Tuning { chunk_bytes: STAGE_BYTES, ..Tuning::default() };
        backup.send(wanted, &tuning, &mut |chunk| Ok(sender.blocking_send(chunk)?))
    });
    let copies = copies_of(cluster, shard);
    let mut copies = Vec::from_iter(copies.map(|peer| (peer, AdminConnection::default())));
    while let Some(chunk) = chunks.recv().await {
        let send = async |(peer, mut connection): (Peer, AdminConnection)| {
            let to = ArchiveCopy { cluster: cluster.id(), peer };
            let header = StageHeader { to, history, chunk: ChunkHeader::of(&chunk) };
            let (server, body) = (host_of(cluster, peer)?, frame(&header, &chunk.data));
            let sent = connection.post_bytes(server, STAGE_PATH, body, REQUEST_TIMEOUT).await;
            sent.map(|()| (peer, connection)).with_context(|| peer.to_string())
        };
        let mut results = join_all(copies.into_iter().map(&send)).await;
        if results.iter().all(Result::is_err) {
            results.swap_remove(0).context("no copy took the backup: run this again")?;
        }
        copies = results.into_iter().flatten().collect();
        progress(RestoreProgress::Sent(chunk.data.len()));
    }
    reading.await?
}

/// Whether every copy has come to the entry without the history, as after a restart.
fn is_unstaged(polled: &ClusterStatus, shard: Shard) -> bool {
    let is_stuck = |store: &StoreStatus| {
        let has_no_source = store.lacks_donor || store.activity == StoreActivity::Stranded;
        has_no_source && store.applied.position == Position::ZERO
    };
    let mut copies = polled.copies(StoreKind::Archive, shard).peekable();
    copies.peek().is_some() && copies.all(|(_, store)| is_stuck(store))
}

/// A store that does not hear this is asked again.
async fn ask_to_save(polled: &ClusterStatus, at: Position) {
    let commands = polled.roles().filter_map(|(peer, status)| match status {
        Status::Store(it) if it.saved.position < at && at <= it.applied.position => {
            Some(send_command(&polled.cluster, peer, AdminCommand::Save(it.applied.fold)))
        }
        _ => None,
    });
    join_all(Vec::from_iter(commands)).await;
}

fn is_built(polled: &ClusterStatus, restore: Restore, progress: &dyn Fn(RestoreProgress)) -> bool {
    let is_done = |status: &Status| match status {
        Status::Store(store) => store.saved.position >= restore.at && status.trouble().is_none(),
        Status::Gateway(gateway) => gateway.restore.is_some(),
        Status::Hub(_) | Status::Stripe(_) => true,
    };
    let is_store = |peer: &Peer| matches!(peer, Peer::Store { .. });
    let done = polled.roles().filter(|(_, status)| is_done(status)).map(|(peer, _)| peer);
    let built = Vec::from_iter(done.filter(is_store));
    let mut stores = polled.cluster.peers().filter(is_store);
    progress(RestoreProgress::Built { stores: built.len(), of: stores.clone().count() });
    let mut reached = polled.nodes.iter().flatten().flat_map(|node| &node.roles);
    reached.all(|role| role.status.as_ref().is_some_and(is_done))
        && stores.all(|store| {
            let mut copies = polled.cluster.siblings(store).into_iter().chain([store]);
            copies.any(|copy| built.contains(&copy))
        })
}
