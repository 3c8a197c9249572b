//! An adaptive concurrency limit, for a stage whose queue nothing else reports.
//!
//! Work that waits too long in such a queue is sent again, and so overload would feed itself. As in
//! CoDel, the signal is the least delay of each interval, which a stall or a slow request does not
//! raise. While that is over the target, the limit is what Little's law says would meet it.

use std::ops::RangeInclusive;
use std::time::Duration;

use meridian_model::Instant;

use crate::rate_meter::RateMeter;

/// A limit grows by one part in so many, in each interval that is within the target.
const GROWTH: usize = 8;

pub(super) struct ConcurrencyLimit {
    bounds: RangeInclusive<usize>,
    limit: usize,
    least_delay: Option<Duration>,
    /// That of the last interval that had one.
    delay: Duration,
    finished: RateMeter,
}

impl ConcurrencyLimit {
    /// It starts at the most, so that an idle cluster takes a burst at once.
    pub(super) fn new(bounds: RangeInclusive<usize>) -> Self {
        Self {
            limit: *bounds.end(),
            bounds,
            least_delay: None,
            delay: Duration::ZERO,
            finished: RateMeter::default(),
        }
    }

    pub(super) fn get(&self) -> usize {
        self.limit
    }

    pub(super) fn delay(&self) -> Duration {
        self.delay
    }

    pub(super) fn record(&mut self, now: Instant, delay: Duration) {
        self.least_delay = Some(self.least_delay.map_or(delay, |least| least.min(delay)));
        self.finished.add(now, 1);
    }

    /// Ends an interval. The limit will allow `least_per_s`, at up to twice the target delay.
    pub(super) fn renew(&mut self, now: Instant, target: Duration, least_per_s: f64) {
        let per_s = self.finished.per_s(now);
        self.delay = self.least_delay.unwrap_or(self.delay);
        let limit = match self.least_delay.take() {
            Some(delay) if delay > target => {
                let running = (per_s * target.as_secs_f64())
                    .max(least_per_s * delay.min(2 * target).as_secs_f64());
                // Adding a constant makes the limits of gateways that share the stage converge.
                (running as usize).saturating_add(*self.bounds.start())
            }
            // Answers may come in bunches, and a gap between those is no news.
            None if per_s > 0.0 => self.limit,
            _ => self.limit + self.limit.div_ceil(GROWTH),
        };
        self.limit = limit.min(*self.bounds.end());
    }
}
