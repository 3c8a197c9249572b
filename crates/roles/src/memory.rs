//! The most memory that a hub or a stripe replica can take, with every queue and table at its
//! limit.
//!
//! Most of it cannot scale with the machine: what certifiers, screens and dedup tables remember
//! decides answers, and so must be the same everywhere.

use meridian_certifier::{FILTER_BYTES, TURNS_BYTES};
use meridian_log::{
    LEADER_BYTES, MAX_FOLD_BYTES, MAX_GROWTH_BYTES, PROPOSALS_BYTES, UNPACKED_BYTES,
};
use meridian_replication::{EARLY_BYTES, GATED_APPENDS, SESSIONS_BYTES, Tape};

use crate::RoleBudget;
use crate::hub::certifier_driver::{CERTIFICATIONS_WEIGHT, COPIES_BYTES, FOUND_BYTES};
use crate::hub::{FOLDS_MESSAGE_BYTES, commit_batches};
use crate::stripe::{feed, screening};

/// A dedup table as a checkpoint, which has no pointers and short numbers.
const CHECKPOINT_BYTES: usize = SESSIONS_BYTES / 2;

/// No screen request or response, verdict batch, commit batch or feed record is larger. A verdict
/// can repeat its transaction's pre-read and add its conflicts, or be a remembered one, and so
/// takes up to three times its cost. A feed record has one stripe's plain writes too.
pub const MOST_RECORD_BYTES: usize = 3 * MAX_FOLD_BYTES + MAX_GROWTH_BYTES;

impl RoleBudget {
    pub fn hub_memory(&self, regions: usize) -> u64 {
        // Each region's blocks, the folds and the verdict batches.
        let tapes = self.tape_memory() * (regions + 2);
        let gate = GATED_APPENDS * FOLDS_MESSAGE_BYTES as usize;
        // The folds being certified and their probes; and the next one's results, verdict batch and
        // record.
        let certifications =
            2 * CERTIFICATIONS_WEIGHT as usize + FOUND_BYTES + FILTER_BYTES + 3 * MAX_FOLD_BYTES;
        let certifier =
            self.window_size.weight as usize + SESSIONS_BYTES + CHECKPOINT_BYTES + COPIES_BYTES;
        let others = PROPOSALS_BYTES + commit_batches::SPLIT_BYTES + TURNS_BYTES;
        (tapes + gate + certifications + certifier + others) as u64
    }

    /// Without its screen.
    pub fn stripe_memory(&self, regions: usize) -> u64 {
        // Each region's batches with their checkpoint or dedup snapshot, and the commit batches.
        let tapes = self.tape_memory() * (regions + 1) + CHECKPOINT_BYTES * regions;
        // A batch that is kept unpacked keeps its record too.
        let caches = 2 * UNPACKED_BYTES + feed::CACHED_BYTES;
        (tapes + SESSIONS_BYTES + LEADER_BYTES + screening::PARKED_BYTES + caches) as u64
    }

    /// Of so many screens together, since they divide the same two windows and speculations.
    pub fn screens_memory(&self, screens: u64) -> u64 {
        2 * self.window_size.most_in(screens) + CERTIFICATIONS_WEIGHT
    }

    fn tape_memory(&self) -> usize {
        Tape::most_memory(self.tail_bytes) + EARLY_BYTES
    }
}
