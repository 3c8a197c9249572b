//! Brings a backup up to the cluster's newest position.
//!
//! Each shard is pulled from any sound copy, and from another if that fails. A copy sends only what
//! the backup lacks, with a checksum of the rest. Where there is no checksum, the log must confirm that
//! it has the backup's landmarks. So a backup is never extended by another history.

use std::cell::Cell;
use std::fs::{self, File};
use std::ops::RangeInclusive;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::BytesMut;
use meridian_model::{Caveats, Cluster, Date, LogId, Peer, Position, Region, Shard, StoreKind};
use meridian_protocol::AdminCommand;
use meridian_protocol::status::{LogCheck, Status, StoreStatus};
use meridian_server::backups::{ArchiveCopy, ChunkHeader, PULL_PATH, PullRequest, take_frame};
use meridian_stores::backup::{
    Backup, BackupSource, BackupSummary, Continuation, Location, ShardWriter,
};
use meridian_stores::{StoreError, StoreSpec, Tuning};
use tokio::task::spawn_blocking;

use crate::archives::{copies_of, first_lost, for_shards, host_of, latest};
use crate::http::Download;
use crate::{ClusterStatus, POLL, confirm, send_command};

/// A copy that sends nothing for this long, or takes this long to save, makes way for the next.
const SILENCE: Duration = Duration::from_secs(15);
/// The backup fails once no copy of a shard has sent anything for this long.
const PATIENCE: Duration = Duration::from_secs(60);
/// Right clocks differ by less.
pub const CLOCK_SKEW: Duration = Duration::from_secs(60);
const RETRY_PAUSE: Duration = Duration::from_millis(250);

#[derive(Debug, thiserror::Error)]
#[error(
    "it has forgotten writes that the backup lacks: keep any finished backup, and use a new folder. \
     Backups must come more often than the retention, and take less time"
)]
struct ForgottenByDonor;

#[derive(Debug, thiserror::Error)]
#[error(
    "after position {0} the backup mixes two histories, since it was extended after the cluster had \
     been put back to older disks: use a new folder"
)]
struct MixedAfter(Position);

#[derive(Clone, Copy)]
struct BackupRun<'a> {
    cluster: &'a Arc<Cluster>,
    location: &'a Location,
    log: Option<LogId>,
    /// Where the last finished run ended.
    finished: Position,
    /// The position that every shard must reach.
    target: Position,
    preferred: Option<Region>,
    progress: &'a dyn Fn(usize),
}

/// It reads the copies in the `preferred` region while it can. `progress` is given the size of each
/// piece that has been written.
///
/// If the log cannot confirm where it ends, this saves all that is in reach, and then fails.
pub async fn back_up(
    cluster: &Arc<Cluster>,
    location: &Location,
    preferred: Option<Region>,
    progress: &dyn Fn(usize),
) -> Result<BackupSummary> {
    let mut cluster = Arc::clone(cluster);
    let confirmed = async {
        cluster = confirm(&cluster).await?.into();
        latest(&cluster).await
    };
    let confirmed = confirmed.await;
    let polled = ClusterStatus::take(&cluster).await;
    let cluster = &polled.cluster;
    polled.adopt_editions()?;
    let (log, end) = match &confirmed {
        Ok(end) => (end.log, end.position),
        Err(_) => newest_in_reach(&polled)?,
    };
    let gateway = polled.newest_gateway().map(|(_, gateway)| gateway);
    let target = end.max(polled.head());
    // More entries may yet be merged at the gateway's date itself.
    let time = gateway.and_then(|it| it.date?.as_micros().checked_sub(1)).map(Date::from_micros);

    let _lock = lock(location).with_context(|| format!("cannot write a backup in {location}"))?;
    let shards = cluster.shards(StoreKind::Archive).len() as u16;
    let purged_through = cluster.serving(StoreKind::Archive).purged_through;
    let last =
        BackupSource { cluster: cluster.id(), log, shards, purged_through }.begin(location)?;
    if let Some(position) = last.as_ref().and_then(|last| last.mixed_after) {
        bail!(MixedAfter(position));
    }
    let finished = last.as_ref().map_or(Position::ZERO, |last| last.position);
    let was_empty = last.is_some() && finished == Position::ZERO;
    let run = BackupRun { cluster, location, log, finished, target, preferred, progress };
    let held = run.extend_all().await;
    if let (Err(error), Some(last)) = (&held, &last)
        && let Some(&MixedAfter(position)) = error.downcast_ref()
    {
        BackupSummary { mixed_after: Some(position), ..last.clone() }.write(location)?;
    }
    let afterwards = ClusterStatus::take(cluster).await;
    ensure!(
        afterwards.cluster.serving(StoreKind::Archive).purged_through == purged_through,
        "the archive was purged meanwhile, so {location} has values that were erased: delete it, and \
         back up to a new folder"
    );
    let (start, position) = held?.into_inner();
    let caveats = caveats_of(&afterwards, end).or(caveats_of(&polled, end));
    let confirmed = confirmed.and_then(|_| {
        caveats.as_ref().map(drop).context("no gateway has said what the log was restored from")
    });
    // Only a cluster that is known to be current can replace what the last run was told.
    let earlier = last.as_ref().filter(|_| confirmed.is_err()).map(|last| last.caveats.clone());
    let known = last.as_ref().and_then(|last| last.restored_from);
    let restored_from = afterwards.restored_from().or(polled.restored_from()).or(known);
    let summary = BackupSummary {
        cluster: cluster.id(),
        log,
        position,
        time: time.max(last.and_then(|last| last.time)),
        shards,
        purged_through,
        attributes: cluster.attributes().clone(),
        mixed_after: None,
        is_verified: true,
        is_settled: true,
        is_before_edition_3: false,
        restored_from,
        caveats: caveats.unwrap_or_default().union(earlier.unwrap_or_default()),
    };
    let summary = Backup::finish(location, summary)?;
    confirmed.with_context(|| {
        format!(
            "the backup may lack acked writes: {location} has only what is in reach, and restores \
             through position {}",
            summary.position
        )
    })?;
    ensure!(
        start == Position::ZERO || !was_empty,
        "the cluster has forgotten writes since the last backup, so {location} restores only from \
         position {start} on: back up more often than the retention"
    );
    Ok(summary)
}

/// `None` unless a gateway that has heard of `end` knows them.
fn caveats_of(polled: &ClusterStatus, end: Position) -> Option<Caveats> {
    let told = polled.roles().filter_map(|(_, status)| match status {
        Status::Gateway(gateway) if gateway.head >= end => gateway.caveats.clone(),
        _ => None,
    });
    told.reduce(Caveats::union)
}

fn newest_in_reach(polled: &ClusterStatus) -> Result<(Option<LogId>, Position)> {
    let sound = polled.roles().filter(|(_, status)| status.log_check() == LogCheck::Confirmed);
    let marks = sound.filter_map(|(_, status)| status.mark());
    match marks.filter(|it| it.hash.log.is_some()).max_by_key(|it| it.position) {
        Some(newest) => Ok((newest.hash.log, newest.position)),
        None => bail!("no node reports a log to back up: {}", polled.problems().join("; ")),
    }
}

/// Two runs would take each other's new files for orphans. On S3, the later fences the earlier.
fn lock(location: &Location) -> Result<Option<File>> {
    let Location::Folder(path) = location else { return Ok(None) };
    // Like a node's folder, it holds every key's values.
    fs::DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    let file = File::create(path.join("lock"))?;
    file.try_lock().context("another backup is being written there")?;
    Ok(Some(file))
}

impl BackupRun<'_> {
    /// Returns the positions whose state every shard has.
    async fn extend_all(mut self) -> Result<RangeInclusive<Position>> {
        loop {
            let shards = self.cluster.shards(StoreKind::Archive);
            let held = for_shards(shards, async |shard| self.extend(shard).await).await?;
            let start = held.iter().map(|it| *it.start()).max().expect("a cluster has shards");
            let end = held.iter().map(|it| *it.end()).min().expect("a cluster has shards");
            if start <= end {
                return Ok(start..=end);
            }
            // The retention passed the first shards while they were copied. A shard's start is now fixed.
            self.target = start;
        }
    }

    /// Returns the positions whose state the shard's backup has.
    async fn extend(&self, shard: Shard) -> Result<RangeInclusive<Position>> {
        let spec = StoreSpec::new(self.cluster, StoreKind::Archive, shard, Tuning::default());
        let location =
            self.location.shard(shard.0 - self.cluster.serving(StoreKind::Archive).first.0);
        let place = location.to_string();
        let backup = spawn_blocking(move || ShardWriter::open(&location, &spec)).await?;
        let backup = Arc::new(backup.with_context(|| format!("cannot open {place}"))?);
        ensure!(
            backup.saved().position >= self.finished,
            "{place} has lost writes that were backed up there: use a new folder"
        );
        ensure!(
            !LogId::conflict(backup.saved().hash.log, self.log),
            "{place} is from another cluster: use a new folder"
        );
        let (advanced, tried) = (Cell::new(Instant::now()), Cell::new(0));
        let mut furthest = backup.saved().position;
        loop {
            let before = backup.saved();
            let attempt = async {
                let donor = self.donor(shard, before.position, &tried).await;
                if donor.is_err() && before.position > self.target {
                    self.require_in_log(&backup).await?;
                }
                let donor = donor?;
                self.pull(donor, &backup).await.with_context(|| format!("from {donor} to {place}"))
            };
            let Err(error) = attempt.await else {
                return Ok(backup.start()..=backup.saved().position);
            };
            if backup.saved().position > furthest {
                furthest = backup.saved().position;
                advanced.set(Instant::now());
            }
            // Each copy forgets at its own pace, so all are asked.
            let has_asked_all = tried.get() >= copies_of(self.cluster, shard).count();
            if (error.is::<ForgottenByDonor>() && has_asked_all) || error.is::<MixedAfter>() {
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
            let (_, store) = store.with_context(|| {
                format!("{} did not save: its disk, or S3, may hang", polled.describe(donor))
            })?;
            if store.saved.position >= wanted {
                return Ok(donor);
            }
            send_command(cluster, donor, AdminCommand::Save(store.applied.fold)).await?;
            tokio::time::sleep(POLL).await;
            polled =
                ClusterStatus::take_of(cluster, |node| cluster.host(donor) == Some(node)).await;
        }
    }

    async fn require_in_log(&self, backup: &ShardWriter) -> Result<()> {
        let landmarks = backup.landmarks();
        let first_lost = async |landmarks| {
            let lost = first_lost(self.cluster, self.log, landmarks).await;
            lost.context(
                "cannot tell whether the cluster still has the backup's writes: run this again, or \
                 use a new folder",
            )
        };
        let Some(lost) = first_lost(&landmarks).await? else { return Ok(()) };
        match first_lost(&landmarks[landmarks.len() - 1..]).await? {
            Some(_) => bail!(StoreError::Diverged),
            None => bail!(MixedAfter(lost.position)),
        }
    }

    async fn pull(&self, donor: Peer, backup: &Arc<ShardWriter>) -> Result<()> {
        let from = ArchiveCopy { cluster: self.cluster.id(), peer: donor };
        let (after, is_inside_base) = (backup.saved().position, backup.is_inside_base());
        let request = PullRequest { from, after, is_inside_base };
        let server = host_of(self.cluster, donor)?;
        let mut download =
            Download::begin(server, PULL_PATH, Some(serde_json::to_vec(&request)?), SILENCE)
                .await?;
        let mut received = BytesMut::new();
        loop {
            let Some((header, data)) = take_frame::<ChunkHeader>(&mut received)? else {
                received.extend_from_slice(&download.more().await?);
                continue;
            };
            let (store, bytes, chunk) = (Arc::clone(backup), data.len(), header.with(data));
            // The donor has taken its checkpoint by now, so no loss can come between the check and that.
            if chunk.number == 0 {
                match backup.continuation(&chunk)? {
                    Continuation::Checked => {}
                    Continuation::Unchecked => self.require_in_log(backup).await?,
                    Continuation::Broken => bail!(ForgottenByDonor),
                }
            }
            spawn_blocking(move || store.take(&chunk)).await??;
            (self.progress)(bytes);
            if header.last {
                ensure!(backup.saved().position >= self.target, "it has gone back meanwhile");
                return Ok(());
            }
        }
    }
}
