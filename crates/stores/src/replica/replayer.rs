//! Pulls a [`Replay`]'s chunks from the archives, while no sibling will give a checkpoint.
//!
//! Each shard of the archive that holds some of the store's buckets has a [`Recipient`] of its own,
//! which changes copies as it needs to.

use std::collections::BTreeMap;
use std::sync::Arc;

use meridian_model::{Buckets, Cluster, FoldNumber, Instant, Name, Peer, Position};
use meridian_protocol::{Effect, SeedMessage};

use super::job::{JobKind, StoreJob, close_until_confirmed};
use super::recipient::{Recipient, RestoreProgress};
use super::routes::SeedRoutes;
use crate::{BlobStore, Chunk, Replay, ReplayTarget, Result, Store, StoreError, replay};

/// Some of a store's buckets, and the copies of the archive that hold them, nearest first.
pub(super) type ArchivePart = (Buckets, Vec<Peer>);

/// None for a store that cannot be replayed.
pub(super) fn archives_of(cluster: &Cluster, me: Peer) -> Vec<ArchivePart> {
    let Peer::Store { kind, shard, .. } = me else { return Vec::new() };
    let (own, mut parts) = (cluster.shard_buckets(kind, shard), BTreeMap::<_, Vec<_>>::new());
    for peer in cluster.replay_source(me).into_iter().flat_map(|set| cluster.copies_in(set)) {
        if let Peer::Store { kind, shard, .. } = peer
            && cluster.may_seed(me, peer)
        {
            let Buckets { start, end } = cluster.shard_buckets(kind, shard);
            let shared = Buckets { start: start.max(own.start), end: end.min(own.end) };
            parts.entry(shared).or_default().push(peer);
        }
    }
    let distance = |it: &Peer| (it.region() != me.region(), cluster.host(*it) != cluster.host(me));
    parts.values_mut().for_each(|copies| copies.sort_by_key(distance));
    parts.into_iter().collect()
}

pub(super) struct Replayer {
    parts: Vec<Buckets>,
    pulls: Vec<(Recipient, Vec<Peer>)>,
    staging: Arc<dyn BlobStore>,
    /// `None` while a job has it.
    replay: Option<Replay>,
}

pub(super) enum ReplayJob {
    /// With the chunk's transfer.
    Take(Replay, u64, Chunk),
    Abandon(Arc<dyn BlobStore>),
}

pub(super) struct ReplayOutcome {
    replay: Replay,
    /// The part and the transfer of the chunk.
    from: (usize, u64),
    progress: RestoreProgress,
}

impl ReplayJob {
    pub(super) fn run(self, store: &dyn Store) -> Result<Option<ReplayOutcome>> {
        let (mut replay, transfer, chunk) = match self {
            Self::Take(replay, transfer, chunk) => (replay, transfer, chunk),
            Self::Abandon(staging) => return replay::discard_staged(&*staging).map(|()| None),
        };
        close_until_confirmed(store)?;
        let from = (replay.wanted(), transfer);
        let progress = match replay.take(store, &chunk) {
            Ok(true) => RestoreProgress::Finished,
            Ok(false) => RestoreProgress::Taken,
            Err(StoreError::BadCheckpoint) => RestoreProgress::Refused,
            Err(failure) => return Err(failure),
        };
        Ok(Some(ReplayOutcome { replay, from, progress }))
    }
}

impl Replayer {
    /// The copies of its parts may now be others.
    pub(super) fn set_donors(&mut self, archives: &[ArchivePart]) {
        for ((_, donors), part) in self.pulls.iter_mut().zip(&self.parts) {
            let same = archives.iter().find(|(buckets, _)| buckets == part);
            *donors = same.map(|(_, copies)| copies.clone()).unwrap_or_default();
        }
    }

    /// False once the archive has been resharded. Another replay then goes on from where this one got to.
    pub(super) fn has_parts(&self, archives: &[ArchivePart]) -> bool {
        archives.iter().map(|(buckets, _)| buckets).eq(&self.parts)
    }

    /// Its transfers are numbered from `transfer`.
    pub(super) fn new(
        now: Instant,
        into: (ReplayTarget, Vec<Name>),
        archives: &[ArchivePart],
        transfer: u64,
        staging: Arc<dyn BlobStore>,
    ) -> Self {
        let pull = |(buckets, copies): &ArchivePart| {
            (Recipient::of_replay(now, transfer, *buckets), copies.clone())
        };
        let parts = Vec::from_iter(archives.iter().map(|(buckets, _)| *buckets));
        let replay = Some(Replay::new(into, &parts, Arc::clone(&staging)));
        Self { parts, pulls: archives.iter().map(pull).collect(), staging, replay }
    }

    pub(super) fn receive(&mut self, now: Instant, from: Peer, message: &SeedMessage) {
        let mut pulls = self.pulls.iter_mut();
        if let Some((recipient, _)) = pulls.find(|(_, copies)| copies.contains(&from)) {
            recipient.receive(now, from, message);
        }
    }

    /// The store has applied through `after`, and the feed starts after `base`.
    pub(super) fn tick(
        &mut self,
        now: Instant,
        routes: &mut SeedRoutes,
        (after, base): (Position, FoldNumber),
        effects: &mut Vec<Effect>,
    ) {
        // A donor serves only a few transfers. Taking them in order keeps two replays from each
        // holding what the other waits for.
        let mut may_begin = true;
        for (recipient, copies) in &mut self.pulls {
            recipient.need(base);
            if may_begin || recipient.has_donor() {
                recipient.tick(now, (copies, routes), after, effects);
            }
            may_begin &= recipient.has_donor();
        }
    }

    pub(super) fn has_donors(&self) -> bool {
        self.pulls.iter().all(|(recipient, _)| recipient.has_donor())
    }

    /// Whether every copy of some part has been asked in vain.
    pub(super) fn lacks_donor(&self) -> bool {
        self.pulls.iter().any(|(recipient, copies)| recipient.lacks_donor(copies.len()))
    }

    /// The next chunk for the store, if it has come.
    pub(super) fn job(&mut self) -> Option<StoreJob> {
        let (transfer, chunk) = self.pulls[self.replay.as_ref()?.wanted()].0.take_chunk()?;
        let job = ReplayJob::Take(self.replay.take()?, transfer, chunk);
        Some(StoreJob(JobKind::Replay(Box::new(job))))
    }

    /// Returns whether the replay is complete.
    pub(super) fn done(&mut self, now: Instant, outcome: ReplayOutcome) -> bool {
        let ReplayOutcome { replay, from: (part, transfer), progress } = outcome;
        self.replay = Some(replay);
        self.pulls[part].0.restored(now, transfer, progress)
    }

    pub(super) fn abandon(self) -> StoreJob {
        StoreJob(JobKind::Replay(Box::new(ReplayJob::Abandon(self.staging))))
    }
}
