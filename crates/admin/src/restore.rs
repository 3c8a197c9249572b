//! Fills an empty cluster from a backup.
//!
//! 1. The history is staged on the archive's copies, without any erased value. Until the next step, nothing has changed.
//! 2. One entry begins the log with it.
//! 3. The archives adopt what they have staged, and the other stores replay that.
//! 4. The erasures that the history lacks are made again, which puts them in the ledger.
//!
//! Each step is chosen from the cluster's status, so a restore that was interrupted can be run again.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures_util::future::{join_all, try_join};
use meridian_client::{Client, Config};
use meridian_model::{
    Cluster, Date, DateSpan, Edition, Erasure, FormerLog, Peer, Position, Region, Restore,
    RestoredHistory, Shard, StoreKind,
};
use meridian_protocol::status::{Status, StoreActivity, StoreStatus};
use meridian_protocol::{AdminCommand, RegionHealth, Trouble};
use meridian_server::backups::{
    ArchiveCopy, ChunkHeader, STAGE_BYTES, STAGE_PATH, StageHeader, frame,
};
use meridian_stores::backup::Backup;
use meridian_stores::{Chunk, Tuning};
use serde::de::IgnoredAny;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use crate::archives::{copies_of, for_shards, has_writes_after, host_of};
use crate::http::{self, AdminConnection};
use crate::{ClusterStatus, POLL, send_command, wait_for};

const OPEN_TIMEOUT: Duration = Duration::from_secs(15);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(60);
/// A log's date lags behind its clocks by less.
const NOTICEABLE_LEAD: Duration = Duration::from_secs(5);
/// How often it says what it waits for, and the least that it waits for a spare copy to advance.
const PATIENCE: Duration = Duration::from_secs(30);
const NOT_EMPTY: &str = "this cluster is not empty, so nothing was changed: restore into a new one";

pub enum RestoreProgress {
    /// So many more bytes have reached the cluster.
    Sent(usize),
    /// So many of the stores have saved the restored state.
    Built { stores: usize, of: usize },
    /// A sentence for the operator.
    Note(String),
}

type Progress<'a> = &'a (dyn Fn(RestoreProgress) + Sync);

/// Returns once each shard has a copy that has saved the history, no other is advancing, and the cluster
/// has all of `erasures`, whose entities the backup must [leave out](Backup::leave_out). Says how many of
/// those it had to repeat.
pub async fn restore(
    cluster: &Arc<Cluster>,
    backup: &Arc<Backup>,
    (history, erasures): (RestoredHistory, &[Erasure]),
    progress: Progress<'_>,
) -> Result<(Restore, usize)> {
    let polled = until_open(cluster).await?;
    let cluster = &polled.cluster;
    polled.adopt_editions()?;
    if cluster.editions().written < Edition::THIRD {
        let advice = "which need edition 3 of the formats; upgrade every node, and run `meridian \
                      upgrade finish`";
        ensure!(
            !backup.has_marks(history.through),
            "the backup has writes with an `as_of`, {advice}"
        );
        let has_none = erasures.is_empty() && backup.erasures(history.through)?.is_empty();
        ensure!(has_none, "there are erasures, {advice}");
    }
    let client = Client::new(Config::for_cluster(cluster, Region(0)).timeout(REQUEST_TIMEOUT));
    let erase_again = async || {
        let erased = client.erase_again(erasures).await;
        erased.context("the data is restored, but the ledger lacks some erasures: run this again")
    };
    if history.through.is_zero() {
        // The log then begins with the erasures, some of which an earlier run may have made.
        let is_empty = polled.head().is_zero()
            || (polled.restored_from().is_none()
                && !has_writes_after(cluster, Position::ZERO).await?);
        ensure!(is_empty, NOT_EMPTY);
        return Ok((Restore { history, at: Position::ZERO }, erase_again().await?));
    }
    let earlier = logged(&polled, history)?;
    let has_other_erasures = earlier.is_some_and(|restore| restore.history != history);
    if has_other_erasures {
        progress(RestoreProgress::Note(
            "warning: this cluster's restore began with other erasures, whose entities stay out of it. \
             The values of any new ones are in its files until the next purge"
                .into(),
        ));
    }
    let stage = async |shard| {
        ensure!(
            !has_other_erasures,
            "it needs the backup again: run this with the erasures that the restore began with, or \
             restore into a new cluster"
        );
        stage(cluster, backup, (history, shard), progress).await
    };
    let restore = match earlier {
        Some(restore) => restore,
        None => {
            let staged = for_shards(cluster.shards(StoreKind::Archive), &stage);
            let (_, former) = try_join(staged, former_log(backup, history, progress)).await?;
            begin_log(cluster, backup, (history, former), progress).await?
        }
    };
    until_built(cluster, restore, stage, progress).await?;
    let erased = erase_again().await?;
    until_every_gateway_knows(cluster, restore).await?;
    until_most_hubs_know(cluster, restore).await?;
    ensure!(
        earlier.is_none() || !has_writes_after(cluster, restore.at).await?,
        "this cluster is not empty: it was restored through position {} before, and has taken \
         writes since, which are still in effect. To go back again, restore into a new one",
        history.through
    );
    Ok((restore, erased))
}

async fn until_open(cluster: &Arc<Cluster>) -> Result<ClusterStatus> {
    let is_open = |polled: &ClusterStatus| {
        let gateway = polled.newest_gateway().map(|(_, gateway)| gateway);
        gateway.is_some_and(|it| it.health == RegionHealth::Open && it.date.is_some())
    };
    wait_for(cluster, OPEN_TIMEOUT, is_open)
        .await
        .context("the cluster must be founded and running")
}

async fn until_built(
    cluster: &Arc<Cluster>,
    restore: Restore,
    stage: impl AsyncFn(Shard) -> Result<()>,
    progress: Progress<'_>,
) -> Result<()> {
    let (began, mut furthest) = (Instant::now(), BTreeMap::new());
    let (mut advanced, mut said) = (began, (began, String::new()));
    loop {
        let polled = ClusterStatus::take(cluster).await;
        let Unbuilt { sentences, is_needed, is_awaited } = unbuilt(&polled, restore, progress);
        let unbuilt = sentences.join("; ");
        if unbuilt.is_empty() {
            return Ok(());
        }
        for (peer, status) in polled.roles() {
            let (known, position) = (furthest.entry(peer).or_default(), status.position());
            if is_needed || *known < position.min(restore.at) {
                (advanced, *known) = (Instant::now(), position.max(*known));
            }
        }
        // A copy that is being seeded shows no progress, so it gets as long again as the others took.
        let has_stalled = advanced.elapsed() > PATIENCE.max(advanced - began);
        if !is_needed && (has_stalled || !is_awaited) {
            progress(RestoreProgress::Note(format!(
                "warning: every shard has the data, but not in every copy: {unbuilt}. Keep the \
                 backup until `meridian status` says that the cluster is healthy"
            )));
            return Ok(());
        } else if said.0.elapsed() > PATIENCE && said.1 != unbuilt {
            progress(RestoreProgress::Note(format!("waiting: {unbuilt}")));
            said = (Instant::now(), unbuilt);
        }
        ask_to_save(&polled, restore.at).await;
        let shards = cluster.shards(StoreKind::Archive);
        let is_unstaged = |shard: &Shard| Stall::of(&polled, *shard) == Some(Stall::Unstaged);
        for_shards(shards.filter(is_unstaged), &stage).await?;
        tokio::time::sleep(4 * POLL).await;
    }
}

/// A gateway that takes the log for empty would run a resend from before the restore as a new request.
async fn until_every_gateway_knows(cluster: &Arc<Cluster>, restore: Restore) -> Result<()> {
    for peer in cluster.regions().flat_map(|region| cluster.gateways(region)) {
        let node = cluster.host(peer).map_or("", |node| &cluster.nodes()[node].name);
        let knows = |polled: &ClusterStatus| {
            let mut roles = polled.roles().filter(|(role, _)| *role == peer);
            roles.any(|(_, status)| matches!(status, Status::Gateway(it) if it.restore.is_some()))
        };
        wait_for(cluster, OPEN_TIMEOUT, knows).await.with_context(|| {
            format!(
                "the data is restored, but {} has not heard of that at the gateway on {node}, which \
                 would run old requests again. Send it no writes until it is back, or has been \
                 removed, and then run this again with `--at {}`",
                cluster.region_name(peer.region()),
                restore.history.through
            )
        })?;
    }
    Ok(())
}

/// A gateway that starts in a cut-off region takes the log for empty if most of its hubs do.
async fn until_most_hubs_know(cluster: &Arc<Cluster>, restore: Restore) -> Result<()> {
    for region in cluster.regions() {
        let most_know = |polled: &ClusterStatus| {
            let knowing = polled.roles().filter(|(peer, status)| {
                peer.region() == region
                    && matches!(status, Status::Hub(it) if it.certified.position >= restore.at)
            });
            2 * knowing.count() > cluster.lanes().len()
        };
        wait_for(cluster, OPEN_TIMEOUT, most_know).await.with_context(|| {
            format!(
                "the data is restored, but most hubs of {} have not heard of that, so it could run old \
                 requests again. Send it no writes until they are back, and then run this again \
                 with `--at {}`",
                cluster.region_name(region),
                restore.history.through
            )
        })?;
    }
    Ok(())
}

/// The entry of an earlier run. It is an error if the log has begun with anything else.
fn logged(polled: &ClusterStatus, history: RestoredHistory) -> Result<Option<Restore>> {
    let restore = polled.newest_gateway().and_then(|(_, gateway)| gateway.restore);
    let restore = restore
        .filter(|it| it.history.is_of_same_log(history) && it.history.through == history.through);
    ensure!(restore.is_some() || polled.head() == Position::ZERO, NOT_EMPTY);
    Ok(restore)
}

async fn former_log(
    backup: &Arc<Backup>,
    history: RestoredHistory,
    progress: Progress<'_>,
) -> Result<FormerLog> {
    let backup = Arc::clone(backup);
    let former = spawn_blocking(move || backup.former_log(history.through)).await??;
    if former.may_lack_names() {
        progress(RestoreProgress::Note(
            "warning: not every old request id is known, so this cluster may answer `too_old` to any \
             id that has no stamp"
                .into(),
        ));
    }
    Ok(former)
}

async fn begin_log(
    cluster: &Arc<Cluster>,
    backup: &Backup,
    (history, mut former): (RestoredHistory, FormerLog),
    progress: Progress<'_>,
) -> Result<Restore> {
    let polled = until_open(cluster).await?;
    if let Some(restore) = logged(&polled, history)? {
        ensure!(restore.history == history, "a run with other erasures has overtaken this one");
        return Ok(restore);
    }
    let (gateway, status) = polled.newest_gateway().expect("one is open");
    let (now, date) = (status.date.expect("it has a date"), backup.date_of(history.through)?);
    let (restore, date) = (Restore::new(history, backup.reach(now)?, now), date.unwrap_or(now));
    if date > now || restore.is_ahead_of(now) {
        skip_to(cluster, date, restore.at).await?;
    }
    if date > now + NOTICEABLE_LEAD {
        progress(RestoreProgress::Note(format!(
            "warning: the history ends at {date}, and this cluster's clocks say {now}. New entries \
             will have that time until the clocks have passed it"
        )));
    }
    // A doubt is about the entries that are restored, and not those of the new log.
    let spans = backup.summary.caveats.doubtful_times.iter().filter(|it| it.after <= date);
    let ended = |it: DateSpan| DateSpan { before: it.before.min(date.max(now)), ..it };
    former.doubtful_times = spans.copied().map(ended).collect();
    former.purged_through.0 = former.purged_through.0.map(|purged| purged.min(restore.at));
    let recipe = former.recipe(restore);
    let (server, body) = (host_of(cluster, gateway)?, json!({"recipe": recipe}));
    let logged = http::post::<IgnoredAny>(server, "/v1/import", &body, REQUEST_TIMEOUT).await;
    logged.map(|_| restore).context("the restore may not have been logged: run this again")
}

/// Neither times nor timelines may run backwards from the history to the new log, whichever cluster's
/// clocks are wrong. Only the merger's leader obeys, and that may change.
async fn skip_to(cluster: &Arc<Cluster>, date: Date, position: Position) -> Result<()> {
    let (began, order) = (Instant::now(), AdminCommand::SkipTo(date, position));
    loop {
        let polled = ClusterStatus::take(cluster).await;
        if let Some(leader) = polled.merger_leader() {
            // It is sent again, if the leader has gone.
            _ = send_command(cluster, leader, order).await;
            let told = polled.newest_gateway().and_then(|(_, gateway)| gateway.date);
            if told.max(polled.time_ahead()) >= Some(date) {
                return Ok(());
            }
        }
        ensure!(
            began.elapsed() < OPEN_TIMEOUT,
            "the history ends at {date}: upgrade the cluster, or set its clocks past that"
        );
        tokio::time::sleep(POLL).await;
    }
}

/// Sends a shard's history to all of its copies. One is enough, since it can seed the others.
async fn stage(
    cluster: &Arc<Cluster>,
    backup: &Arc<Backup>,
    (history, shard): (RestoredHistory, Shard),
    progress: Progress<'_>,
) -> Result<()> {
    let wanted = (cluster.shard_buckets(StoreKind::Archive, shard), history.through);
    let (backup, (sender, mut chunks)) = (Arc::clone(backup), mpsc::channel::<Chunk>(1));
    let reading = spawn_blocking(move || {
        let tuning = Tuning { chunk_bytes: STAGE_BYTES, ..Tuning::default() };
        backup.send(wanted, &tuning, &mut |chunk| Ok(sender.blocking_send(chunk)?))
    });
    let (copies, upload) = (copies_of(cluster, shard), rand::random());
    let mut copies = Vec::from_iter(copies.map(|peer| (peer, AdminConnection::default())));
    while let Some(chunk) = chunks.recv().await {
        let send = async |(peer, mut connection): (Peer, AdminConnection)| {
            let to = ArchiveCopy { cluster: cluster.id(), peer };
            let header = StageHeader { to, history, chunk: ChunkHeader::of(&chunk), upload };
            let (server, body) = (host_of(cluster, peer)?, frame(&header, &chunk.data));
            let sent = {
                let mut sending =
                    pin!(connection.post_bytes(server, STAGE_PATH, body, REQUEST_TIMEOUT));
                match tokio::time::timeout(PATIENCE, &mut sending).await {
                    Ok(sent) => sent,
                    Err(_) => {
                        let note = format!(
                            "waiting: {peer} at {} is not taking the backup",
                            server.address
                        );
                        progress(RestoreProgress::Note(note));
                        sending.await
                    }
                }
            };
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

/// Why no copy of a shard of the archive will get the history from another.
#[derive(Debug, PartialEq, Eq)]
enum Stall {
    /// One is empty, as after a restart. It can take the backup, and seed the others.
    Unstaged,
    /// Each has a part of it, from a copy that has gone, and so takes no backup.
    HalfSeeded,
}

impl Stall {
    fn of(polled: &ClusterStatus, shard: Shard) -> Option<Self> {
        Self::among(&Vec::from_iter(polled.copies(StoreKind::Archive, shard).map(|it| it.1)))
    }

    fn among(copies: &[&StoreStatus]) -> Option<Self> {
        let is_empty = |store: &&StoreStatus| store.applied.position == Position::ZERO;
        let is_stuck = |store: &&StoreStatus| {
            let has_no_source = store.lacks_donor || store.activity == StoreActivity::Stranded;
            has_no_source && (is_empty(store) || store.applied.destination().is_some())
        };
        let stall = if copies.iter().any(is_empty) { Self::Unstaged } else { Self::HalfSeeded };
        (!copies.is_empty() && copies.iter().all(is_stuck)).then_some(stall)
    }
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

/// The roles that lack the history.
#[derive(Default)]
struct Unbuilt {
    sentences: Vec<String>,
    /// Some shard has no copy that is built.
    is_needed: bool,
    /// Some are on nodes that answer.
    is_awaited: bool,
}

fn unbuilt(polled: &ClusterStatus, restore: Restore, progress: Progress<'_>) -> Unbuilt {
    let (cluster, statuses) = (&polled.cluster, BTreeMap::from_iter(polled.roles()));
    let is_built = |peer: &Peer| match statuses.get(peer) {
        Some(it @ Status::Store(store)) => {
            store.saved.position >= restore.at && it.trouble().is_none()
        }
        Some(Status::Gateway(gateway)) => gateway.restore.is_some(),
        _ => false,
    };
    let stores = cluster.peers().filter(|peer| matches!(peer, Peer::Store { .. }));
    let gateways = cluster.peers().filter(|peer| matches!(peer, Peer::Gateway { .. }));
    let (built, of) = (stores.clone().filter(is_built).count(), stores.clone().count());
    progress(RestoreProgress::Built { stores: built, of });
    let Unbuilt { mut sentences, mut is_needed, mut is_awaited } = Unbuilt::default();
    for peer in stores.chain(gateways).filter(|peer| !is_built(peer)) {
        let is_store = matches!(peer, Peer::Store { .. });
        let is_spare = !is_store || cluster.siblings(peer).iter().any(is_built);
        let trouble = statuses.get(&peer).map_or(Some(Trouble::Stuck), |status| status.trouble());
        let role = polled.describe(peer);
        is_needed |= !is_spare;
        if cluster.host(peer).is_some_and(|node| polled.nodes[node].is_ok()) {
            sentences.push(format!("{role} {}", trouble.unwrap_or(Trouble::Lagging)));
            is_awaited = true;
        } else if is_store {
            sentences.push(format!("{role} does not answer"));
        }
    }
    for shard in cluster.shards(StoreKind::Archive) {
        if Stall::of(polled, shard) == Some(Stall::HalfSeeded) {
            sentences.push(format!(
                "each copy of archive/{} that answers has only a part of the history: start the one \
                 that was seeding them, or start any with an empty folder",
                shard.0
            ));
        }
    }
    Unbuilt { sentences, is_needed, is_awaited }
}

#[cfg(test)]
mod tests {
    use meridian_model::FoldNumber;
    use meridian_protocol::records::Watermark;
    use meridian_protocol::status::LogCheck;

    use super::*;

    fn without_donor(applied: Watermark) -> StoreStatus {
        StoreStatus {
            applied,
            saved: applied,
            activity: StoreActivity::Seeding,
            waiting: 0,
            seedings: 0,
            log_check: LogCheck::Confirmed,
            lacks_donor: true,
            refilled: false,
            continues_in_log: false,
            unread_for: None,
            state_digest: None,
            compaction_blocked: None,
            replay_blocked: None,
        }
    }

    #[test]
    fn an_empty_archive_is_sent_the_backup_again_beside_half_seeded_ones() {
        let end = Watermark { fold: FoldNumber(7), position: Position(90), ..Watermark::default() };
        let [empty, half, whole] =
            [Watermark::default(), Watermark::midway(Position(40), end), end].map(without_donor);
        let seeding = StoreStatus { lacks_donor: false, ..half.clone() };
        assert_eq!(Stall::among(&[&empty, &half, &half]), Some(Stall::Unstaged));
        assert_eq!(Stall::among(&[&empty]), Some(Stall::Unstaged));
        assert_eq!(Stall::among(&[&half, &half]), Some(Stall::HalfSeeded));
        assert_eq!(Stall::among(&[&empty, &seeding]), None);
        assert_eq!(Stall::among(&[&empty, &whole]), None);
        assert_eq!(Stall::among(&[]), None);
    }
}
