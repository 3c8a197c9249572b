//! The three clocks. Only [`Date`] is a wall clock, and no timeout, order or verdict goes by it.

use std::ops::{Add, Sub};
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! clock {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(u64);

        impl $name {
            pub const ZERO: Self = Self(0);
            pub const NEVER: Self = Self(u64::MAX);

            pub const fn from_micros(micros: u64) -> Self {
                Self(micros)
            }

            pub const fn as_micros(self) -> u64 {
                self.0
            }
        }

        impl Add<Duration> for $name {
            type Output = Self;
            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span.as_micros().try_into().unwrap_or(u64::MAX)))
            }
        }

        /// How long after `earlier` this is; zero if it is not after it.
        impl Sub for $name {
            type Output = Duration;
            fn sub(self, earlier: Self) -> Duration {
                Duration::from_micros(self.0.saturating_sub(earlier.0))
            }
        }
    };
}

clock! {
    /// A reading of one process's monotonic clock. It means nothing to any other process.
    Instant
}

impl Instant {
    /// The next multiple of `period`. Timers set this way fire together, so a node's roles share
    /// one wake-up, and their messages share packets.
    #[must_use]
    pub fn next_beat(self, period: Duration) -> Self {
        self.next_beat_at(period, Duration::ZERO)
    }

    /// The next time that is `phase` after a multiple of `period`.
    #[must_use]
    pub fn next_beat_at(self, period: Duration, phase: Duration) -> Self {
        let (period, phase) = (period.as_micros() as u64, phase.as_micros() as u64);
        Self(self.0 + period - (self.0 + period - phase % period) % period)
    }
}

impl LogTime {
    /// The time for a record that comes `elapsed` after the one at this time. A clock that jumps
    /// can add only so much.
    #[must_use]
    pub fn advanced(self, elapsed: Duration) -> Self {
        self + elapsed.min(Duration::from_secs(10))
    }
}

clock! {
    /// Time as a log records it: the sum of the intervals that its leaders measured between
    /// records. It never goes back. Where request ids expire by it, a quorum of clocks keeps it
    /// from running fast.
    LogTime
}

clock! {
    /// A reading of a wall clock: the time since 1970 began, in UTC. It may be wrong, and may go back.
    Date
}
