//! Maps a write's offset in its stripe to its position in the global log.

use meridian_model::{Position, StripeOffset};
use meridian_protocol::records::{BatchRun, StripeLength};
use meridian_replication::MemorySize;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum WriteLocation {
    Regional(StripeOffset),
    Global(Position),
}

impl MemorySize for WriteLocation {}

/// The runs seen since the last checkpoint. Looking up the rare resend here is much cheaper than
/// updating the dedup table for every write that gets its position.
#[derive(Debug, Default)]
pub(super) struct WriteLocator {
    runs: Vec<BatchRun>,
    /// Every write through here has a position, whether or not it is still known.
    pub(super) placed: StripeLength,
}

impl WriteLocator {
    pub(super) fn learn(&mut self, run: &BatchRun) {
        if run.growth.to.batches > self.placed.batches {
            self.placed = run.growth.to;
            self.runs.push(*run);
        }
    }

    pub(super) fn forget_through(&mut self, offset: StripeOffset) {
        self.runs.retain(|run| run.growth.to.writes > offset);
    }

    /// Replaces an offset with its position, if it has one yet. `None` if it has a position that
    /// this replica missed.
    pub(super) fn refine(&self, location: WriteLocation) -> Option<WriteLocation> {
        match location {
            WriteLocation::Regional(offset) if offset <= self.placed.writes => {
                let at = self.runs.partition_point(|run| run.growth.to.writes < offset);
                position_in(self.runs.get(at)?, offset).map(WriteLocation::Global)
            }
            _ => Some(location),
        }
    }
}

pub(super) fn position_in(run: &BatchRun, offset: StripeOffset) -> Option<Position> {
    let inside = run.growth.from.writes < offset && offset <= run.growth.to.writes;
    inside.then(|| run.first + (offset - run.growth.from.writes - 1))
}
