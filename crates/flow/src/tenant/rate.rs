//! A tenant's limit on calls a second, by the generic cell rate algorithm.

use std::num::NonZeroU32;
use std::time::Duration;

use meridian_model::Instant;

/// The burst that is allowed, as a time's worth of calls.
const BURST: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RateLimit {
    /// When the calls so far would have ended, had they come at exactly the rate.
    paid_until: Option<Instant>,
}

impl RateLimit {
    /// Counts a call. If there is no room for it, the error says how soon there will be.
    pub fn admit(&mut self, now: Instant, per_s: NonZeroU32) -> Result<(), Duration> {
        let next = self.paid_until.unwrap_or(now).max(now) + Duration::from_secs(1) / per_s.get();
        if next > now + BURST {
            return Err(next - (now + BURST));
        }
        self.paid_until = Some(next);
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_seconds_calls_may_come_at_once_and_a_refused_call_costs_nothing() {
        let (mut limit, per_s) = (RateLimit::default(), NonZeroU32::new(10).unwrap());
        let mut admitted = |now| (0..100).filter(|_| limit.admit(now, per_s).is_ok()).count();
        let at = |ms| Instant::ZERO + Duration::from_millis(ms);
        assert_eq!([0, 250, 60_000].map(|ms| admitted(at(ms))), [10, 2, 10]);
        assert_eq!(limit.admit(at(60_030), per_s), Err(Duration::from_millis(70)));
    }
}
