//! One process's monotonic clock. It starts anywhere, runs at its own rate, and may leap, race or
//! stop.

use std::time::Duration;

use meridian_model::Instant;

use crate::rng::SimRng;

const PER_MILLE: u64 = 1_000;

#[derive(Debug)]
pub(super) struct SimClock {
    started: Duration,
    /// What it read at `started`, plus every leap since.
    origin: Instant,
    /// Its microseconds in a true millisecond.
    rate: u64,
    /// The same while it is not racing.
    usual_rate: u64,
    /// When its machine was suspended, if it is.
    stopped: Option<Duration>,
}

impl SimClock {
    /// `drift` is the most that it may gain or lose, in parts per thousand.
    pub(super) fn new(now: Duration, drift: u64, rng: &mut SimRng) -> Self {
        // A real process starts near zero, where "never" and "just now" are easily confused.
        let origin = if rng.chance(0.5) { 0 } else { rng.within(0..=1 << 40) };
        let rate = rng.within(PER_MILLE - drift..=PER_MILLE + drift);
        Self {
            started: now,
            origin: Instant::from_micros(origin),
            rate,
            usual_rate: rate,
            stopped: None,
        }
    }

    pub(super) fn read(&self, now: Duration) -> Instant {
        let elapsed = (now - self.started).as_micros() as u64;
        self.origin + Duration::from_micros(elapsed * self.rate / PER_MILLE)
    }

    /// The true time from `now` until it reads at least `instant`.
    pub(super) fn until(&self, now: Duration, instant: Instant) -> Duration {
        let ticks = (instant - self.origin).as_micros() as u64;
        let elapsed = ticks.saturating_mul(PER_MILLE).div_ceil(self.rate);
        (self.started + Duration::from_micros(elapsed)).saturating_sub(now)
    }

    /// From `now` on it runs at this many times its usual rate.
    pub(super) fn race(&mut self, now: Duration, times: u32) {
        (self.origin, self.started) = (self.read(now), now);
        self.rate = self.usual_rate * u64::from(times);
    }

    /// The time until [`Self::go_on`] will not have passed for it. Nothing may read it meanwhile.
    pub(super) fn stop(&mut self, now: Duration) {
        self.stopped.get_or_insert(now);
    }

    pub(super) fn go_on(&mut self, now: Duration) {
        if let Some(stopped) = self.stopped.take() {
            (self.origin, self.started) = (self.read(stopped), now);
        }
    }

    pub(super) fn leap(&mut self, span: Duration) {
        self.origin = self.origin + span;
    }
}
