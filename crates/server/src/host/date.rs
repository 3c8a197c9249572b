//! Notices that the date has jumped: see [`DateStep`].
//!
//! A jump forward is also the only sign that a machine has been resumed from a snapshot of its
//! memory. Its replicas may then have forgotten votes and records, so they start again as new boots.

use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::DateStep;

use super::NodeClock;

/// A time service slews the monotonic clock with the date, so only a step parts them.
const STEP: Duration = Duration::from_secs(5);

const PULSE: Duration = Duration::from_millis(500);

/// Tells a stop of the whole process from a role that was only busy, or waiting for its disk.
#[derive(Default)]
pub(crate) struct Pulse(Mutex<PulseReadings>);

#[derive(Default)]
struct PulseReadings {
    last: Instant,
    /// When the process last came back from a stop.
    resumed: Instant,
}

impl Pulse {
    /// Reads the clock on a thread that does nothing else, for as long as any role needs it.
    pub(crate) fn start(clock: NodeClock) -> std::io::Result<Arc<Self>> {
        let pulse = Arc::new(Self::default());
        let weak = Arc::downgrade(&pulse);
        thread::Builder::new().name("pulse".into()).spawn(move || {
            while weak.upgrade().map(|pulse| pulse.read(clock.now())).is_some() {
                thread::sleep(PULSE);
            }
        })?;
        Ok(pulse)
    }

    /// Returns when the process last came back from a stop.
    fn read(&self, now: Instant) -> Instant {
        let mut readings = self.0.lock().expect("nothing panics while it holds this");
        if now - readings.last >= STEP {
            readings.resumed = now;
        }
        readings.last = readings.last.max(now);
        readings.resumed
    }
}

#[derive(Clone, Copy)]
pub(super) struct ClockJump {
    pub step: DateStep,
    pub may_be_resume: bool,
}

pub(super) struct DateWatch {
    /// Both clocks' readings at the start, or after the last step.
    base: (Instant, Duration),
    last_read: Instant,
}

impl DateWatch {
    pub(super) fn new(now: Instant, date: Duration) -> Self {
        Self { base: (now, date), last_read: now }
    }

    /// Some hypervisors move both clocks on as they resume a machine. So a long stop of the
    /// process counts as a step too.
    pub(super) fn step(
        &mut self,
        now: Instant,
        date: Duration,
        pulse: &Pulse,
    ) -> Option<ClockJump> {
        let last_read = std::mem::replace(&mut self.last_read, now);
        let was_stopped = now - last_read >= STEP && pulse.read(now) > last_read;
        let expected = self.base.1 + (now - self.base.0);
        (date.abs_diff(expected) >= STEP || was_stopped).then(|| {
            self.base = (now, date);
            let step = DateStep { to: date };
            ClockJump { step, may_be_resume: was_stopped || date > expected }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each reading is of both clocks. Each step is where to, and whether it may be a
    /// resume. All are in seconds. The process runs only at the readings, unless `is_only_busy`.
    fn steps_of(readings: &[(u64, u64)], is_only_busy: bool) -> Vec<(u64, bool)> {
        let mut watch = DateWatch::new(Instant::ZERO, Duration::from_secs(900));
        let (pulse, at) = (Pulse::default(), |now| Instant::ZERO + Duration::from_secs(now));
        let steps = readings.iter().filter_map(|&(now, date)| {
            let first = if is_only_busy { 0 } else { now };
            (first..=now).for_each(|second| _ = pulse.read(at(second)));
            watch.step(at(now), Duration::from_secs(date), &pulse)
        });
        steps.map(|it| (it.step.to.as_secs(), it.may_be_resume)).collect()
    }

    fn steps(readings: &[(u64, u64)]) -> Vec<(u64, bool)> {
        steps_of(readings, false)
    }

    #[test]
    fn each_step_is_noticed_once_in_either_direction() {
        let readings = [(0, 900), (4, 905), (5, 2_000), (9, 2_004), (10, 7), (11, 8)];
        assert_eq!(steps(&readings), [(2_000, true), (7, false)]);
    }

    #[test]
    fn so_is_a_jump_of_both_clocks() {
        assert_eq!(steps(&[(1, 901), (600, 1_500), (601, 1_501)]), [(1_500, true)]);
    }

    #[test]
    fn a_role_that_was_only_busy_sees_no_jump() {
        assert_eq!(steps_of(&[(1, 901), (600, 1_500), (601, 1_501)], true), []);
    }

    #[test]
    fn minutes_of_readings_show_no_step_until_the_small_ones_add_up() {
        let readings = Vec::from_iter((1..=340).map(|now| (now, 900 + now - now / 60)));
        assert_eq!(steps(&readings), [(1_195, false)]);
    }
}
