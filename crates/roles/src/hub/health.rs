//! Whether a region should be taking requests that need a position.
//!
//! Every heartbeat a hub notes how far the log goes, and times how long it takes to rule that far.
//! Being wrong costs only time: a request is refused that could have been served, or waits when it need not.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{BlockNumber, FoldNumber, Instant};
use meridian_protocol::Health;

const CUT_OFF_AFTER: Duration = Duration::from_millis(700);
/// Each is a time and a number of round trips. This one outlasts a change of leader, and the
/// measuring of a round trip that has suddenly grown to 2 s.
const BEHIND_AFTER: (Duration, u32) = (Duration::from_millis(2_500), 5);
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
    /// What it was when it was cut off.
    before_cut: Health,
    /// Those that it has yet to reach, oldest first.
    goals: VecDeque<Goal>,
}

impl Vitals {
    pub(super) fn new(now: Instant) -> Self {
        let health = Health::Starting;
        Self { health, had_majority: now, before_cut: health, goals: VecDeque::new() }
    }

    pub(super) fn health(&self) -> Health {
        self.health
    }

    pub(super) fn check(&mut self, now: Instant, signs: Signs) {
        let allowed = |(time, trips): (Duration, u32)| time + trips * signs.round_trip;
        let alone_for = now - self.had_majority;
        if signs.has_majority {
            self.had_majority = now;
        } else if alone_for >= CUT_OFF_AFTER {
            return self.cut_off(&signs);
        }
        if self.health == Health::CutOff {
            // A round trip that suddenly grows looks like a cut for as long, and leaves no backlog.
            let was_brief = self.before_cut == Health::Open && alone_for < allowed(BEHIND_AFTER);
            self.health = if was_brief { Health::Open } else { Health::Behind };
        }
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

    fn cut_off(&mut self, signs: &Signs) {
        self.goals.clear();
        // The best that a cut-off hub can do is to be level with its neighbours.
        let has_snapshot =
            self.health != Health::Starting || (signs.is_enrolled && signs.ruled >= signs.offered);
        if has_snapshot && self.health != Health::CutOff {
            self.before_cut = std::mem::replace(&mut self.health, Health::CutOff);
        }
    }
}
