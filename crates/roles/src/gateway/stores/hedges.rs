//! Hedged requests: decides when a get is late enough to be sent to a second copy too.
//!
//! That is once it has taken 1.5 times the upper quartile of recent gets. A higher percentile would
//! follow the very stalls that it is meant to notice. Each get earns a fraction of a hedge, so that
//! when every copy is slow, hedges add little load.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::Instant;
use meridian_model::durations::Scaled;
use meridian_protocol::CorrelationId;

/// The share of gets that take longer than the usual time.
const SLOWER_SHARE: f64 = 0.25;
/// How far one get can move that time. About twenty slow ones double it.
const STEP: f64 = 1.0 / 24.0;
/// The least is the timer's resolution. Not long after the most, a get is retried anyway.
const USUAL_TIMES: (Duration, Duration) = (Duration::from_millis(1), Duration::from_millis(16));

/// The hedges that one get earns, and the most that can be saved up.
const EARNED: f64 = 0.08;
const MAX_SAVED: f64 = 100.0;

pub(super) struct HedgePolicy {
    /// The upper quartile.
    usual: Duration,
    saved: f64,
    /// The first tries, each with when it was sent, oldest first. Some have been answered.
    sent: VecDeque<(Instant, CorrelationId)>,
    /// How many hedges have been sent.
    pub(super) count: u64,
}

impl HedgePolicy {
    pub(super) fn new() -> Self {
        Self { usual: USUAL_TIMES.0 * 2, saved: MAX_SAVED, sent: VecDeque::new(), count: 0 }
    }

    pub(super) fn watch(&mut self, sent: Instant, id: CorrelationId) {
        self.saved = (self.saved + EARNED).min(MAX_SAVED);
        // A get that lingers may leave after one that began later.
        let later = self.sent.iter().rev().take_while(|(other, _)| *other > sent).count();
        self.sent.insert(self.sent.len() - later, (sent, id));
    }

    pub(super) fn record(&mut self, took: Duration) {
        // The steps up and down cancel out just when that share is slower.
        let step = STEP * (f64::from(u8::from(took > self.usual)) - SLOWER_SHARE);
        self.usual = self.usual.scaled(1.0 + step).clamp(USUAL_TIMES.0, USUAL_TIMES.1);
    }

    /// The next get that is late. Each is given once.
    pub(super) fn next_late(
        &mut self,
        now: Instant,
        is_unanswered: impl Fn(CorrelationId) -> bool,
    ) -> Option<CorrelationId> {
        loop {
            let &(_, id) = self.sent.front()?;
            let is_late = is_unanswered(id);
            if is_late && now < self.wake_at() {
                return None;
            }
            self.sent.pop_front();
            if is_late {
                return Some(id);
            }
        }
    }

    /// Pays for a hedge, if it can.
    pub(super) fn spend(&mut self) -> bool {
        let can = self.saved >= 1.0;
        if can {
            (self.saved, self.count) = (self.saved - 1.0, self.count + 1);
        }
        can
    }

    pub(super) fn wake_at(&self) -> Instant {
        self.sent.front().map_or(Instant::NEVER, |(sent, _)| *sent + self.usual * 3 / 2)
    }
}
