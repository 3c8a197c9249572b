//! Decides when a field's writers must leave a gap.
//!
//! A read commits only if its attribute is left alone for a round trip. Plain writes, and transactions
//! that do not read it, take no turns, so a stream of those would beat every reader for good.
//! Turns that follow each other would likewise beat every reader that takes none.

use std::time::Duration;

use meridian_model::{Instant, LogTime, Position};
use meridian_protocol::turns::LONGEST_PAUSE;

use super::wait_queue::HubTime;

/// Readers are starving after this many rejections, each by a write that came after the one before.
pub(super) const STARVED_BY_BLIND_WRITES: u8 = 4;
/// A gap between turns costs commits, where blind writes are only delayed.
pub(super) const STARVED_BY_TURNS: u8 = 8;
/// An attempt takes a round trip and this long. Those rejections come within two attempts of each other.
const ATTEMPT: Duration = Duration::from_millis(30);
/// For the attempt that is on its way, one that sees the last write, and one that commits.
const PAUSED_ATTEMPTS: u32 = 3;
/// Regions may be near, and their machines busy.
const SHORTEST_PAUSE: Duration = Duration::from_millis(300);

fn length(round_trip: Duration) -> Duration {
    (PAUSED_ATTEMPTS * (round_trip + ATTEMPT)).clamp(SHORTEST_PAUSE, LONGEST_PAUSE)
}

#[derive(Debug, Default)]
pub(super) struct WritePause {
    /// The rejections so far, and the last one's position and time.
    streak: u8,
    last: Option<(Position, LogTime)>,
    until: Instant,
}

impl WritePause {
    /// A write has overtaken a read. Returns how many rejections have now followed each other.
    pub(super) fn on_rejected(
        &mut self,
        at: HubTime,
        round_trip: Duration,
        (written, rejected): (Position, Position),
    ) -> u8 {
        if at.now < self.until || self.last.is_some_and(|(last, _)| written < last) {
            return 0;
        }
        let within = 2 * (round_trip + ATTEMPT);
        let is_retry = self.last.is_some_and(|(_, time)| at.logged - time <= within);
        self.streak = if is_retry { self.streak.saturating_add(1) } else { 1 };
        self.last = Some((rejected, at.logged));
        self.streak
    }

    /// Returns its length. One is never extended: writers go together, so that each waits only once.
    pub(super) fn begin(&mut self, now: Instant, round_trip: Duration) -> Option<Duration> {
        let length = length(round_trip);
        (now >= self.until).then(|| {
            *self = Self { until: now + length, ..Self::default() };
            length
        })
    }

    /// The same for turns, which cannot go together. So they first run for as long as they last rested.
    pub(super) fn begin_rest(&mut self, now: Instant, round_trip: Duration) -> Option<Duration> {
        (now >= self.until + length(round_trip)).then(|| self.begin(now, round_trip))?
    }

    /// Returns whether it cuts one short.
    pub(super) fn end(&mut self, now: Instant) -> bool {
        now < std::mem::take(self).until
    }
}
