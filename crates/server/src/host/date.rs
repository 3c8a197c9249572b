//! Notices that the date has jumped: see [`DateStep`].
//!
//! A jump forward is also the only sign that a machine has been resumed from a snapshot of its
//! memory. Its replicas may then have forgotten votes and records, so they start again as new boots.
//! A pause moves both clocks alike, and is no such sign: a replica that restarted for it would have
//! no full vote, and so would stop any group that has a member down.

use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::DateStep;

/// A time service slews the monotonic clock with the date, so only a step parts them.
const STEP: Duration = Duration::from_secs(5);

/// The date, and the monotonic clock on each side of it. The process may be paused between any two.
#[derive(Clone, Copy)]
pub(super) struct ClockReading {
    pub before: Instant,
    pub date: Duration,
    pub after: Instant,
}

#[derive(Clone, Copy)]
pub(super) struct ClockJump {
    pub step: DateStep,
    pub may_be_resume: bool,
}

pub(super) struct DateWatch {
    /// At the start, or after the last step.
    base: ClockReading,
    last: ClockReading,
}

impl DateWatch {
    pub(super) fn new(reading: ClockReading) -> Self {
        Self { base: reading, last: reading }
    }

    /// Some hypervisors move both clocks on as they resume a machine. So a long gap between two
    /// readings counts as a step too, as do small steps that add up. Neither is taken for a resume.
    pub(super) fn step(&mut self, reading: ClockReading) -> Option<ClockJump> {
        let last = std::mem::replace(&mut self.last, reading);
        let gap = reading.after - last.before;
        let may_be_resume = reading.date >= last.date + gap + STEP;
        let expected = self.base.date + (reading.after - self.base.after);
        (may_be_resume || reading.date.abs_diff(expected) >= STEP || gap >= STEP).then(|| {
            self.base = reading;
            ClockJump { step: DateStep { to: reading.date }, may_be_resume }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn reading(before: u64, date: u64, after: u64) -> ClockReading {
        let [before, after] = [before, after].map(|it| Instant::ZERO + Duration::from_secs(it));
        ClockReading { before, date: Duration::from_secs(date), after }
    }

    /// Each reading is of both clocks. Each step is where to, and whether it may be a
    /// resume. All are in seconds.
    fn steps(readings: &[(u64, u64)]) -> Vec<(u64, bool)> {
        let mut watch = DateWatch::new(reading(0, 900, 0));
        let steps = readings.iter().filter_map(|&(now, date)| watch.step(reading(now, date, now)));
        steps.map(|it| (it.step.to.as_secs(), it.may_be_resume)).collect()
    }

    #[test]
    fn each_step_is_noticed_once_in_either_direction() {
        let readings = [(0, 900), (4, 905), (5, 2_000), (9, 2_004), (10, 7), (11, 8)];
        assert_eq!(steps(&readings), [(2_000, true), (7, false)]);
    }

    #[test]
    fn a_pause_is_a_step_but_no_resume() {
        assert_eq!(steps(&[(1, 901), (600, 1_500), (601, 1_501)]), [(1_500, false)]);
    }

    #[test]
    fn a_pause_in_the_middle_of_a_reading_is_no_resume() {
        for paused in [reading(1, 901, 600), reading(1, 1_500, 600)] {
            let mut watch = DateWatch::new(reading(0, 900, 0));
            let jumps = [paused, reading(601, 1_501, 601)].map(|it| watch.step(it));
            assert!(jumps.iter().flatten().all(|jump| !jump.may_be_resume));
        }
    }

    #[test]
    fn a_resume_is_noticed_though_small_steps_had_put_the_date_back() {
        assert_eq!(steps(&[(1, 897), (2, 904)]), [(904, true)]);
    }

    #[test]
    fn minutes_of_readings_show_no_step_until_the_small_ones_add_up() {
        let readings = Vec::from_iter((1..=340).map(|now| (now, 900 + now - now / 60)));
        assert_eq!(steps(&readings), [(1_195, false)]);
        let readings = Vec::from_iter((1..=340).map(|now| (now, 900 + now + now / 60)));
        assert_eq!(steps(&readings), [(1_205, false)]);
    }
}
