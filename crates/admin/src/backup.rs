//! Brings a backup up to the cluster's newest position.
//!
//! Each shard is pulled from any sound copy, and from another if that fails. A copy sends only what
//! the backup lacks, with a checksum of the rest, so a backup is never extended by another history.

use std::cell::Cell;
use std::fs::{self, File};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use meridian_model::{Cluster, Date, LogId, Peer, Position, Region, Shard, StoreKind};
use meridian_protocol::AdminCommand;
use meridian_protocol::status::{LogCheck, StoreStatus};
use meridian_server::backups::{ArchiveCopy, ChunkHeader, PULL_PATH, PullRequest, take_frame};
use meridian_stores::backup::{BackupSummary, Location, replaces_history};
use meridian_stores::{Store, StoreError, StoreSpec, Tuning};
use tokio::task::spawn_blocking;

use crate::archives::{copies_of, for_shards, host_of};
use crate::http::Download;
use crate::{ClusterStatus, POLL, send_command};

/// A copy that sends nothing for this long, or takes this long to save, makes way for the next.
const SILENCE: Duration = Duration::from_secs(15);
/// The backup fails once no copy of a shard has sent anything for this long.
const PATIENCE: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(Debug, thiserror::Error)]
#[error(
    "it has forgotten writes that the backup lacks: keep that backup, use a new folder, and back up \
     more often than the retention"
)]
struct ForgottenByDonor;

struct BackupRun<'a> {
    cluster: &'a Arc<Cluster>,
    location: &'a Location,
    log: Option<LogId>,
    /// The newest position that any node reported when the run began.
    target: Position,
    preferred: Option<Region>,
    progress: &'a dyn Fn(usize),
}

/// It reads the copies in the `preferred` region while it can. `progress` is given the size of each
/// piece that has been written.
pub async fn back_up(
    cluster: &Arc<Cluster>,
    location: &Location,
    preferred: Option<Region>,
    progress: &dyn Fn(usize),
) -> Result<BackupSummary> {
    let polled = ClusterStatus::take(cluster).await;
    let sound = polled.roles().filter(|(_, status)| status.log_check() == LogCheck::Confirmed);
    let marks = sound.filter_map(|(_, status)| status.mark());
    let Some(newest) = marks.filter(|it| it.hash.log.is_some()).max_by_key(|it| it.position) else {
        bail!("no node reports a log to back up: {}", polled.problems().join("; "));
    };
    let (log, shards) = (newest.hash.log, cluster.shards(StoreKind::Archive));
    let gateway = polled.newest_gateway().map(|(_, gateway)| gateway);
    let target = newest.position.max(polled.head());
    // More entries may yet be merged at the gateway's date itself.
    let time = gateway.and_then(|it| it.date?.as_micros().checked_sub(1)).map(Date::from_micros);

    let _lock = lock(location).with_context(|| format!("cannot write a backup in {location}"))?;
    if let Some(last) = BackupSummary::read(location)? {
        ensure!(
            (last.cluster, last.log, last.shards.into()) == (cluster.id(), log, shards.len()),
            "{location} holds a backup of another cluster, or of other shards: use a new folder"
        );
    }
    let run = BackupRun { cluster, location, log, target, preferred, progress };
    let ends = for_shards(shards.clone(), async |shard| run.extend(shard).await).await?;
    let summary = BackupSummary {
        cluster: cluster.id(),
        log,
        position: ends.into_iter().min().expect("a cluster has shards"),
        time,
        shards: shards.len() as u16,
        attributes: cluster.attributes().clone(),
    };
    summary.write(location).map(|()| summary)
}

/// Two runs would take each other's new files for orphans. On S3, the later fences the earlier.
fn lock(location: &Location) -> Result<Option<File>> {
    let Location::Folder(path) = location else { return Ok(None) };
    fs::create_dir_all(path)?;
    let file = File::create(path.join("lock"))?;
    file.try_lock().context("another backup is being written there")?;
    Ok(Some(file))
}

impl BackupRun<'_> {
    /// Returns the position that the shard's backup has reached.
    async fn extend(&self, shard: Shard) -> Result<Position> {
        let spec = StoreSpec::new(self.cluster, StoreKind::Archive, shard, Tuning::default());
        let location =
            self.location.shard(shard.0 - self.cluster.serving(StoreKind::Archive).first.0);
        let place = location.to_string();
        let backup = spawn_blocking(move || location.open_archive(&spec)).await?;
        let backup = backup.with_context(|| format!("cannot open {place}"))?;
        ensure!(
            !LogId::conflict(backup.saved().hash.log, self.log),
            "{place} is from another cluster: use a new folder"
        );
        let (advanced, tried) = (Cell::new(Instant::now()), Cell::new(0));
        loop {
            let before = backup.saved();
            let attempt = async {
                let donor = self.donor(shard, before.position, &tried).await?;
                self.pull(donor, &backup).await.with_context(|| format!("from {donor} to {place}"))
            };
            let Err(error) = attempt.await else { return Ok(backup.saved().position) };
            if backup.saved().position > before.position {
                advanced.set(Instant::now());
            }
            // Each copy forgets at its own pace, so all are asked.
            if error.is::<ForgottenByDonor>()
                && tried.get() >= copies_of(self.cluster, shard).count()
            {
                return Err(error);
            }
            match error.downcast_ref() {
                Some(StoreError::Diverged) => bail!(
                    "{place} has writes that the cluster has lost, as when it is put back to older \
                     disks: keep that backup, and use a new folder"
                ),
                Some(StoreError::BadCheckpoint) | None if advanced.get().elapsed() < PATIENCE => {}
                _ => return Err(error),
            }
            tokio::time::sleep(RETRY_PAUSE).await;
        }
    }

    /// Chooses the next copy in turn that has the target, and waits until it has saved that.
    async fn donor(&self, shard: Shard, after: Position, tried: &Cell<usize>) -> Result<Peer> {
        let (cluster, wanted) = (self.cluster, self.target.max(after));
        let hosts = Vec::from_iter(copies_of(cluster, shard).filter_map(|copy| cluster.host(copy)));
        let is_fit = |store: &StoreStatus| {
            store.log_check == LogCheck::Confirmed
                && store.applied.hash.log == self.log
                && store.applied.position >= wanted
        };
        let mut polled = ClusterStatus::take_of(cluster, |node| hosts.contains(&node)).await;
        let fit = polled.copies(StoreKind::Archive, shard).filter(|(_, store)| is_fit(store));
        let mut fit = Vec::from_iter(fit.map(|(peer, _)| peer));
        ensure!(!fit.is_empty(), "no copy that answers has reached position {wanted}");
        fit.sort_by_key(|peer| Some(peer.region()) != self.preferred);
        let (donor, began) = (fit[tried.replace(tried.get() + 1) % fit.len()], Instant::now());
        loop {
            let store = polled.copies(StoreKind::Archive, shard).find(|(peer, _)| *peer == donor);
            let store = store.filter(|(_, store)| is_fit(store) && began.elapsed() < SILENCE);
            let (_, store) = store.with_context(|| format!("{donor} did not save"))?;
            if store.saved.position >= wanted {
                return Ok(donor);
            }
            send_command(cluster, donor, AdminCommand::Save(store.applied.fold)).await?;
            tokio::time::sleep(POLL).await;
            polled =
                ClusterStatus::take_of(cluster, |node| cluster.host(donor) == Some(node)).await;
        }
    }

    async fn pull(&self, donor: Peer, backup: &Arc<dyn Store>) -> Result<()> {
        let from = ArchiveCopy { cluster: self.cluster.id(), peer: donor };
        let request = PullRequest { from, after: backup.saved().position };
        let server = host_of(self.cluster, donor)?;
        let mut download = Download::post(server, PULL_PATH, &request, SILENCE).await?;
        let mut received = BytesMut::new();
        loop {
            let Some((header, data)) = take_frame::<ChunkHeader>(&mut received)? else {
                received.extend_from_slice(&download.more().await?);
                continue;
            };
            let (store, bytes, chunk) = (Arc::clone(backup), data.len(), header.with(data));
            ensure!(!replaces_history(&chunk), ForgottenByDonor);
            spawn_blocking(move || store.restore(&chunk)).await??;
            (self.progress)(bytes);
            if header.last {
                ensure!(backup.saved().position >= self.target, "it has gone back meanwhile");
                return Ok(());
            }
        }
    }
}
