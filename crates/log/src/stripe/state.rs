//! What every replica of a stripe's log derives from its committed batches.

use std::cmp::{max_by_key, min_by_key};
use std::time::Duration;

use meridian_model::api::IdempotencyKey;
use meridian_model::{Changes, LogTime, codec};
use meridian_protocol::records::{BatchId, BatchRecord, StripeLength};
use meridian_protocol::{UnpackedBatch, WriteSlice};
use meridian_replication::DedupTable;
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

    /// Replaces offsets in the dedup table with positions. Returns `false` if any position was
    /// missed.
    pub(super) fn record_positions(&mut self, locator: &WriteLocator) -> bool {
        let mut is_complete = true;
        for location in self.dedup.outcomes_mut() {
            let refined = locator.refine(*location);
            is_complete &= refined.is_some();
            *location = refined.unwrap_or(*location);
        }
        // A dedup snapshot with gaps must not take the place of one without.
        if is_complete {
            let placed = min_by_key(locator.placed, self.length, |length| length.batches);
            self.folded = max_by_key(placed, self.folded, |length| length.batches);
        }
        self.prerequisites.forget_through(self.folded.batches);
        is_complete
    }
}
