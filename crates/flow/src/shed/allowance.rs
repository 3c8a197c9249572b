//! How much work a gateway takes in a second. There is no limit until a queue has stood.
//!
//! ```text
//! allowance = capacity * (1 + GAIN * (1 - queue / target))
//! ```
//!
//! With a queue of half the target or more, the cluster is doing all that it can, so the capacity follows what is
//! served. With less, the capacity returns to the best that has been served, and then rises slowly past it. Its
//! first rise is quick, as in TCP's slow start, since a burst can begin far below the capacity.

use std::ops::Range;
use std::time::Duration;

use meridian_model::durations;

use crate::StandingQueue;
use crate::capacity::{FIRST_STEP, GROWTH};

/// From this queue on, a gateway is busy.
pub(super) const BUSY_FROM: Duration = Duration::from_millis(20);
/// The queue to aim for is this part of the callers' usual timeout, within the next two limits, which are in
/// seconds. A call meets several queues, and a longer one makes larger and cheaper batches.
const TARGETS_TO_A_TIMEOUT: f64 = 6.0;
const SHORTEST_TARGET: f64 = 0.04;
const LONGEST_TARGET: f64 = 0.3;
/// A queue counts as no more than this many targets, so that a long one is drained gently.
const LONGEST_QUEUE: f64 = 4.0;
/// Both the cut for each target's worth of excess, and how far the capacity moves towards what is served in a round.
const GAIN: f64 = 0.1;
/// The most that the capacity grows in a round, once it has been found. Any faster, and calls with short timeouts fail in waves.
const LARGEST_STEP: f64 = 0.08;
/// The capacity returns quickly to this part of the best that has been served, which meanwhile fades by the next.
const SAFE_PART: f64 = 0.85;
const FADE: f64 = 0.995;
/// In a burst, a short queue that is growing is enough to begin shedding. What arrives is then such a multiple of
/// the usual. A stall only delays what arrives, and a load that begins from idle shows nothing of the capacity.
const BURST: Range<f64> = 1.75..5.0;
/// And this multiple of what is served is offered, so the burst is not being kept up with.
const UNSERVED: f64 = 2.5;
/// A queue that stands this long on under half of the best that has been served is not the callers' doing.
const BLAMELESS_AFTER: Duration = Duration::from_secs(3);

/// A gateway's work in a second, lately.
#[derive(Clone, Copy)]
pub(super) struct Load {
    pub offered: f64,
    /// What the level has let through, and how much of that has succeeded.
    pub passed: f64,
    pub served: f64,
}

#[derive(Default)]
pub(super) struct Allowance {
    limit: Option<Limit>,
    standing: StandingQueue,
    /// Over the last few rounds, in targets.
    queue: f64,
    /// The part of the queue that shedding has failed to shorten. It is not counted.
    unavoidable: Duration,
    /// How far the callers' timeouts put the target below the longest, in seconds.
    haste: f64,
    /// What has passed the level, over the last second or two.
    usual: f64,
}

#[derive(Default)]
struct Limit {
    capacity: f64,
    /// What is served, over about a second. Answers come in lumps, whose peaks are no capacity.
    served: f64,
    best_served: f64,
    step: f64,
    /// How many times a queue has ended the capacity's rise. The first is that of the burst itself.
    queues: u32,
    /// How long shedding has seemed not to help.
    in_vain: Duration,
}

impl Allowance {
    /// The target follows the last few dozen calls.
    pub(super) fn note_timeout(&mut self, timeout: Duration) {
        let haste = (LONGEST_TARGET - timeout.as_secs_f64() / TARGETS_TO_A_TIMEOUT).max(0.0);
        self.haste += (haste - self.haste) / 64.0;
    }

    fn target(&self) -> f64 {
        (LONGEST_TARGET - self.haste).max(SHORTEST_TARGET)
    }

    /// The queue that it counts as if changes take this `part` of their timeouts: none up to a half, and the
    /// target at three quarters. Their queues are in the log, where the gateway cannot tell them from distance.
    pub(super) fn queue_that_takes(&self, part: f64) -> Duration {
        durations::seconds(self.target() * (4.0 * part - 2.0).max(0.0))
    }

    /// Ends a round of this `length`, and returns the allowance if there is one.
    pub(super) fn renew(&mut self, length: Duration, queue: Duration, load: Load) -> Option<f64> {
        self.unavoidable -= self.unavoidable.saturating_sub(queue) / 16;
        let (target, standing) = (self.target(), self.standing.renew(queue));
        let in_targets = |it: Duration| it.saturating_sub(self.unavoidable).as_secs_f64() / target;
        let (queue, has_stood) = (in_targets(queue).min(LONGEST_QUEUE), in_targets(standing) > 0.5);
        let is_growing = queue > self.queue.max(1.0 / 6.0);
        // Offers are known from the second round of a queue on.
        let is_burst =
            BURST.contains(&(load.passed / self.usual)) && load.offered > UNSERVED * load.served;
        self.usual += (load.passed - self.usual) / 12.0;
        self.queue = self.queue.midpoint(queue);
        if (has_stood && queue > 1.0) || (is_growing && is_burst) {
            self.limit.get_or_insert(Limit {
                capacity: load.served,
                served: load.served,
                step: FIRST_STEP,
                ..Limit::default()
            });
        }
        let limit = self.limit.as_mut()?;
        let slack = (1.0 - 2.0 * self.queue).max(0.0);
        limit.follow(load.served, slack);
        let allowance = limit.capacity * (1.0 + GAIN * (1.0 - self.queue));

        // A queue of the callers' own making would keep the cluster working at its capacity.
        let is_in_vain = has_stood && load.served.max(load.passed) < limit.best_served / 2.0;
        limit.in_vain = if is_in_vain { limit.in_vain + length } else { Duration::ZERO };
        if limit.in_vain >= BLAMELESS_AFTER && standing.as_secs_f64() < LONGEST_QUEUE * target {
            (self.unavoidable, self.queue, self.limit) = (standing, 0.0, None);
        } else if slack > 0.0 && allowance >= 2.0 * load.offered {
            self.limit = None;
        }
        self.limit.is_some().then_some(allowance)
    }
}

impl Limit {
    /// The `slack` is 1 with no queue, and 0 from half the target on.
    fn follow(&mut self, served: f64, slack: f64) {
        self.served += (served - self.served) * GAIN;
        self.best_served = self.served.max(self.best_served);
        if slack > 0.0 {
            self.best_served *= FADE;
            self.step = match self.queues {
                1 => GROWTH - 1.0,
                _ => (self.step * GROWTH).clamp(FIRST_STEP, LARGEST_STEP),
            };
            let returned = self.capacity.midpoint(SAFE_PART * self.best_served);
            self.capacity =
                self.served.max(returned).max(self.capacity * (1.0 + self.step * slack));
        } else {
            self.capacity += (served - self.capacity) * GAIN;
            self.queues += u32::from(std::mem::take(&mut self.step) > 0.0);
        }
    }
}
