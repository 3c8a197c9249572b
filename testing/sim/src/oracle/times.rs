//! Checks entries' times, and reads at a time, against the simulation's true time.
//!
//! An entry is merged after its block has been sealed, and before its fold is final. It was sent
//! before the first of those moments, and is acked after the second. So a read that keeps to them
//! never shows a write before it was sent, and never misses one that had been acked.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{BlockId, Date, Position};

/// A fold that took a position.
#[derive(Debug)]
struct MergedFold {
    end: Position,
    /// When the last block of the log through this fold was sealed.
    sealed: Date,
    became_final: Date,
}

#[derive(Debug)]
pub(crate) struct TrueTimes {
    pub(crate) now: Date,
    /// How wrong a time may be. It is zero while every date is right, and `None` if nothing is promised.
    pub(crate) tolerance: Option<Duration>,
    /// When each block that is not yet folded was sealed.
    unfolded: BTreeMap<BlockId, Date>,
    last_sealed: Date,
    folds: Vec<MergedFold>,
}

impl Default for TrueTimes {
    fn default() -> Self {
        let (now, unfolded, last_sealed, folds) = Default::default();
        Self { now, tolerance: Some(Duration::ZERO), unfolded, last_sealed, folds }
    }
}

impl TrueTimes {
    pub(super) fn block_is_final(&mut self, block: BlockId) {
        self.unfolded.insert(block, self.now);
    }

    pub(super) fn block_is_folded(&mut self, block: BlockId) {
        self.last_sealed = self.last_sealed.max(self.unfolded.remove(&block).unwrap_or_default());
    }

    /// Call it for each fold that takes a position, after its blocks.
    pub(super) fn fold_is_final(&mut self, time: Date, end: Position) {
        let fold = MergedFold { end, sealed: self.last_sealed, became_final: self.now };
        if let Some(tolerance) = self.tolerance.filter(|_| !time.is_undated()) {
            let is_true = fold.sealed <= time + tolerance && time <= fold.became_final + tolerance;
            assert!(is_true, "a fold is misdated: {fold:?} has the time {time:?}");
        }
        self.folds.push(fold);
    }

    /// A read at `time` was answered from `position`.
    pub(super) fn check_read(&self, time: Date, position: Position) {
        let Some(tolerance) = self.tolerance else { return };
        let (shown, later) =
            self.folds.split_at(self.folds.partition_point(|it| it.end <= position));
        if let Some(fold) = shown.last() {
            assert!(fold.sealed <= time + tolerance, "a read at {time:?} shows {fold:?} too soon");
        }
        if let Some(fold) = later.first() {
            assert!(time <= fold.became_final + tolerance, "a read at {time:?} misses {fold:?}");
        }
    }
}
