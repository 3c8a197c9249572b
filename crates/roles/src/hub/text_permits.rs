//! Lets a region's gateways admit the longest texts one at a time.
//!
//! Each of those is a good part of a second's work for an index. A gateway's credit lets its first
//! one in, so many gateways together could hold up searches for seconds.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::credit;
use meridian_protocol::timing::FAILURE_TIMEOUT;

/// The time between two permits: usually, and while the indexes are behind. The first is what the
/// log's leaders take for such a text, so that none waits there, where the indexes are not heard.
const INTERVAL: (Duration, Duration) = (Duration::from_secs(2), Duration::from_secs(30));

#[derive(Default)]
pub(super) struct TextPermits {
    /// When each gateway last had one.
    granted: BTreeMap<u16, Instant>,
    /// The gateways in the order that they first asked, each with when it last did.
    waiting: Vec<(u16, Instant)>,
}

impl TextPermits {
    /// The gateway that has gone longest without one is next. A text cannot wait for a whole round,
    /// so in the order of asking, a flood at the other gateways would keep it out for good.
    pub(super) fn ask(&mut self, now: Instant, gateway: u16, index_queue: Duration) -> bool {
        self.waiting.retain(|(_, asked)| now - *asked < FAILURE_TIMEOUT);
        match self.waiting.iter_mut().find(|(number, _)| *number == gateway) {
            Some((_, asked)) => *asked = now,
            None => self.waiting.push((gateway, now)),
        }
        let interval = if index_queue > credit::HUGE_TEXTS { INTERVAL.1 } else { INTERVAL.0 };
        let is_due = self.granted.values().all(|at| now - *at >= interval);
        let next = self.waiting.iter().map(|it| it.0).min_by_key(|it| self.granted.get(it));
        let is_granted = is_due && next == Some(gateway);
        if is_granted {
            self.waiting.retain(|(number, _)| *number != gateway);
            self.granted.insert(gateway, now);
        }
        is_granted
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three gateways ask every 100 ms for 40 s, but the second dies after one. Returns who is
    /// granted a permit in which second.
    fn grants(index_queue: Duration) -> Vec<(u16, u64)> {
        let mut permits = TextPermits::default();
        let asks = (0..400).flat_map(|beat| [0, 1, 2].map(|gateway| (gateway, beat)));
        let granted = asks.filter(|&(gateway, beat)| {
            let now = Instant::ZERO + Duration::from_millis(100 * beat);
            (gateway != 1 || beat < 10) && permits.ask(now, gateway, index_queue)
        });
        granted.map(|(gateway, beat)| (gateway, beat / 10)).collect()
    }

    #[test]
    fn gateways_take_turns_and_far_more_slowly_while_the_indexes_are_behind() {
        assert_eq!(grants(Duration::ZERO)[..4], [(0, 0), (2, 2), (0, 4), (2, 6)]);
        assert_eq!(grants(Duration::from_secs(1)), [(0, 0), (2, 30)]);
    }

    /// A text waits for only half of its timeout, and its gateway then loses its place.
    #[test]
    fn a_flood_at_nine_gateways_keeps_no_text_at_a_tenth_waiting_for_more_than_one_turn() {
        let (mut permits, mut beats) = (TextPermits::default(), 0..);
        let mut is_tenth_granted = |is_asking: bool| {
            let now = Instant::ZERO + Duration::from_millis(100 * beats.next().unwrap());
            (0..9).for_each(|gateway| _ = permits.ask(now, gateway, Duration::ZERO));
            is_asking && permits.ask(now, 9, Duration::ZERO)
        };
        for _ in 0..3 {
            (0..205).for_each(|_| _ = is_tenth_granted(false));
            assert!((0..25).any(|_| is_tenth_granted(true)), "the text was refused");
        }
    }
}
