//! What a log's writes do not show of it. A backup keeps this, and a restore hands it on.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::{DateSpans, Position};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caveats {
    /// These name no position for certain.
    pub doubtful_times: DateSpans,
    /// The entry of each restore in its history. The position just before one was skipped.
    pub restores: BTreeSet<Position>,
}

impl Caveats {
    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self {
            doubtful_times: self.doubtful_times.iter().chain(other.doubtful_times.iter()).collect(),
            restores: &self.restores | &other.restores,
        }
    }
}
