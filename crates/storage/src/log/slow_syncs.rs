//! Tells a disk that stays slow, or hangs, from one that has had a slow sync.

use std::sync::Mutex;
use std::time::{Duration, Instant};

/// Far more than a sync takes on a disk that is merely busy.
const SLOW: Duration = Duration::from_millis(500);
/// Slow syncs are reported once they have followed each other for this long.
const LASTING: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub struct SlowSyncs(Mutex<SyncTimes>);

#[derive(Debug, Default)]
struct SyncTimes {
    /// Of the sync that is in progress.
    began: Option<Instant>,
    /// The sum and the longest of the slow syncs since the last quick one.
    total: Duration,
    longest: Duration,
}

impl SlowSyncs {
    pub(super) fn begin(&self, now: Instant) {
        self.0.lock().expect("a panic stops the process").began = Some(now);
    }

    pub(super) fn end(&self, took: Duration) {
        let times = &mut *self.0.lock().expect("a panic stops the process");
        let (total, longest) = (times.total + took, times.longest.max(took));
        *times = if took < SLOW {
            SyncTimes::default()
        } else {
            SyncTimes { began: None, total, longest }
        };
    }

    /// The longest of the slow syncs, if they have lasted. One that has yet to end counts too.
    pub fn longest(&self, now: Instant) -> Option<Duration> {
        let times = self.0.lock().expect("a panic stops the process");
        let so_far = times.began.map(|began| now - began).unwrap_or_default();
        (times.total + so_far >= LASTING).then(|| times.longest.max(so_far))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_syncs_are_reported_once_they_have_lasted_and_until_a_quick_one() {
        let (syncs, now, second) = (SlowSyncs::default(), Instant::now(), Duration::from_secs(1));
        for expected in [None, None, Some(second)] {
            syncs.end(second);
            assert_eq!(syncs.longest(now), expected);
        }
        syncs.end(second / 10);
        syncs.begin(now);
        assert_eq!([1, 5].map(|it| syncs.longest(now + it * second)), [None, Some(5 * second)]);
    }
}
