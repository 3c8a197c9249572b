//! Counts recent events.

use std::time::Duration;

use meridian_model::Instant;

/// A rate is averaged over one to two of these.
const RATE_PERIOD: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(crate) struct RateMeter {
    /// When the last event's period ends, and the counts of the one before it and of that one.
    period_ends: Instant,
    counts: [usize; 2],
}

impl RateMeter {
    pub(crate) fn add(&mut self, now: Instant, count: usize) {
        self.counts = self.counts(now);
        self.period_ends = now.next_beat(RATE_PERIOD);
        self.counts[1] = self.counts[1].saturating_add(count);
    }

    pub(crate) fn per_s(&self, now: Instant) -> f64 {
        let [last, current] = self.counts(now);
        let elapsed = 2 * RATE_PERIOD - (now.next_beat(RATE_PERIOD) - now);
        (last as f64 + current as f64) / elapsed.as_secs_f64()
    }

    fn counts(&self, now: Instant) -> [usize; 2] {
        if now < self.period_ends {
            self.counts
        } else if now - self.period_ends < RATE_PERIOD {
            [self.counts[1], 0]
        } else {
            [0, 0]
        }
    }
}
