//! Says when a get is late enough to be sent to a second copy too (a hedged request).
//!
//! That is once it has taken longer than nearly all recent ones. Second tries are paid for by first
//! ones, so that when every copy is slow they cannot add much to the cause.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::Ticket;

/// The share of gets that are late: the delay follows their 97th percentile.
const LATE_SHARE: f64 = 0.03;
/// How far one late get raises the delay. At this rate, a score of them double it.
const STEP: f64 = 1.0 / 32.0;
/// The least is a timer's grain. Past the most, a get is asked again anyway.
const DELAYS: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(25));

/// The second tries that one first try earns, and the most that can be saved up.
const EARNED: f64 = 2.0 * LATE_SHARE;
const MOST_SAVED: f64 = 100.0;

pub(crate) struct Hedges {
    delay: Duration,
    saved: f64,
    /// The first tries, each with when it was sent, oldest first. Some have been answered.
    sent: VecDeque<(Instant, Ticket)>,
    /// How many second tries there have been.
    pub(crate) count: u64,
}

impl Hedges {
    pub(crate) fn new() -> Self {
        Self { delay: DELAYS.0 * 4, saved: MOST_SAVED, sent: VecDeque::new(), count: 0 }
    }

    pub(crate) fn watch(&mut self, now: Instant, ticket: Ticket) {
        self.saved = (self.saved + EARNED).min(MOST_SAVED);
        self.sent.push_back((now, ticket));
    }

    /// The next get that is late. Each is given once.
    pub(crate) fn next_late(
        &mut self,
        now: Instant,
        is_unanswered: impl Fn(Ticket) -> bool,
    ) -> Option<Ticket> {
        loop {
            let &(sent, ticket) = self.sent.front()?;
            let is_late = is_unanswered(ticket);
            if is_late && now < sent + self.delay {
                return None;
            }
            self.sent.pop_front();
            // The two steps cancel out just when that share is late.
            let step = STEP * (f64::from(u8::from(is_late)) - LATE_SHARE);
            self.delay = self.delay.mul_f64(1.0 + step).clamp(DELAYS.0, DELAYS.1);
            if is_late {
                return Some(ticket);
            }
        }
    }

    /// Pays for a second try, if it can.
    pub(crate) fn spend(&mut self) -> bool {
        let can = self.saved >= 1.0;
        if can {
            (self.saved, self.count) = (self.saved - 1.0, self.count + 1);
        }
        can
    }

    pub(crate) fn wake_at(&self) -> Instant {
        self.sent.front().map_or(Instant::NEVER, |(sent, _)| *sent + self.delay)
    }
}
