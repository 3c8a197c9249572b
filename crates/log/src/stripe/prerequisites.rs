//! Remembers which blocks a stripe's batches must follow.
//!
//! A write whose bookmark covers an unmerged block does not wait for the merge, since the region's own
//! log puts it after that block. But the block is on the hubs' disks, and the write on the stripe's.
//! If those come back from snapshots of different moments, the write may be left without the block.
//! So its batch names the block, and **no sequencer seals a batch whose block it lacks.**

use meridian_model::BatchNumber;
use meridian_model::codec::Trailing;
use meridian_protocol::records::{BatchRecord, Prerequisite};
use serde::{Deserialize, Serialize};

/// One for each generation: the last batch that names any of its blocks, and the latest of those.
/// A log that has sealed an earlier batch holds that one's block, so nothing is lost by joining them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub(super) struct Prerequisites(Trailing<Vec<Prerequisite>>);

impl Prerequisites {
    pub(super) fn note(&mut self, batch: BatchNumber, record: &BatchRecord<'_>) {
        for &block in record.follows.0.iter().flatten() {
            let all = self.0.0.get_or_insert_default();
            match all.iter_mut().find(|known| known.block.shares_generation(block)) {
                Some(known) => *known = Prerequisite { batch, block: known.block.join(block) },
                None => all.push(Prerequisite { batch, block }),
            }
        }
    }

    pub(super) fn after(&self, folded: BatchNumber) -> Vec<Prerequisite> {
        self.0.0.iter().flatten().filter(|it| it.batch > folded).copied().collect()
    }

    pub(super) fn forget_through(&mut self, folded: BatchNumber) {
        self.0.0 = Some(self.after(folded)).filter(|left| !left.is_empty());
    }
}
