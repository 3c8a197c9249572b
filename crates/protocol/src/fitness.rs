//! How well a replica would do as its group's leader, and the one rule for transferring leadership.
//!
//! A leader that has a quorum may still be unable to do its work. So every replica estimates how
//! well it would lead, and reports that in each Raft message. The estimate does not depend on who
//! leads now, so all replicas rank each other alike, and leadership does not flap.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A replica in another region must be faster by this much plus 5%, which covers measurement noise.
const REMOTE_MARGIN: Duration = Duration::from_millis(3);
/// Replicas in one region have the same latency, unless a link is faulty.
const LOCAL_MARGIN: Duration = Duration::from_millis(50);
/// A leader may stall this many times as much as another replica in its region, plus this margin.
const STALL_RATE_FACTOR: u32 = 3;
const STALL_RATE_MARGIN: u32 = 30;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fitness {
    pub obstacles: Obstacles,
    /// The round trips that its group's callers would wait for, added up.
    pub latency: Duration,
    /// The thousandths of recent time in which its machine or its disk has been stalling.
    pub stall_rate: u16,
}

/// What would stop a leader from working at all, most serious first. The default is none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Obstacles {
    /// It could not be elected, or could commit nothing.
    pub lacks_quorum: bool,
    /// Its disk is nearly full, or has fallen behind the others'.
    pub cannot_write: bool,
    /// How many groups it could not exchange work with: stripes for a sequencer, the sequencer for
    /// a stripe, and regions for the merger.
    pub missing_inputs: u16,
}

/// Why a leader should hand over, the most pressing first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Advantage {
    FewerObstacles,
    LessLatency,
    FewerStalls,
}

impl Fitness {
    /// Whether this replica would lead better than `leader`, by enough to be worth the change.
    pub fn advantage_over(&self, leader: &Self, same_region: bool) -> Option<Advantage> {
        if self.obstacles != leader.obstacles {
            return (self.obstacles < leader.obstacles).then_some(Advantage::FewerObstacles);
        }
        let margin = if same_region { LOCAL_MARGIN } else { REMOTE_MARGIN };
        let is_quicker = |one: &Self, other: &Self| {
            other.latency.saturating_sub(one.latency) > one.latency / 20 + margin
        };
        if is_quicker(self, leader) {
            return Some(Advantage::LessLatency);
        }
        let stalls_less = u32::from(leader.stall_rate)
            >= STALL_RATE_FACTOR * u32::from(self.stall_rate) + STALL_RATE_MARGIN;
        let is_gain = same_region && stalls_less && !is_quicker(leader, self);
        is_gain.then_some(Advantage::FewerStalls)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fitness(missing_inputs: u16, latency_ms: u64, stall_rate: u16) -> Fitness {
        let obstacles = Obstacles { missing_inputs, ..Obstacles::default() };
        Fitness { obstacles, latency: Duration::from_millis(latency_ms), stall_rate }
    }

    #[test]
    fn getting_work_done_comes_before_getting_it_done_soon() {
        let (starved, slow) = (fitness(1, 160, 0), fitness(0, 4_000, 500));
        assert_eq!(slow.advantage_over(&starved, false), Some(Advantage::FewerObstacles));
        assert_eq!(starved.advantage_over(&slow, false), None);
    }

    #[test]
    fn no_two_replicas_would_hand_over_to_each_other() {
        let values = [0, 1, 3, 8, 30, 60, 120, 500];
        let all = values.iter().flat_map(|latency| {
            values
                .iter()
                .flat_map(|stalls| [0, 1].map(|lacks| fitness(lacks, *latency, *stalls as u16)))
        });
        for (one, other) in all.clone().flat_map(|one| all.clone().map(move |other| (one, other))) {
            for near in [false, true] {
                let each_way = [one.advantage_over(&other, near), other.advantage_over(&one, near)];
                assert!(each_way.contains(&None), "{one:?} and {other:?}");
            }
        }
    }
}
