//! Tells when a restarted stripe replica again holds all that the cluster may count on it for.
//!
//! Registration in its Raft group covers only its own region's batches. But a fold may have
//! committed because this disk had another region's batches, or verdict batches been trimmed
//! because it had their commit batches, and nobody knows how much it has forgotten. So it waits for
//! a fold that is newer than its boot: the one that places its registration. **It is backfilled
//! once it has synced all that is named through that fold.** No later fold depends on what it held
//! before, because hubs then ignore its earlier reports: see
//! [`meridian_protocol::records::StripeLength::control_records`].
//!
//! Until then it counts as its group's one bad disk. If that disk was empty it has no vote, and if
//! it is a known copy, no full one. Any other restart cannot wait for a fold: a cut-off region gets
//! none, and must go on taking writes. That replica counts in full once it is [level](Neighbours)
//! with the rest of its group.

use std::collections::BTreeMap;

use meridian_log::StripeLog;
use meridian_model::{BatchNumber, Index, Instant, Peer};
use meridian_protocol::disk::{SyncId, TapeId};
use meridian_protocol::planted::Bug;
use meridian_protocol::timing::FAILURE_TIMEOUT;
use meridian_protocol::{ReplicaState, TapeOffer};
use meridian_replication::DiskQueue;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Awaited {
    #[default]
    Registration,
    /// The commit batch that gives positions to this batch of its own region.
    CommitBatch(BatchNumber),
    Sync(SyncId),
    Nothing,
}

/// What the other replicas of its group held when this one started. A fold relies on most of the
/// group, so whatever one relied on this disk for, a neighbour has too.
#[derive(Debug)]
pub(super) struct Neighbours(BTreeMap<Peer, Neighbour>);

#[derive(Debug)]
struct Neighbour {
    heard: Instant,
    /// The least that it has offered of each tape.
    held: Option<BTreeMap<TapeId, Index>>,
}

impl Neighbours {
    pub(super) fn new(now: Instant, peers: impl Iterator<Item = Peer>) -> Self {
        Self(peers.map(|peer| (peer, Neighbour { heard: now, held: None })).collect())
    }

    pub(super) fn offered(&mut self, now: Instant, from: Peer, offers: &[TapeOffer]) {
        let Some(Neighbour { heard, held }) = self.0.get_mut(&from) else { return };
        let earlier = held.take().unwrap_or_default();
        let least = |it: &TapeOffer| {
            (it.tape, earlier.get(&it.tape).map_or(it.head, |was| it.head.min(*was)))
        };
        (*heard, *held) = (now, Some(offers.iter().map(least).collect()));
    }

    /// How long a tape must be to match them all.
    pub(super) fn longest(&self, tape: TapeId) -> Index {
        let held = self.0.values().filter_map(|it| it.held.as_ref()?.get(&tape));
        held.copied().max().unwrap_or_default()
    }

    /// Whether these tapes are as long as on each neighbour that is still there to copy from.
    pub(super) fn are_matched_by(
        &self,
        now: Instant,
        own: impl Iterator<Item = (TapeId, Index)> + Clone,
    ) -> bool {
        let is_matched =
            |held: &BTreeMap<_, _>| own.clone().all(|(tape, head)| held.get(&tape) <= Some(&head));
        let mut live = self.0.values().filter(|it| now - it.heard < FAILURE_TIMEOUT);
        live.all(|it| it.held.as_ref().is_some_and(is_matched))
    }
}

#[derive(Debug, Default)]
pub(super) struct Backfill {
    awaited: Awaited,
    synced: SyncId,
}

impl Backfill {
    pub(super) fn is_done(&self) -> bool {
        self.awaited == Awaited::Nothing || Bug::SkipBackfilling.is_planted()
    }

    /// The region's epoch has ended, so the replica is empty again.
    pub(super) fn start_again(&mut self) {
        self.awaited = Awaited::Registration;
    }

    pub(super) fn on_synced(&mut self, sync: SyncId) {
        self.synced = sync;
    }

    /// `log` learns of a run only once the replica holds every batch that is folded through it.
    pub(super) fn tick(&mut self, log: &StripeLog, disk: &DiskQueue) {
        self.awaited = match self.awaited {
            // Folds may since have depended on the disk of the process that replaced this one.
            _ if log.group.replica_state() == ReplicaState::Superseded => Awaited::Registration,
            Awaited::Registration if log.group.is_current() || log.group.has_registration() => {
                Awaited::CommitBatch(log.length().batches)
            }
            Awaited::CommitBatch(batch) if log.placed().batches >= batch => {
                Awaited::Sync(disk.so_far())
            }
            Awaited::Sync(sync) if self.synced >= sync => Awaited::Nothing,
            unchanged => unchanged,
        };
    }
}
