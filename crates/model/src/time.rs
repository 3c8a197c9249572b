//! The three clocks. Only [`Date`] is a wall clock, and no timeout, order or verdict goes by it.

use std::fmt;
use std::ops::{Add, Sub};
use std::str::FromStr;
use std::time::Duration;

use chrono::{DateTime, SecondsFormat, Utc};
use serde::{Deserialize, Serialize};

use crate::api::{Error, excerpt};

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
    /// records. It never goes back. In the global log, a quorum of clocks keeps it
    /// from running fast.
    LogTime
}

clock! {
    /// A reading of a wall clock: the time since 1970 began, in UTC. It may be wrong, and may go back.
    Date
}

/// An entry is *undated* if no quorum of hubs agreed on the date when it was merged. Its time is then
/// the last time that they did agree on, rounded up to the last microsecond of its tenth of a second.
/// No dated entry is given such a time, so whatever keeps an entry's time keeps the mark as well.
///
/// Releases up to 0.3.0 gave one in 100,000 folds such a time by chance. Those pass for undated.
impl Date {
    const MARK_PERIOD_MICROS: u64 = 100_000;

    /// Whether an entry with this time is undated.
    pub fn is_undated(self) -> bool {
        self.0 % Self::MARK_PERIOD_MICROS == Self::MARK_PERIOD_MICROS - 1
    }

    /// The earliest undated time that is not before this one.
    #[must_use]
    pub fn next_undated(self) -> Self {
        let period_start = self.0 - self.0 % Self::MARK_PERIOD_MICROS;
        Self(period_start.saturating_add(Self::MARK_PERIOD_MICROS - 1))
    }

    /// The latest undated time that is before this one, or else the first of 1970.
    #[must_use]
    pub fn previous_undated(self) -> Self {
        Self(self.0.saturating_sub(Self::MARK_PERIOD_MICROS)).next_undated()
    }
}

/// RFC 3339, in UTC and with six decimals, so that texts sort as their dates do.
impl fmt::Display for Date {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let date = i64::try_from(self.0).ok().and_then(DateTime::from_timestamp_micros);
        let date = date.unwrap_or(DateTime::<Utc>::MAX_UTC);
        f.pad(&date.to_rfc3339_opts(SecondsFormat::Micros, true))
    }
}

/// RFC 3339, with any offset. It is rounded down to a microsecond, and up to 1970.
impl Date {
    /// For a time that is to be stored. [`FromStr`] takes any earlier time for the start of 1970.
    pub fn parse_exactly(text: &str) -> Result<Self, Error> {
        match DateTime::parse_from_rfc3339(text) {
            Ok(date) if date.timestamp_micros() < 0 => {
                Err(Error::invalid(format!("the time {:?} is before 1970", excerpt(text))))
            }
            _ => text.parse(),
        }
    }
}

impl FromStr for Date {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self, Error> {
        let date = DateTime::parse_from_rfc3339(text).map_err(|why| {
            let text = excerpt(text);
            Error::invalid(format!("{text:?} is not a time like 2027-01-05T14:30:00Z: {why}"))
        })?;
        Ok(Self(date.timestamp_micros().try_into().unwrap_or(0)))
    }
}
