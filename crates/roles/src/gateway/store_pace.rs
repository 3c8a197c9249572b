//! Paces transactions at the rate that the stores can apply, once a burst has outrun them.
//!
//! Credit alone would let them in by waves. The queue is an age, so it shows a backlog late, and
//! falls to zero only when all of that has been applied. So this goes by the best rate that the
//! stores have been seen to sustain, as BBR does, and by how many transactions they still lack.
//!
//! Plain writes yield to transactions, so all of that rate is shared among the gateways that transact.

use std::collections::VecDeque;
use std::time::Duration;

use meridian_model::Instant;
use meridian_protocol::credit;

/// There is no limit until the queue is this long, and transactions have come this many times as
/// fast as the stores were seen to apply. So a queue that has another cause starts none.
const LONG_QUEUE: Duration = Duration::from_millis(250);
const BURST: f64 = 1.5;
/// The limit is lifted once no transaction has waited for this long.
const LIFTED_AFTER: Duration = Duration::from_secs(3);
/// Rates are measured over at most this long, and a gateway's share is taken to be at least this.
const MEMORY: Duration = Duration::from_secs(10);
const LEAST_PER_S: f64 = 10.0;
/// News of the queue is about this old.
const NEWS_AGE: Duration = Duration::from_millis(200);
/// The backlog to aim for, in seconds of the stores' work. Any difference is made up in a second.
const BACKLOG: f64 = 0.5;
/// However long the backlog, this much of the stores' rate is let in.
const LEAST_FRACTION: f64 = 0.1;
/// The stores may be able to do more. So the limit grows in each heartbeat: by the first factor if
/// the queue is short, and otherwise by the second.
const GROWTH: (f64, f64) = (1.1, 1.005);
const SHORT_QUEUE: Duration = Duration::from_millis(75);

/// What the log had taken by some time.
#[derive(Clone, Copy, Default)]
struct Totals {
    at: Instant,
    /// Of all gateways, and of any kind.
    entries: f64,
    /// This gateway's light ones.
    transactions: f64,
}

struct Limit {
    /// The best rate at which the stores have applied the log.
    applied_per_s: f64,
    gain: f64,
    until: Instant,
}

#[derive(Default)]
pub(super) struct StorePace {
    totals: Totals,
    /// At each heartbeat.
    history: VecDeque<Totals>,
    limit: Option<Limit>,
}

impl StorePace {
    pub(super) fn on_verdict(&mut self) {
        self.totals.transactions += 1.0;
    }

    /// Call it every heartbeat, with what the log has grown by, and this gateway's `share` of the
    /// stores' rate. Returns any limit, in transactions a second.
    pub(super) fn renew(
        &mut self,
        now: Instant,
        queue: Duration,
        grown: f64,
        share: f64,
        are_waiting: bool,
    ) -> Option<f64> {
        (self.totals.at, self.totals.entries) = (now, self.totals.entries + grown);
        while self.history.pop_front_if(|it| now - it.at > MEMORY).is_some() {}
        self.history.push_back(self.totals);
        let (applied, applied_per_s) = self.applied(now, queue);
        let backlog = self.totals.transactions - applied.transactions;
        let span = (now - applied.at).as_secs_f64();
        let own = |per_s: f64| LEAST_PER_S.max(per_s * share);
        let outruns = |per_s: f64| queue > LONG_QUEUE && backlog > per_s * span;

        self.limit.take_if(|limit| limit.until <= now);
        // A burst shows before then. In a long stall, the history comes to hold no rate at all.
        let is_stalled = queue > credit::TRANSACTIONS;
        if self.limit.is_none() && !is_stalled && outruns(BURST * own(applied_per_s)) {
            self.limit = Some(Limit { applied_per_s, gain: 1.0, until: now + LIFTED_AFTER });
        }
        let limit = self.limit.as_mut()?;
        // While the stores are far behind, callers wait for their reads instead.
        if are_waiting || is_stalled {
            limit.until = now + LIFTED_AFTER;
        }
        limit.applied_per_s = limit.applied_per_s.max(applied_per_s);
        let per_s = own(limit.applied_per_s);
        let growth = if queue < SHORT_QUEUE { GROWTH.0 } else { GROWTH.1 };
        limit.gain = if outruns(per_s) { 1.0 } else { limit.gain * growth };
        Some(per_s * limit.gain * (1.0 + BACKLOG - backlog / per_s).max(LEAST_FRACTION))
    }

    /// How far the stores have come, and a rate that they can sustain: whatever was logged after some
    /// time, and has been applied, took them no longer than the time since.
    fn applied(&self, now: Instant, queue: Duration) -> (Totals, f64) {
        let age = queue.saturating_add(NEWS_AGE);
        let mut applied = self.history.iter().rev().skip_while(|it| now - it.at < age);
        let last = *applied.next().unwrap_or(&self.history[0]);
        let per_s =
            |first: &Totals| (last.entries - first.entries) / (now - first.at).as_secs_f64();
        (last, applied.map(per_s).fold(0.0, f64::max))
    }
}

#[cfg(test)]
mod tests {
    use meridian_protocol::timing::HEARTBEAT;

    use super::*;

    /// Each stage has its heartbeats, the transactions and writes in each, and the queue in ms.
    fn limits(stages: &[(usize, usize, usize, u64)]) -> Vec<Option<f64>> {
        let (mut pace, mut now) = (StorePace::default(), Instant::ZERO);
        let beats = stages.iter().flat_map(|stage| std::iter::repeat_n(*stage, stage.0));
        let renew = |(_, transactions, writes, queue)| {
            now = now + HEARTBEAT;
            (0..transactions).for_each(|_| pace.on_verdict());
            let grown = (transactions + writes) as f64;
            pace.renew(now, Duration::from_millis(queue), grown, 1.0, false)
        };
        beats.map(renew).collect()
    }

    #[test]
    fn only_a_burst_of_transactions_that_queues_is_limited() {
        let usual = (100, 50, 50, 0);
        for other in [(100, 5_000, 50, 200), (100, 50, 5_000, 700), (100, 50, 50, 700)] {
            assert!(limits(&[usual, other]).iter().all(Option::is_none), "{other:?}");
        }
        let stall = Vec::from_iter((0..150).map(|beat| (1, 50, 0, 100 * beat)));
        assert!(limits(&[&[usual], &stall[..]].concat()).iter().all(Option::is_none));
    }

    #[test]
    fn the_limit_is_lifted_soon_after_the_burst() {
        let usual = (40, 50, 0, 0);
        let limits = limits(&[usual, (3, 300, 0, 300), usual]);
        assert!(limits[42].is_some_and(|per_s| per_s < 500.0), "{:?}", limits[42]);
        assert_eq!(limits[75], None);
    }
}
