//! Whether a region should be taking requests that need a position.
//!
//! Every heartbeat a hub notes how far the log goes, and times how long it takes to rule that far.
//! Being wrong costs only time: a request is refused that could have been served, or waits when it need not.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{BlockNumber, FoldNumber, Instant};
use meridian_protocol::Health;

const CUT_OFF_AFTER: Duration = Duration::from_millis(700);
/// Each is a time and a number of round trips. This one is long enough for a change of leader.
const BEHIND_AFTER: (Duration, u32) = (Duration::from_secs(2), 4);
/// Lower than `BEHIND_AFTER`, so that a region on the edge does not flap.
const LEVEL_WITHIN: (Duration, u32) = (Duration::from_millis(500), 2);

pub(super) struct Signs {
    /// It reaches a majority of the regions, counting its own.
    pub has_majority: bool,
    /// See [`meridian_protocol::Bulletin::round_trip`].
    pub round_trip: Duration,
    pub is_enrolled: bool,
    /// It holds a fold that was committed after it started.
    pub is_vouched: bool,
    /// This region's blocks: sealed, and ruled on.
    pub sealed: BlockNumber,
    pub folded: BlockNumber,
    /// The folds: known to be committed, ruled on by other judges, and ruled on here.
    pub known: FoldNumber,
    pub offered: FoldNumber,
    pub ruled: FoldNumber,
}

#[derive(Debug)]
struct Goal {
    set_at: Instant,
    block: BlockNumber,
    fold: FoldNumber,
}

#[derive(Debug)]
pub(super) struct Vitals {
    health: Health,
    had_majority: Instant,
    /// Those that it has yet to reach, oldest first.
    goals: VecDeque<Goal>,
}

impl Vitals {
    pub(super) fn new(now: Instant) -> Self {
        Self { health: Health::Starting, had_majority: now, goals: VecDeque::new() }
    }

    pub(super) fn health(&self) -> Health {
        self.health
    }

    pub(super) fn check(&mut self, now: Instant, signs: Signs) {
        if signs.has_majority {
            self.had_majority = now;
        }
        let is_starting = self.health == Health::Starting;
        if now - self.had_majority >= CUT_OFF_AFTER {
            // The best that a cut-off hub can do is to be level with its neighbours.
            if !is_starting || (signs.is_enrolled && signs.ruled >= signs.offered) {
                self.health = Health::CutOff;
            }
            self.goals.clear();
            return;
        }
        if self.health == Health::CutOff {
            self.health = Health::Behind;
        }
        let allowed = |(time, trips): (Duration, u32)| time + trips * signs.round_trip;
        let is_reached = |goal: &mut Goal| signs.folded >= goal.block && signs.ruled >= goal.fold;
        while let Some(goal) = self.goals.pop_front_if(is_reached) {
            if now - goal.set_at <= allowed(LEVEL_WITHIN) {
                self.health = Health::Open;
            }
        }
        while self.goals.pop_front_if(|goal| now - goal.set_at >= allowed(BEHIND_AFTER)).is_some() {
            self.health = self.health.max(Health::Behind);
        }
        if (signs.is_vouched && signs.is_enrolled) || self.health == Health::Open {
            self.goals.push_back(Goal { set_at: now, block: signs.sealed, fold: signs.known });
        }
    }
}
