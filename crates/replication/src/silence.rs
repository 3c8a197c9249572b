//! Decides when a peer that sends at least every heartbeat has fallen silent.
//!
//! A busy peer is heard every few milliseconds, so its silence shows sooner than an idle one's. The
//! timeout therefore follows the longest recent gap between its messages, as in an accrual failure
//! detector, and costs no further heartbeats. See journal/faster-failover.md.

use std::time::Duration;

use meridian_model::Instant;
use meridian_model::durations::Scaled;
use meridian_protocol::timing::{FAILURE_TIMEOUT, HEARTBEAT};

/// The timeout for a peer that has left no gaps. It outlasts a freeze of a tenth of a second that
/// begins a few beats after the peer's last message.
const LEAST_TIMEOUT: Duration = Duration::from_millis(130);
/// A gap is forgotten after this many times its length.
const GAP_MEMORY: u32 = 3;

#[derive(Clone, Copy, Debug, Default)]
pub struct SilenceDetector {
    /// `None` until the peer is heard, and once it is disconnected.
    heard: Option<Instant>,
    longest_gap: Duration,
}

impl SilenceDetector {
    pub fn hear(&mut self, now: Instant) {
        let gap = self.heard.replace(now).map_or(HEARTBEAT, |last| (now - last).min(HEARTBEAT));
        self.longest_gap = gap.max(self.longest_gap.saturating_sub(gap / GAP_MEMORY));
    }

    /// The peer is silent from now until it is next heard.
    pub fn disconnect(&mut self) {
        self.heard = None;
    }

    /// When it will count as silent, if it is not heard first.
    pub fn silent_at(&self) -> Instant {
        let idleness = self.longest_gap.div_duration_f64(HEARTBEAT);
        let timeout = LEAST_TIMEOUT + (FAILURE_TIMEOUT - LEAST_TIMEOUT).scaled(idleness);
        self.heard.map_or(Instant::ZERO, |heard| heard + timeout)
    }

    pub fn is_silent(&self, now: Instant) -> bool {
        now >= self.silent_at()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn timeout_after(gaps_ms: impl IntoIterator<Item = u64>) -> Duration {
        let (mut detector, mut now) = (SilenceDetector::default(), Instant::ZERO);
        for gap in gaps_ms {
            now = now + Duration::from_millis(gap);
            detector.hear(now);
        }
        detector.silent_at() - now
    }

    #[test]
    fn an_idle_peer_has_the_whole_timeout_even_after_a_burst() {
        assert_eq!(timeout_after([100, 100].into_iter().chain([0; 500])), FAILURE_TIMEOUT);
    }

    #[test]
    fn a_busy_peer_has_the_least_timeout() {
        assert!((130..135).contains(&timeout_after([2; 200]).as_millis()));
    }

    #[test]
    fn a_disconnected_peer_is_silent_until_it_is_heard() {
        let (mut detector, now) = (SilenceDetector::default(), Instant::ZERO + HEARTBEAT);
        detector.hear(now);
        detector.disconnect();
        assert!(detector.is_silent(now));
        detector.hear(now);
        assert!(!detector.is_silent(now));
    }
}
