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
//! it is a known copy, no full one. After any other restart it does: its group's own log is complete,
//! and a cut-off region, which gets no folds, must go on taking writes after a power cut.

use meridian_log::StripeLog;
use meridian_model::BatchNumber;
use meridian_protocol::ReplicaState;
use meridian_protocol::disk::SyncId;
use meridian_protocol::planted::Bug;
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
