//! A stripe replica's two checkpoints.
//!
//! The tape's checkpoint goes abroad with every rebase, and a rebuilt region may start from it. So
//! **it is always a [`dedup_snapshot`], whose batches are all folded.** The *latest* checkpoint has
//! every committed batch, and becomes the tape's once those are folded. Until then it is saved, behind
//! the tape's, only if folds have stopped: a restart in a long cut must not replay the whole backlog.

use bytes::Bytes;
use meridian_model::codec::{self, Trailing};
use meridian_model::{BatchNumber, Edition, Editions, Index};
use meridian_protocol::records::{self, BatchId, BatchRecord, Prerequisite, StripeLength};
use meridian_replication::{DiskQueue, RaftGroup};

use super::{StripeState, dedup_snapshot};

#[derive(Default)]
pub(super) struct Checkpoints {
    /// The last batch of `folded`.
    through: Index,
    folded: Bytes,
    /// Release 0.3.0 made it, and it ends with prerequisites, where the [`appendix`] would begin.
    has_prerequisites: bool,
    /// With its last batch.
    latest: Option<(BatchNumber, Bytes)>,
}

impl Checkpoints {
    /// Takes over the tape's checkpoint, if that is new, and returns the state to go on from.
    pub(super) fn restore(&mut self, group: &RaftGroup) -> Option<StripeState> {
        let saved = group.committed().restore(&mut self.through)?;
        let mut state: StripeState = records::read(saved);
        (self.folded, self.latest) = (saved.clone(), None);
        self.has_prerequisites = !state.prerequisites.after(BatchNumber::ZERO).is_empty();
        if let Some(latest) = state.latest.0.take() {
            self.folded.truncate(saved.len() - codec::encoded_len(&appendix(&latest)));
            let (_, length): (StripeLength, StripeLength) = records::read_prefix(&latest);
            if holds(group, length) {
                state = records::read(&latest);
                self.latest = Some((length.batches, latest));
            }
        }
        Some(state)
    }

    /// The last batch of the latest checkpoint, unless that has become the tape's.
    pub(super) fn unfolded(&self) -> Option<BatchNumber> {
        self.latest.as_ref().map(|(last, _)| *last)
    }

    /// The last batch whose positions both checkpoints have.
    pub(super) fn reach(&self) -> Option<BatchNumber> {
        let latest = self.latest.iter().map(|(_, latest)| latest);
        latest.chain([&self.folded]).map(|it| dedup_snapshot::reach(it)).min()?
    }

    /// The best checkpoint from which to make the tape's at `through`, unless it is there already.
    pub(super) fn start_for(&self, through: BatchNumber) -> Option<Bytes> {
        match &self.latest {
            Some((last, latest)) if *last <= through => Some(latest.clone()),
            _ => (self.through < through.into()).then(|| self.folded.clone()),
        }
    }

    pub(super) fn set_latest(
        &mut self,
        latest: (BatchNumber, Bytes),
        group: &mut RaftGroup,
        disk: &mut DiskQueue,
    ) {
        if self.latest.replace(latest).is_some() && self.can_save_latest() {
            self.save(group, disk);
        }
    }

    /// Returns whether the snapshot has taken the place of the latest checkpoint.
    pub(super) fn set_folded(
        &mut self,
        (through, snapshot): (BatchNumber, Bytes),
        group: &mut RaftGroup,
        disk: &mut DiskQueue,
    ) -> bool {
        let replaced = self.latest.take_if(|(last, _)| *last <= through);
        if self.through <= through.into() {
            (self.through, self.folded, self.has_prerequisites) = (through.into(), snapshot, false);
            self.save(group, disk);
        }
        replaced.is_some()
    }

    fn can_save_latest(&self) -> bool {
        Editions::in_force().written >= Edition::THIRD && !self.has_prerequisites
    }

    fn save(&mut self, group: &mut RaftGroup, disk: &mut DiskQueue) {
        // The leader has just sent a later one, which is about to be restored.
        if group.committed().restore(&mut { self.through }).is_some() {
            return;
        }
        if self.folded.is_empty() {
            self.folded = codec::encode(&StripeState::default());
        }
        let latest = self.latest.as_ref().filter(|_| self.can_save_latest());
        // The tape would copy bytes that were shared.
        let mut saved = Vec::from(std::mem::take(&mut self.folded));
        let folded_bytes = saved.len();
        if let Some((_, latest)) = latest {
            codec::encode_into(&appendix(latest), &mut saved);
        }
        group.checkpoint(self.through, saved.into(), disk);
        self.folded = group.saved_state().slice(..folded_bytes);
    }
}

/// Whether the tape has these very batches. A replica that was sent a checkpoint by its leader does
/// not yet, and never will if its region is then put back. So it replays them as they come.
fn holds(group: &RaftGroup, length: StripeLength) -> bool {
    let BatchId { leader, number } = length.last_proposed;
    let is_proposal = |record: &[u8]| BatchRecord::of(record).is_some_and(|it| it.leader == leader);
    group.last_index() >= length.batches.into()
        && (group.committed().base() >= number.into()
            || group.peek_uncommitted(number).is_some_and(|(_, record)| is_proposal(&record)))
}

/// What follows the table of the tape's checkpoint: no prerequisites, and the latest checkpoint.
fn appendix(latest: &Bytes) -> (Trailing<Vec<Prerequisite>>, Trailing<&Bytes>) {
    (Trailing(Some(Vec::new())), Trailing(Some(latest)))
}
