//! The most memory that the two roles can take, with every queue and table at its limit.
//!
//! Most of it cannot follow the size of the machine: what judges, screens and sessions remember
//! decides answers, and so is the same everywhere.

use meridian_certifier::JUDGE_BYTES;
use meridian_log::{PROPOSALS_BYTES, WRITES_BYTES};
use meridian_replication::{SESSIONS_BYTES, UNSYNCED_BYTES};

use crate::Budget;
use crate::hub::COPIES_BYTES;

/// A table of sessions as a checkpoint, which has no pointers and short numbers.
const CHECKPOINT_BYTES: usize = SESSIONS_BYTES / 2;

impl Budget {
    pub fn hub_memory(&self, regions: usize) -> u64 {
        // Each region's blocks, the folds and the rulings.
        let tapes = self.tape_memory() * (regions + 2);
        let judge = JUDGE_BYTES + SESSIONS_BYTES + CHECKPOINT_BYTES + COPIES_BYTES;
        (tapes + judge + PROPOSALS_BYTES) as u64
    }

    /// Without its screen.
    pub fn stripe_memory(&self, regions: usize) -> u64 {
        // Each region's batches with their checkpoint or testament, and the shares.
        let tapes = self.tape_memory() * (regions + 1) + CHECKPOINT_BYTES * regions;
        (tapes + SESSIONS_BYTES + WRITES_BYTES) as u64
    }

    /// Of any number of screens together, since they split the same two windows.
    pub fn screens_memory(&self) -> u64 {
        2 * self.reach.weight
    }

    /// Its tail, what it reads ahead, and what waits for the disk.
    fn tape_memory(&self) -> usize {
        self.tail_bytes + self.tail_bytes / 4 + UNSYNCED_BYTES
    }
}
