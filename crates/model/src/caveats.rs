//! What a log's writes do not show of it. A backup keeps this, and a restore hands it on.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{Date, Position};

/// The times between two others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct DateSpan {
    pub after: Date,
    pub before: Date,
}

impl DateSpan {
    pub fn length(self) -> std::time::Duration {
        self.before - self.after
    }

    pub fn contains(self, date: Date) -> bool {
        self.after < date && date < self.before
    }
}

pub type DateSpans = BTreeSet<DateSpan>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caveats {
    /// These name no position for certain, since a wrong date may have misdated their entries.
    pub doubtful_times: DateSpans,
    /// The entry of each restore in its history. The position just before one was skipped.
    pub restores: BTreeSet<Position>,
    /// The history that it was restored with lacks the values that were erased through this position.
    #[serde(default, skip_serializing_if = "Position::is_zero")]
    pub purged_through: Position,
}

impl Caveats {
    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self {
            doubtful_times: &self.doubtful_times | &other.doubtful_times,
            restores: &self.restores | &other.restores,
            purged_through: self.purged_through.max(other.purged_through),
        }
    }
}
