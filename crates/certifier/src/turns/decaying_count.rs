//! An exponentially decaying count, which gives the recent rate of an event.

use std::time::Duration;

/// An event this old counts for about a third of a new one.
const MEMORY: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct DecayingCount(f64);

impl DecayingCount {
    pub(super) fn add(&mut self) {
        self.0 += 1.0;
    }

    pub(super) fn decay(&mut self, elapsed: Duration) {
        self.0 *= MEMORY.div_duration_f64(MEMORY + elapsed);
    }

    pub(super) fn per_s(self) -> f64 {
        self.0 / MEMORY.as_secs_f64()
    }
}
