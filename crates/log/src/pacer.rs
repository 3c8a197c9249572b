//! Rate-limits heavy requests into a log, and lets light ones pass them.
//!
//! Whatever enters the log is sent to every region, kept in the conflict window and applied by
//! every store, in order, so it delays all that follows. Heavy requests therefore wait here, before
//! they are ordered. Each size class has its own queue, and the busy classes share the rate evenly,
//! so that a request of 20 KiB does not wait behind those of 2 MiB.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::{Instant, Peer, cost};
use meridian_protocol::CorrelationId;

/// One leader's rate. A connection between distant regions carries about twice this.
pub(crate) const COST_PER_S: usize = 8 << 20;
/// A leader ticks only every few milliseconds. Without this burst allowance it would release just
/// one request on each tick.
const BURST: Duration = Duration::from_millis(10);
/// A request whose class has this much waiting is dropped, and its gateway sends it again later.
const CLASS_COST: usize = 4 << 20;
/// The most memory that the queues take. Each can exceed its limit by one request, and only the
/// last class has requests larger than that limit.
pub(crate) const BYTES: usize = 2 * cost::CHANGE_CLASSES * CLASS_COST + cost::MAX_COST;

/// Who sent a request. A resend has the same.
pub(crate) type Requester = (Peer, CorrelationId);

struct SizeClassQueue<T> {
    queue: VecDeque<(Requester, usize, T)>,
    cost: usize,
    /// When the last request released will have been paid for, at this class's share of the rate.
    paid_at: Instant,
}

pub(crate) struct Pacer<T> {
    cost_per_s: usize,
    classes: [SizeClassQueue<T>; cost::CHANGE_CLASSES],
}

impl<T> Default for Pacer<T> {
    fn default() -> Self {
        Self::new(COST_PER_S)
    }
}

impl<T> Pacer<T> {
    pub(crate) fn new(cost_per_s: usize) -> Self {
        let class = |_| SizeClassQueue { queue: VecDeque::new(), cost: 0, paid_at: Instant::ZERO };
        Self { cost_per_s, classes: std::array::from_fn(class) }
    }

    /// Queues or drops a heavy request, and returns a light one at once.
    pub(crate) fn hold(&mut self, sender: Requester, cost: usize, request: T) -> Option<T> {
        let Some(class) = cost::change_class(cost) else { return Some(request) };
        let class = &mut self.classes[class];
        if class.cost < CLASS_COST && class.queue.iter().all(|(held, ..)| *held != sender) {
            class.cost += cost;
            class.queue.push_back((sender, cost, request));
        }
        None
    }

    /// The next request that is due. Its cost delays the following one, not itself.
    pub(crate) fn release(&mut self, now: Instant) -> Option<(Requester, T)> {
        let due = self.classes.iter().position(|it| !it.queue.is_empty() && it.paid_at <= now)?;
        let busy =
            self.classes.iter().filter(|it| !it.queue.is_empty() || it.paid_at > now).count();
        let class = &mut self.classes[due];
        let (sender, cost, request) = class.queue.pop_front()?;
        class.cost -= cost;
        let price = Duration::from_secs(busy as u64) * cost as u32 / self.cost_per_s as u32;
        let idle = now - class.paid_at;
        class.paid_at = class.paid_at + idle.saturating_sub(BURST) + price;
        Some((sender, request))
    }

    pub(crate) fn wake_at(&self) -> Instant {
        let waiting = self.classes.iter().filter(|class| !class.queue.is_empty());
        waiting.map(|class| class.paid_at).min().unwrap_or(Instant::NEVER)
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::Region;

    use super::*;

    fn sender(correlation_id: u64) -> Requester {
        (Peer::Gateway { region: Region(0), number: 0 }, CorrelationId(correlation_id))
    }

    #[test]
    fn classes_that_are_always_busy_share_the_rate_evenly() {
        let (mut pacer, costs, mut passed) = (Pacer::default(), [32 << 10, 2 << 20], [0, 0]);
        for ms in 0..20_000 {
            (0..2).for_each(|class| assert!(pacer.hold(sender(ms), costs[class], class).is_none()));
            while let Some((_, class)) = pacer.release(Instant::ZERO + Duration::from_millis(ms)) {
                passed[class] += costs[class];
            }
        }
        assert!(passed.iter().all(|cost| (76 << 20..=82 << 20).contains(cost)), "{passed:?}");
    }

    #[test]
    fn the_rate_does_not_depend_on_how_often_the_leader_ticks() {
        let (mut pacer, mut passed) = (Pacer::default(), 0);
        for tick in 1..=200 {
            (0..20).for_each(|nth| _ = pacer.hold(sender(20 * tick + nth), 4 << 10, ()));
            let now = Instant::ZERO + Duration::from_millis(5 * tick);
            passed += std::iter::from_fn(|| pacer.release(now)).count();
        }
        assert_eq!(passed, 2_050);
    }

    #[test]
    fn a_light_request_is_not_held_and_a_resend_is_held_once() {
        let mut pacer = Pacer::default();
        assert_eq!(pacer.hold(sender(1), cost::HEAVY_CHANGE - 1, "light"), Some("light"));
        (0..2).for_each(|_| assert_eq!(pacer.hold(sender(2), cost::HEAVY_CHANGE, "heavy"), None));
        assert_eq!(pacer.release(Instant::ZERO), Some((sender(2), "heavy")));
        assert_eq!(pacer.wake_at(), Instant::NEVER);
    }
}
