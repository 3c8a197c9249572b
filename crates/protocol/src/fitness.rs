//! How well a replica would do as its group's leader, and the one rule that moves the lead.
//!
//! A leader that has a quorum may still be unable to do its work. So every replica of every group
//! works out what it could get done if it led, and says so in each message. Nothing here depends on
//! who leads now, so replicas compare alike, and the lead does not go back and forth.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Another region must be quicker by this much, and by a twentieth. It is what the measurements'
/// noise comes to.
const REMOTE_MARGIN: Duration = Duration::from_millis(3);
/// Neighbours are equally well placed, unless a link is sick.
const LOCAL_MARGIN: Duration = Duration::from_millis(50);
/// A leader may be late this many times as often as a neighbour, and these thousandths more.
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

/// What would keep work from being done at all, the gravest first. The default is nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Obstacles {
    /// It could not be elected, or could commit nothing.
    pub lacks_quorum: bool,
    /// Its disk is nearly full, or has fallen behind the others'.
    pub cannot_write: bool,
    /// The groups whose work it could not pass on: stripes for a sequencer, the sequencer for a
    /// stripe, and regions for the merger.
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
    pub fn advantage_over(&self, leader: &Self, are_neighbours: bool) -> Option<Advantage> {
        if self.obstacles != leader.obstacles {
            return (self.obstacles < leader.obstacles).then_some(Advantage::FewerObstacles);
        }
        let margin = if are_neighbours { LOCAL_MARGIN } else { REMOTE_MARGIN };
        let is_quicker = |one: &Self, other: &Self| {
            other.latency.saturating_sub(one.latency) > one.latency / 20 + margin
        };
        if is_quicker(self, leader) {
            return Some(Advantage::LessLatency);
        }
        let is_more_punctual = u32::from(leader.stall_rate)
            >= STALL_RATE_FACTOR * u32::from(self.stall_rate) + STALL_RATE_MARGIN;
        let is_gain = are_neighbours && is_more_punctual && !is_quicker(leader, self);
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
                .flat_map(|late| [0, 1].map(|lacks| fitness(lacks, *latency, *late as u16)))
        });
        for (one, other) in all.clone().flat_map(|one| all.clone().map(move |other| (one, other))) {
            for near in [false, true] {
                let each_way = [one.advantage_over(&other, near), other.advantage_over(&one, near)];
                assert!(each_way.contains(&None), "{one:?} and {other:?}");
            }
        }
    }
}
