//! Turns positions, which may skip, into counts of entries, for lags and rates.

use serde::{Deserialize, Serialize};

use crate::Position;

/// For each of a log's latest timelines, its last position and how many entries the log has through
/// there. The first pair is for all that comes before them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryCounts(pub(crate) Vec<(Position, u64)>);

impl EntryCounts {
    /// Those of a log that has skipped no position.
    pub fn unbroken(end: Position) -> Self {
        Self(vec![(Position::ZERO, 0), (end, end.0)])
    }

    pub fn total(&self) -> u64 {
        self.0.last().map_or(0, |(_, entries)| *entries)
    }

    /// How many entries lie after `position`. It is too few if that is older than the timelines here.
    pub fn after(&self, position: Position) -> u64 {
        let next = self.0.partition_point(|(last, _)| *last < position);
        let through = match (self.0[..next].last(), self.0.get(next)) {
            _ if position == Position::ZERO => 0,
            (_, None) => self.total(),
            (None, Some((_, entries))) => *entries,
            (Some((_, before)), Some((last, entries))) => {
                entries.saturating_sub(last.distance_from(position)).max(*before)
            }
        };
        self.total().saturating_sub(through)
    }
}
