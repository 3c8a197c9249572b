//! What every replica of a stripe's log derives from its committed batches.

use std::cmp::{max_by_key, min_by_key};
use std::time::Duration;

use bytes::Bytes;
use meridian_model::api::IdempotencyKey;
use meridian_model::codec::Trailing;
use meridian_model::{BatchNumber, Changes, LogTime, StripeOffset, codec};
use meridian_protocol::records::{BatchId, BatchRecord, StripeLength};
use meridian_protocol::{UnpackedBatch, WriteSlice};
use meridian_replication::{DedupTable, OutcomePass};
use serde::{Deserialize, Serialize};

use super::locator::{WriteLocation, WriteLocator};
use super::prerequisites::Prerequisites;

pub(super) type WriteIds = DedupTable<WriteLocation>;

/// The stripe's replicated state, and so its checkpoint.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct StripeState {
    /// This much of the log is folded, and `dedup` has its positions. It must be the first field:
    /// [`super::dedup_snapshot::reach`] reads it without the rest.
    pub(super) folded: StripeLength,
    pub(super) length: StripeLength,
    pub(super) time: LogTime,
    /// See [`BatchRecord::measured`].
    pub(super) measured: LogTime,
    pub(super) dedup: WriteIds,
    pub(super) prerequisites: Prerequisites,
    /// Only a tape's checkpoint has this, from edition 3 on: see [`super::checkpoints`].
    pub(super) latest: Trailing<Bytes>,
    #[serde(skip)]
    pub(super) saving: Option<SaveProgress>,
}

#[derive(Debug)]
pub(super) struct SaveProgress {
    /// Until it has ended. The state is then encoded as it was at that moment.
    pass: Option<OutcomePass>,
    /// The pass records the positions of this much of the log.
    placed: StripeLength,
    through: BatchNumber,
    has_gaps: bool,
}

pub(super) struct SavedState {
    pub(super) encoded: Bytes,
    /// The last batch applied.
    pub(super) through: BatchNumber,
    /// No write through here needs its run any longer.
    pub(super) located: StripeOffset,
    /// Whether some of those had a position that this replica missed.
    pub(super) has_gaps: bool,
}

impl StripeState {
    /// Applies the next committed batch. `remember` adds each write to the dedup table.
    pub(super) fn apply(
        &mut self,
        (record, batch): (&[u8], &UnpackedBatch),
        ids_kept_for: Duration,
        mut remember: impl FnMut(&mut WriteIds, LogTime, &IdempotencyKey, WriteLocation),
    ) {
        self.length.batches += 1;
        self.dedup.begin_step(self.length.batches.0);
        self.length.hash = codec::extend_hash(self.length.hash, record);
        self.length.bytes += batch.bytes() as u64;
        self.length.control_records += u64::from(record.is_empty());
        self.time = batch.time.max(self.time);
        if let Some(record) = BatchRecord::of(record) {
            self.prerequisites.note(self.length.batches, &record);
            let BatchRecord { measured, leader, touched, .. } = record;
            touched.0.iter().flatten().for_each(|key| self.dedup.touch(self.time, key));
            self.measured = measured.max(self.measured);
            self.length.last_proposed = BatchId { leader, number: self.length.batches };
        }
        self.dedup.sweep(self.time, ids_kept_for);
        let keys = Vec::from_iter(batch.writes().map(WriteSlice::idempotency_key));
        self.dedup.prefetch(&keys);
        for (write, key) in batch.writes().zip(&keys) {
            self.length.writes += 1;
            self.length.attributes += Changes::split(write.changes).count() as u64;
            let location = WriteLocation::Regional(self.length.writes);
            remember(&mut self.dedup, self.time, key, location);
        }
    }

    /// Replaces offsets in the dedup table with positions, and then encodes the state. Each call does
    /// about so many `bytes` of that, and batches may be applied between calls.
    pub(super) fn save(&mut self, locator: &WriteLocator, bytes: usize) -> Option<SavedState> {
        let Self { folded, length, time, measured, dedup, prerequisites, saving, .. } = self;
        let SaveProgress { pass, placed, through, has_gaps } =
            saving.get_or_insert_with(|| SaveProgress {
                pass: Some(dedup.start_pass()),
                placed: min_by_key(locator.placed, *length, |length| length.batches),
                through: BatchNumber::ZERO,
                has_gaps: false,
            });
        if let Some(unfinished) = pass {
            let locate = |location: &mut WriteLocation| {
                if matches!(*location, WriteLocation::Regional(it) if it <= placed.writes) {
                    let refined = locator.refine(*location);
                    *has_gaps |= refined.is_none();
                    *location = refined.unwrap_or(*location);
                }
            };
            if !dedup.continue_pass(unfinished, bytes, locate) {
                return None;
            }
            // A dedup snapshot with gaps must not take the place of one without.
            if !*has_gaps {
                *folded = max_by_key(*placed, *folded, |length| length.batches);
            }
            prerequisites.forget_through(folded.batches);
            dedup.start_snapshot_between(&(&folded, &length, time, measured), prerequisites);
            (*pass, *through) = (None, length.batches);
        }
        let encoded = dedup.continue_snapshot(bytes)?.into();
        let saved =
            SavedState { encoded, through: *through, located: placed.writes, has_gaps: *has_gaps };
        *saving = None;
        Some(saved)
    }
}
