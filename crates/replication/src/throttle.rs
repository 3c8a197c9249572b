//! The speed of a backlog, as a multiple of the speed at which it was written.
//!
//! It falls quickly while whoever must take the backlog is **strained**, and rises slowly. It never
//! falls so far that the backlog would not be made up; at its slowest, the other regions carry
//! little more than they did before the cut.

use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::timing::HEARTBEAT;

const SLOWEST: f64 = 1.25;
/// Each heartbeat.
const FALL: f64 = 0.8;
const RISE: f64 = 0.025;
/// After this long without strain the limit cannot be near, and the speed leaps instead.
const CALM: Duration = Duration::from_secs(4);
const LEAP: f64 = 1.06;
/// A longer gap between two records counts for this much.
const LONGEST_GAP: Duration = Duration::from_millis(500);

#[derive(Debug)]
pub struct Throttle {
    speed: f64,
    fastest: f64,
    next_change: Instant,
    careful_until: Instant,
}

impl Throttle {
    pub fn open(fastest: f64) -> Self {
        Self { speed: fastest, fastest, next_change: Instant::ZERO, careful_until: Instant::ZERO }
    }

    /// A backlog starts slowly, since nothing is known yet of what can be taken.
    pub fn close(&mut self) {
        self.speed = SLOWEST;
    }

    /// Acts once a heartbeat, however often it is called.
    pub fn adjust(&mut self, now: Instant, is_strained: bool) {
        if is_strained {
            self.careful_until = now + CALM;
        }
        if now >= self.next_change {
            let speed = match (is_strained, now < self.careful_until) {
                (true, _) => self.speed * FALL,
                (false, true) => self.speed + RISE,
                (false, false) => self.speed * LEAP,
            };
            self.speed = speed.clamp(SLOWEST, self.fastest);
            self.next_change = now.next_beat(HEARTBEAT);
        }
    }

    /// The time to give a record that was written `gap` after the one before it.
    pub fn time_for(&self, gap: Duration) -> Duration {
        gap.min(LONGEST_GAP).div_f64(self.speed)
    }
}
