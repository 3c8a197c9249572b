//! The one controller: from a resource's usage, the rate at which it may be given work.
//!
//! ```text
//! usable = estimate * max(deepest_cut, 1 + (target - queue) / DRAIN)
//! ```
//!
//! - **While a queue stands,** the resource is doing all that it can, so the estimate is what it does.
//! - **At any other time the estimate rises,** slowly at first, and never refuses a load for long.
//! - Where the processor time of the work itself is known, `done / busy` tells the capacity before any
//!   queue forms. The estimate passes that only in small steps, and only while callers want more.

pub(crate) mod resource;
pub(crate) mod usage;
pub mod work;

use std::time::Duration;

use crate::Usage;

/// Any faster and the rate would oscillate, since a change shows only half a second later.
const DRAIN: Duration = Duration::from_secs(1);
/// Usage is averaged over this many rounds.
const MEASURED_ROUNDS: usize = 5;
/// A queue *stands* if it lasts this many rounds. One that a stall has left is gone sooner.
const STANDING_ROUNDS: usize = 3;
/// The most that an estimate grows in a round. Its step grows by the same factor.
pub(crate) const GROWTH: f64 = 1.3;
/// The step with which an estimate grows after a queue, and beyond what has been measured.
pub(crate) const FIRST_STEP: f64 = 0.01;
/// Batches grow with the load, so a resource may be tried at this multiple of what has been measured.
const BEYOND_MEASURED: f64 = 1.15;
/// A resource that is less busy than this shows nothing of its capacity.
const IDLE_BELOW: f64 = 0.2;

/// The usual [`Profile::largest_step`].
pub(crate) const LARGEST_STEP: f64 = GROWTH - 1.0;

/// What is known of a resource before it has been measured.
#[derive(Clone, Copy, Debug)]
pub struct Profile {
    /// The queue to aim for when it is the bottleneck.
    pub target: Duration,
    /// What it is given in a second while it is idle.
    pub start: f64,
    /// And whatever it reports.
    pub least: f64,
    /// The part of it that the class may have, whatever those above it want.
    pub floor: f64,
    /// This part of the estimate may be used however long the queue is.
    pub deepest_cut: f64,
    /// The estimate grows by no more than this part of itself in a round.
    pub largest_step: f64,
    /// Its [`Usage::busy`] is in proportion to its work. That of a whole thread is not: fixed costs and
    /// waits for a core can fill a thread at any load.
    pub is_timed: bool,
}

/// The part of one machine's queue that has stood. Take it before comparing machines: among many, some
/// are stalled in every round, so even their median would seem to stand.
#[derive(Clone, Copy, Debug, Default)]
pub struct StandingQueue([Duration; STANDING_ROUNDS]);

impl StandingQueue {
    /// Call it every round, with the queue as it is now.
    pub fn renew(&mut self, queue: Duration) -> Duration {
        self.0.rotate_right(1);
        self.0[0] = queue;
        self.0.into_iter().fold(queue, Duration::min)
    }
}

#[derive(Clone, Debug)]
pub struct Capacity {
    profile: Profile,
    /// The newest first.
    recent: [Usage; MEASURED_ROUNDS],
    estimate: f64,
    step: f64,
    standing_rounds: usize,
}

impl Capacity {
    pub fn new(profile: Profile) -> Self {
        let (recent, estimate, step) = (Default::default(), profile.start, GROWTH - 1.0);
        Self { profile, recent, estimate, step, standing_rounds: STANDING_ROUNDS }
    }

    /// For a caller that reports only queues which it has seen stand.
    #[must_use]
    pub fn trusting_queues(self) -> Self {
        Self { standing_rounds: 1, ..self }
    }

    pub(crate) fn inherit(&mut self, measured: &Self) {
        *self = Self { profile: self.profile, ..*measured };
    }

    /// Call it every round. Callers have asked for `wanted` a second.
    pub fn renew(&mut self, usage: Usage, wanted: f64) {
        let Profile { target, start, least, largest_step, is_timed, .. } = self.profile;
        self.recent.rotate_right(1);
        self.recent[0] = usage;
        let busy = if is_timed { self.mean(Usage::busy_share) } else { 0.0 };
        let done = self.mean(|it| it.done.into());
        let measured = done / busy.max(IDLE_BELOW);
        // A long job is counted in the round in which it ends.
        let done = done.min(measured);

        if done < least && wanted < least {
            // Whatever keeps it busy, such as an import or a starved machine, is not callers' work.
            (self.estimate, self.step) = (start, GROWTH - 1.0);
        } else if self.queue() < target {
            self.step = (self.step * GROWTH).min(largest_step);
            // Large jobs come with idle rounds between them.
            let presumed = start.max(self.estimate.min(wanted));
            let known = if busy < IDLE_BELOW { measured.max(presumed) } else { measured };
            let from = self.estimate.max(least).max(done);
            let probed = wanted.min(from * (1.0 + 2.0 * FIRST_STEP)).min(known * BEYOND_MEASURED);
            self.estimate = probed.max(known.min(from * (1.0 + self.step)));
        } else if done > 0.0 {
            let excess = (self.estimate - done).clamp(0.0, done * (GROWTH - 1.0));
            (self.estimate, self.step) = (measured.min(done + excess / GROWTH), FIRST_STEP);
        }
    }

    /// The most that it can do in a second, as far as is known.
    pub fn get(&self) -> f64 {
        self.estimate
    }

    /// What it may be given in a second now.
    pub fn usable(&self) -> f64 {
        let room = self.profile.target.as_secs_f64() - self.queue().as_secs_f64();
        self.profile
            .least
            .max(self.get() * (1.0 + room / DRAIN.as_secs_f64()).max(self.profile.deepest_cut))
    }

    /// See [`Profile::floor`].
    pub(crate) fn floor_of(&self, whole: f64) -> f64 {
        self.profile.least.max(self.profile.floor * whole)
    }

    /// Its standing queue.
    pub fn queue(&self) -> Duration {
        self.recent[..self.standing_rounds].iter().map(|it| it.queue).min().expect("there is one")
    }

    /// On average, lately.
    pub fn usage(&self) -> Usage {
        Usage::new(self.mean(|it| it.done.into()), self.mean(Usage::busy_share), self.queue())
    }

    fn mean(&self, figure: impl Fn(Usage) -> f64) -> f64 {
        self.recent.map(figure).iter().sum::<f64>() / MEASURED_ROUNDS as f64
    }
}
