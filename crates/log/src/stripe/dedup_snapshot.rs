//! A stripe's checkpoint as other regions keep it, so that its request ids outlive its region.
//!
//! A dedup snapshot speaks only for the part of the log that was folded when it was made. That part
//! is in every later epoch, so a dedup snapshot never has to be taken back. Whoever holds one, and
//! the batches and runs that follow it, can bring it up to date.

use bytes::Bytes;
use meridian_model::{BatchNumber, codec};
use meridian_protocol::records::{BatchRun, StripeLength};
use meridian_replication::{CommittedTape, DedupResult};

use super::StripeState;
use super::locator::{WriteLocation, WriteLocator};

/// The last batch that the snapshot covers; `None` if it is malformed. No bytes at all stand for
/// the snapshot of an empty log.
pub fn reach(dedup_snapshot: &[u8]) -> Option<BatchNumber> {
    if dedup_snapshot.is_empty() {
        return Some(BatchNumber::ZERO);
    }
    Some(codec::decode_prefix::<StripeLength>(dedup_snapshot).ok()?.batches)
}

/// Makes it speak for the batches through `through`, which must be folded, with the positions
/// that `runs` give them. `None` if some of them are not held.
pub fn extend<'a>(
    dedup_snapshot: &[u8],
    through: BatchNumber,
    batches: CommittedTape<'_>,
    runs: impl Iterator<Item = &'a BatchRun>,
) -> Option<Bytes> {
    let mut draft = DedupSnapshotBuilder::open(dedup_snapshot, through)?;
    draft.advance(batches, u64::MAX)?;
    Some(draft.finish(runs))
}

/// The same a little at a time. Seconds of a busy log take too long to go through in one tick.
pub struct DedupSnapshotBuilder {
    state: StripeState,
    through: BatchNumber,
}

impl DedupSnapshotBuilder {
    pub fn open(dedup_snapshot: &[u8], through: BatchNumber) -> Option<Self> {
        Some(Self { state: open(dedup_snapshot)?, through })
    }

    pub fn through(&self) -> BatchNumber {
        self.through
    }

    /// Takes in batches until they come to `bytes`, and says whether that was the last of them.
    /// `None` if some of them are not held.
    pub fn advance(&mut self, batches: CommittedTape<'_>, bytes: u64) -> Option<bool> {
        let enough = self.state.length.bytes.saturating_add(bytes);
        while self.state.length.batches < self.through && self.state.length.bytes < enough {
            let batch = batches.get(self.state.length.batches.next())?;
            self.state.apply(&batch, |sessions, time, update, place| {
                let idempotency_key = &update.idempotency_key();
                if matches!(
                    sessions.lookup(idempotency_key),
                    DedupResult::New | DedupResult::TooOld
                ) {
                    sessions.insert(time, idempotency_key, place);
                }
            });
        }
        Some(self.state.length.batches >= self.through)
    }

    pub fn finish<'a>(mut self, runs: impl Iterator<Item = &'a BatchRun>) -> Bytes {
        let mut places = WriteLocator::default();
        runs.for_each(|run| places.learn(run));
        self.state.settle(&places);
        self.state.settled = self.state.length;
        codec::encode(&self.state)
    }
}

/// The state at the dedup snapshot's reach, without the writes that were not yet folded.
pub(super) fn open(dedup_snapshot: &[u8]) -> Option<StripeState> {
    let mut state = if dedup_snapshot.is_empty() {
        StripeState::default()
    } else {
        codec::decode(dedup_snapshot).ok()?
    };
    let settled = state.settled;
    state
        .sessions
        .undo(|place| matches!(place, WriteLocation::Regional(at) if *at > settled.writes));
    state.length = settled;
    Some(state)
}
