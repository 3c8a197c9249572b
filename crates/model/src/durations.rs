//! Durations from floats. The standard library's conversions panic on a rate of zero, or on any other
//! result that is out of range, so they are banned by a lint.

use std::time::Duration;

/// Longer than anything waits, and short enough to be multiplied by a count or added to a clock.
pub const LONGEST: Duration = Duration::from_secs(10 * 365 * 24 * 60 * 60);

/// From zero to [`LONGEST`]. What is not a number comes to zero.
pub fn seconds(seconds: f64) -> Duration {
    Duration::try_from_secs_f64(seconds.clamp(0.0, LONGEST.as_secs_f64())).unwrap_or_default()
}

pub trait Scaled {
    /// This many times as long, within the range of [`seconds`].
    #[must_use]
    fn scaled(self, factor: f64) -> Duration;
}

impl Scaled for Duration {
    fn scaled(self, factor: f64) -> Duration {
        seconds(factor * self.as_secs_f64())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_float_has_a_duration() {
        assert_eq!([f64::NAN, -1.0, f64::NEG_INFINITY].map(seconds), [Duration::ZERO; 3]);
        assert_eq!([f64::INFINITY, f64::MAX].map(seconds), [LONGEST; 2]);
        assert_eq!(Duration::from_secs(3).scaled(0.5), Duration::from_millis(1_500));
    }
}
