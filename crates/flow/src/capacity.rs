//! The one controller: from a resource's usage, the rate at which it may be given work.
//!
//! ```text
//! usable = done / busy * gain * max(1/2, 1 + (target - queue) / DRAIN)
//! ```
//!
//! `done / busy` is its capacity, known before any queue forms. The last factor drains a queue, or
//! fills it to its target. `gain` is usually one. It corrects a measurement that is shown to be
//! wrong: too low if callers wait while there is no queue, as when larger batches would be cheaper;
//! too high if a queue stands while the resource seems to have time left.

use std::time::Duration;

use crate::Usage;

/// Any faster and the rate would oscillate, since a change shows only half a second later.
const DRAIN: Duration = Duration::from_secs(1);
/// Usage is averaged over this many rounds.
const MEASURED_ROUNDS: usize = 5;
/// A queue *stands* if it lasts this many rounds. One that a stall has left is gone sooner.
const STANDING_ROUNDS: usize = 3;
/// The most that a guess grows in a round.
const GROWTH: f64 = 1.3;
/// A probe for more capacity begins with this step, which grows for as long as no queue is found.
const FIRST_STEP: f64 = 0.002;

/// What is known of a resource before it has been measured.
#[derive(Clone, Copy, Debug)]
pub struct Profile {
    target: Duration,
    start: f64,
    least: f64,
    /// While it is less busy than this, fixed costs hide its capacity.
    idle_below: f64,
}

impl Profile {
    /// It may have a queue of `target`. It is given `start` a second while it is idle, and `least`
    /// whatever it reports.
    pub fn new(target: Duration, start: f64, least: f64) -> Self {
        Self { target, start, least, idle_below: 0.2 }
    }

    /// For one that reports [`Usage::from_queue`]. It seems idle until it is full, so its rate must
    /// rise in small steps.
    #[must_use]
    pub fn known_by_its_queue(self) -> Self {
        Self { idle_below: 0.7, ..self }
    }
}

#[derive(Clone, Debug)]
pub struct Capacity {
    profile: Profile,
    /// The newest first.
    recent: [Usage; MEASURED_ROUNDS],
    estimate: f64,
    gain: f64,
    step: f64,
}

impl Capacity {
    pub fn new(profile: Profile) -> Self {
        let recent = Default::default();
        Self { profile, recent, estimate: profile.start, gain: 1.0, step: FIRST_STEP }
    }

    /// Call it every round. Callers have asked for `wanted` a second.
    pub fn renew(&mut self, usage: Usage, wanted: f64) {
        let Profile { target, start, least, idle_below } = self.profile;
        self.recent.rotate_right(1);
        self.recent[0] = usage;
        let (done, busy) = (self.mean(|it| it.done.into()), self.mean(Usage::busy_share));

        let guess = start.min(self.estimate.max(least) * GROWTH);
        self.estimate = match busy < idle_below {
            true => guess.max(done / idle_below),
            false => done / busy,
        };
        if self.queue() > target {
            // A resource that keeps work waiting is doing all that it can.
            let pull = 2.0 * (self.queue() - target).div_duration_f64(DRAIN);
            self.gain = self.gain.min(self.gain.sqrt());
            self.gain += (busy.max(idle_below) - self.gain) * pull.min(0.5);
            self.step = FIRST_STEP;
        } else if usage.queue < target && (wanted > self.usable() || self.gain < 1.0) {
            // In an idle resource that is the whole range of a rate, and `wanted` is untrusted.
            self.gain = (self.gain * (1.0 + self.step)).min(start / least);
            self.step = (self.step * GROWTH).min(GROWTH - 1.0);
        } else {
            self.gain = self.gain.min(1.0 + (self.gain - 1.0) / GROWTH);
            self.step = FIRST_STEP.max(self.step / GROWTH);
        }
    }

    /// The most that it can do in a second, as far as is known.
    pub fn get(&self) -> f64 {
        self.estimate * self.gain
    }

    /// What it may be given in a second now.
    pub fn usable(&self) -> f64 {
        let room = self.profile.target.as_secs_f64() - self.queue().as_secs_f64();
        self.profile.least.max(self.get() * (1.0 + room / DRAIN.as_secs_f64()).max(0.5))
    }

    /// Its standing queue.
    pub fn queue(&self) -> Duration {
        self.recent[..STANDING_ROUNDS].iter().map(|it| it.queue).min().expect("there are several")
    }

    /// On average, lately.
    pub fn usage(&self) -> Usage {
        Usage::new(self.mean(|it| it.done.into()), self.mean(Usage::busy_share), self.queue())
    }

    fn mean(&self, figure: impl Fn(Usage) -> f64) -> f64 {
        self.recent.map(figure).iter().sum::<f64>() / MEASURED_ROUNDS as f64
    }
}
