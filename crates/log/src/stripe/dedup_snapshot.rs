//! A copy of a stripe's checkpoint that other regions keep, so that resends are still recognised
//! after the stripe's region has been destroyed and rebuilt.
//!
//! A snapshot covers only the part of the log that was folded when it was made. Every later epoch
//! includes that part, so a snapshot is never rolled back. Any replica that holds the later batches
//! and their positions can bring it up to date.

use bytes::Bytes;
use meridian_model::{BatchNumber, codec};
use meridian_protocol::UnpackedBatch;
use meridian_protocol::records::{BatchRun, StripeLength};
use meridian_replication::{CommittedTape, DedupResult, IDS_KEPT_FOR};

use super::StripeState;
use super::locator::{WriteLocation, WriteLocator};

/// The last batch that the snapshot covers; `None` if it is malformed. No bytes at all stand for
/// the snapshot of an empty log.
pub fn reach(snapshot: &[u8]) -> Option<BatchNumber> {
    if snapshot.is_empty() {
        return Some(BatchNumber::ZERO);
    }
    Some(codec::decode_prefix::<StripeLength>(snapshot).ok()?.batches)
}

/// Extends the snapshot to cover the batches through `through`, which must be folded, with the
/// positions that `runs` give them. `None` if a batch is missing or the snapshot is malformed.
pub fn extend<'a>(
    snapshot: &[u8],
    through: BatchNumber,
    batches: CommittedTape<'_>,
    runs: impl Iterator<Item = &'a BatchRun>,
) -> Option<Bytes> {
    let mut builder = DedupSnapshotBuilder::open(snapshot, through)?;
    builder.advance(batches, u64::MAX)?;
    Some(builder.finish(runs))
}

/// Does what [`extend`] does, incrementally. Seconds of a busy log take too long for one tick.
pub struct DedupSnapshotBuilder {
    state: StripeState,
    pub through: BatchNumber,
}

impl DedupSnapshotBuilder {
    pub fn open(snapshot: &[u8], through: BatchNumber) -> Option<Self> {
        Some(Self { state: open(snapshot)?, through })
    }

    /// Applies about `bytes` of batches, and returns whether that was the last. `None` if one is
    /// missing.
    pub fn advance(&mut self, batches: CommittedTape<'_>, bytes: u64) -> Option<bool> {
        let enough = self.state.length.bytes.saturating_add(bytes);
        while self.state.length.batches < self.through && self.state.length.bytes < enough {
            let batch = batches.get(self.state.length.batches.next())?;
            self.state.apply(
                (&batch, &UnpackedBatch::of(&batch)),
                IDS_KEPT_FOR,
                |dedup, time, key, location| {
                    if matches!(dedup.lookup(key), DedupResult::New | DedupResult::TooOld) {
                        dedup.insert(time, key, location);
                    }
                },
            );
        }
        Some(self.state.length.batches >= self.through)
    }

    pub fn finish<'a>(mut self, runs: impl Iterator<Item = &'a BatchRun>) -> Bytes {
        let mut locator = WriteLocator::default();
        runs.for_each(|run| locator.learn(run));
        self.state.record_positions(&locator);
        self.state.folded = self.state.length;
        codec::encode(&self.state)
    }
}

/// The state at the snapshot's [`reach`], without the writes that were not yet folded.
pub(super) fn open(snapshot: &[u8]) -> Option<StripeState> {
    let mut state =
        if snapshot.is_empty() { StripeState::default() } else { codec::decode(snapshot).ok()? };
    state.length = state.folded;
    let end = state.length.writes;
    state.dedup.undo(|it| matches!(it, WriteLocation::Regional(offset) if *offset > end));
    Some(state)
}
