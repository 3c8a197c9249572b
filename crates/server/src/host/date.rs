//! Notices that the date has jumped: see [`meridian_protocol::Input::DateStepped`].

use std::time::Duration;

use meridian_model::Instant;

/// A time service slews the monotonic clock with the date, so only a step parts them.
const STEP: Duration = Duration::from_secs(5);

/// Both clocks' readings at the start, or after the last step.
#[derive(Default)]
pub(super) struct DateWatch(Option<(Instant, Duration)>);

impl DateWatch {
    /// Returns the date if it has been stepped.
    pub(super) fn step(&mut self, now: Instant, date: Duration) -> Option<Duration> {
        let (then, earlier) = *self.0.get_or_insert((now, date));
        (date.abs_diff(earlier + (now - then)) >= STEP).then(|| self.0.insert((now, date)).1)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_step_is_noticed_once_in_either_direction() {
        let mut watch = DateWatch::default();
        let readings = [(0, 900), (60, 961), (61, 2_000), (99, 2_038), (100, 7), (101, 8)];
        let steps = readings.into_iter().filter_map(|(now, date)| {
            watch.step(Instant::ZERO + Duration::from_secs(now), Duration::from_secs(date))
        });
        assert_eq!(Vec::from_iter(steps), [2_000, 7].map(Duration::from_secs));
    }
}
