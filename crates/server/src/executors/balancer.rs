//! Decides from measured load how many of a worker's threads are in use.
//!
//! A worker's roles share one thread, and so its wake-ups and its frames, while that thread has
//! plenty of time. Well before it fills, roles move to their own threads: the gateway first, then
//! the key-value stores, and then further stripes. They come back in the opposite order, once the
//! load has been light for some seconds. By the same rule, a gateway whose own thread is nearly
//! full lends its sessions to helper threads (journal/the-first-second.md).

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use meridian_model::Peer;

use super::usage::ThreadUsage;
use super::{Executor, Executors, helpers};
use crate::transport::{NodeLayout, Transport};

/// The span over which load is measured. A load that fills a thread waits this long for another, and
/// the queue that forms meanwhile takes several times as long to drain.
const WINDOW: Duration = Duration::from_millis(25);
/// A thread that is this busy for one window gives up work at once. Below it, decisions go by a
/// moving average in which each window has this weight, so that a few busy windows change nothing.
const FULL: f64 = 0.9;
const WEIGHT: f64 = 0.1;
/// For the thread that a worker's roles share.
const ROLES: Thresholds =
    Thresholds { split_at: 0.6, join_below: 0.5, full_together: FULL, calm_windows: 120 };
/// A gateway alone can be busier, since its work comes in small pieces. Lending its sessions adds
/// three tenths to its load, so two threads whose loads add up to `join_below` fit well into one.
/// Lending also delays every call, and costs little to begin again, so it ends sooner.
const SESSIONS: Thresholds =
    Thresholds { split_at: 0.85, join_below: 0.95, full_together: 1.3, calm_windows: 40 };

struct Thresholds {
    /// A thread gives up work when it is this busy.
    split_at: f64,
    /// It takes that back when it and the other together have been less busy than this, for
    /// so many windows in a row.
    join_below: f64,
    calm_windows: u32,
    /// One window in which they are this busy together begins that count again.
    full_together: f64,
}

/// Spreads the work of one thread over some others, which come into use in a fixed order.
struct Balancer {
    thresholds: Thresholds,
    /// How many of the other threads are in use.
    apart: usize,
    /// The average load of the first thread, and of the last that is in use. Both start from zero
    /// when `apart` changes, so that the queue which a full thread has left is not taken for load.
    averages: [f64; 2],
    calm_windows: u32,
    usages: BTreeMap<Executor, ThreadUsage>,
}

impl Balancer {
    fn new(thresholds: Thresholds) -> Self {
        Self { thresholds, apart: 0, averages: [0.0; 2], calm_windows: 0, usages: BTreeMap::new() }
    }

    /// Ends a window, in which the first thread and the others had these loads.
    fn step(&mut self, first: f64, others: &[f64]) {
        self.apart = self.apart.min(others.len());
        let loads = [first, others[..self.apart].last().copied().unwrap_or_default()];
        let averages = &mut self.averages;
        averages.iter_mut().zip(loads).for_each(|(it, load)| *it += (load - *it) * WEIGHT);
        let is_busy = first >= FULL || averages[0] >= self.thresholds.split_at;
        let would_fit = averages[0] + averages[1] < self.thresholds.join_below
            && loads[0] + loads[1] < self.thresholds.full_together;
        let is_calm = self.apart > 0 && would_fit && !is_busy;
        self.calm_windows = if is_calm { self.calm_windows + 1 } else { 0 };
        if is_busy && self.apart < others.len() {
            self.apart += 1;
        } else if self.calm_windows == self.thresholds.calm_windows {
            self.apart -= 1;
        } else {
            return;
        }
        (self.averages, self.calm_windows) = ([0.0; 2], 0);
    }

    /// Measures the threads' loads, and ends a window.
    async fn review(&mut self, threads: &Executors, first: Executor, others: &[Executor]) {
        // A thread that is not in use has no load, and is neither started nor woken to say so.
        let mut loads = vec![0.0; 1 + others.len()];
        let in_use = [first].into_iter().chain(others.iter().copied().take(self.apart));
        for (executor, load) in in_use.zip(&mut loads) {
            let reading = threads.runtime(executor).spawn(async { ThreadUsage::read() });
            let Ok(usage) = reading.await else { return };
            let before = self.usages.insert(executor, usage);
            *load = before.map_or(0.0, |before| usage.load_since(before));
        }
        let before = self.apart;
        self.step(loads[0], &loads[1..]);
        if self.apart != before {
            let (thread, others) = (first.name(), self.apart);
            tracing::debug!(thread, others, ?loads, "a thread's work is spread anew");
        }
    }
}

/// Moves this node's work between its threads, for as long as the node runs.
pub(crate) async fn balance(transport: Arc<Transport>) {
    let threads = &transport.local.threads;
    let [mut roles, mut sessions] = [ROLES, SESSIONS].map(Balancer::new);
    loop {
        tokio::time::sleep(WINDOW).await;
        let layout = transport.local.layout.load_full();
        let movable = || layout.local_placements().filter(|it| it.own != it.shared);
        if let Some(shared) = movable().map(|it| it.shared).next() {
            let mut others = Vec::from_iter(movable().map(|it| it.own));
            others.sort_by_key(|it| (matches!(it, Executor::Stripes(_)), *it));
            others.dedup();
            // The gateway would bring back more than its own thread's load.
            if sessions.apart > 0 && roles.apart == 1 {
                roles.calm_windows = 0;
            }
            let was_shared = roles.apart == 0;
            roles.review(threads, shared, &others).await;
            // The gateway takes a queue with it, which would fill its own thread next.
            if was_shared && roles.apart > 0 {
                sessions.apart = 1;
            }
            movable().for_each(|it| {
                it.set_apart(others.iter().take(roles.apart).any(|own| *own == it.own))
            });
        }
        match helpers_of_a_lone_gateway(&layout) {
            helpers if helpers.is_empty() => sessions = Balancer::new(SESSIONS),
            helpers => sessions.review(threads, Executor::MAIN, &helpers).await,
        }
        threads.helpers_in_use.store(sessions.apart, Relaxed);
    }
}

/// None unless the node has a gateway, which is on its own thread.
fn helpers_of_a_lone_gateway(layout: &NodeLayout) -> Vec<Executor> {
    let gateway = layout.inboxes.keys().find(|it| matches!(it, Peer::Gateway { .. }));
    let place = gateway.and_then(|it| layout.placement(*it)).filter(|it| it.thread() == it.own);
    let count = place.map_or(0, |it| helpers(&layout.cluster, it.host));
    (0..count).map(Executor::helper).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The threads in use after so many windows, on a node whose roles take these shares of a core.
    /// The first of them never leave the shared thread.
    fn threads_after(balancer: &mut Balancer, windows: u32, work: [f64; 3]) -> usize {
        for _ in 0..windows {
            let shared = work[0] + work[1 + balancer.apart..].iter().sum::<f64>();
            balancer.step(shared.min(1.0), &work[1..]);
        }
        1 + balancer.apart
    }

    fn windows(milliseconds: u32) -> u32 {
        milliseconds / WINDOW.as_millis() as u32
    }

    #[test]
    fn a_worker_takes_only_as_many_threads_as_its_load_needs() {
        let threads = |work| threads_after(&mut Balancer::new(ROLES), 1_000, work);
        assert_eq!(threads([0.1, 0.3, 0.15]), 1);
        assert_eq!(threads([0.2, 0.4, 0.3]), 2);
        assert_eq!(threads([0.4, 0.7, 0.5]), 3);
        assert_eq!(threads([1.0, 1.0, 1.0]), 3);
    }

    #[test]
    fn a_burst_gets_its_threads_at_once_and_keeps_them_through_a_lull() {
        let (mut balancer, light, heavy) = (Balancer::new(ROLES), [0.05; 3], [0.5; 3]);
        assert_eq!(threads_after(&mut balancer, 2, heavy), 3);
        for _ in 0..10 {
            assert_eq!(threads_after(&mut balancer, ROLES.calm_windows - 1, light), 3);
            assert_eq!(threads_after(&mut balancer, 1, heavy), 3);
        }
        assert_eq!(threads_after(&mut balancer, windows(9_000), light), 1);
    }

    /// Calls queue for as long as any two of these roles share a thread.
    // Known issue: sudden-load-raises-the-tail.
    #[test]
    #[should_panic(expected = "roles still share a swamped thread")]
    fn a_sudden_load_has_all_the_threads_that_it_needs_within_30_ms() {
        let threads = threads_after(&mut Balancer::new(ROLES), windows(30), [0.6; 3]);
        assert_eq!(threads, 3, "roles still share a swamped thread");
    }

    /// The loads are those of a gateway at 0.3 of the peak.
    #[test]
    fn sessions_come_back_though_lending_them_has_added_to_the_work() {
        let mut balancer = Balancer::new(SESSIONS);
        balancer.step(1.0, &[0.0]);
        assert_eq!(balancer.apart, 1);
        (0..windows(1_000)).for_each(|_| balancer.step(0.38, &[0.49]));
        assert_eq!(balancer.apart, 0);
        for load in [0.6, 0.8].repeat(500) {
            balancer.step(load, &[0.0]);
            assert_eq!(balancer.apart, 0);
        }
    }

    #[test]
    fn sessions_stay_lent_while_the_gateway_could_not_serve_them_alone() {
        let mut balancer = Balancer::new(SESSIONS);
        balancer.step(1.0, &[0.0]);
        for _ in 0..1_000 {
            balancer.step(0.48, &[0.62]);
            assert_eq!(balancer.apart, 1);
        }
    }

    #[test]
    fn sessions_do_not_come_back_in_a_window_that_would_fill_the_gateway() {
        for (gateway, helper) in [(1.0, 0.1), (0.6, 0.8)] {
            let mut balancer = Balancer::new(SESSIONS);
            balancer.step(1.0, &[0.0]);
            (1..SESSIONS.calm_windows).for_each(|_| balancer.step(0.2, &[0.2]));
            balancer.step(gateway, &[helper]);
            assert_eq!(balancer.apart, 1);
        }
    }

    #[test]
    fn a_peak_that_does_not_fill_the_thread_moves_no_role() {
        let mut balancer = Balancer::new(ROLES);
        for _ in 0..10 {
            assert_eq!(threads_after(&mut balancer, windows(900), [0.1; 3]), 1);
            assert_eq!(threads_after(&mut balancer, windows(100), [0.25; 3]), 1);
        }
    }
}
