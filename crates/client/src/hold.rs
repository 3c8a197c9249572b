//! Keeps a client quiet while a region is closed: cut off, catching up, or out of reach.
//!
//! The calls that the region would refuse wait at the client. After each pause one of them is sent, to
//! find out whether the region has opened. So a closed region hears from a client once in each pause,
//! however many calls that has, and a call that was never sent is known to have had no effect.

use std::time::Duration;

use meridian_model::api::Error;
use meridian_model::durations::Scaled;
use tokio::time::Instant;

/// For one region.
pub(crate) struct Hold {
    until: Instant,
    pause: Duration,
    /// Why the region is taken to be closed.
    pub why: Error,
}

impl Hold {
    pub(crate) fn new(pause: Duration, why: Error) -> Self {
        Self { until: after(pause), pause, why }
    }

    /// Whether one call may be sent now. If so, the next pause begins.
    pub(crate) fn take_turn(&mut self) -> bool {
        let is_due = Instant::now() >= self.until;
        if is_due {
            self.until = after(self.pause);
        }
        is_due
    }

    /// No call has wanted the last turn, so none is waiting, and what was known is out of date.
    pub(crate) fn has_lapsed(&self) -> bool {
        Instant::now() >= self.until + self.pause
    }

    /// When a waiting call should look again. Each draws its own time, so that they do not all go at
    /// once when the region opens.
    pub(crate) fn next_look(&self) -> Instant {
        self.until.min(Instant::now() + self.pause.scaled(rand::random_range(0.1..1.0)))
    }
}

/// Jitter keeps the clients of a region from coming back together.
fn after(pause: Duration) -> Instant {
    Instant::now() + pause.scaled(rand::random_range(1.0..1.25))
}
