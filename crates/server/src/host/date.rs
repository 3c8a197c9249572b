//! Notices that the date has jumped: see [`DateStep`].

use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::DateStep;

/// A time service slews the monotonic clock with the date, so only a step parts them.
const STEP: Duration = Duration::from_secs(5);

pub(super) struct DateWatch {
    /// Both clocks' readings at the start, or after the last step.
    base: (Instant, Duration),
    last_read: Instant,
}

impl DateWatch {
    pub(super) fn new(now: Instant, date: Duration) -> Self {
        Self { base: (now, date), last_read: now }
    }

    /// Some hypervisors move both clocks on as they resume a machine. So a long gap between two
    /// readings counts as a step too.
    pub(super) fn step(&mut self, now: Instant, date: Duration) -> Option<DateStep> {
        let gap = now - std::mem::replace(&mut self.last_read, now);
        let expected = self.base.1 + (now - self.base.0);
        (date.abs_diff(expected) >= STEP || gap >= STEP).then(|| {
            self.base = (now, date);
            DateStep { to: date, back: expected.saturating_sub(date) }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading is of both clocks, and each step is where to and how far back; all in seconds.
    fn steps(readings: &[(u64, u64)]) -> Vec<(u64, u64)> {
        let mut watch = DateWatch::new(Instant::ZERO, Duration::from_secs(900));
        let steps = readings.iter().filter_map(|&(now, date)| {
            watch.step(Instant::ZERO + Duration::from_secs(now), Duration::from_secs(date))
        });
        steps.map(|step| (step.to.as_secs(), step.back.as_secs())).collect()
    }

    #[test]
    fn each_step_is_noticed_once_in_either_direction() {
        let readings = [(0, 900), (4, 905), (5, 2_000), (9, 2_004), (10, 7), (11, 8)];
        assert_eq!(steps(&readings), [(2_000, 0), (7, 1_998)]);
    }

    #[test]
    fn so_is_a_jump_of_both_clocks() {
        assert_eq!(steps(&[(1, 901), (600, 1_500), (601, 1_501)]), [(1_500, 0)]);
    }

    #[test]
    fn minutes_of_readings_show_no_step_until_the_small_ones_add_up() {
        let readings = Vec::from_iter((1..=340).map(|now| (now, 900 + now - now / 60)));
        assert_eq!(steps(&readings), [(1_195, 5)]);
    }
}
