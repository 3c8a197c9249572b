//! Decides from measured load how many of a worker's threads are in use.
//!
//! A worker's roles share one thread, and so its wake-ups and its frames, while that thread has
//! plenty of time. Well before it fills, roles move to their own threads: the gateway first, then
//! the key-value stores, and then further stripes. They come back in the opposite order, once the
//! load has been light for some seconds.

use std::sync::Arc;
use std::time::Duration;

use super::Executor;
use super::usage::ThreadUsage;
use crate::transport::Transport;

/// The span over which load is measured. A sudden load waits about this long for each further thread.
const WINDOW: Duration = Duration::from_millis(100);
/// The shared thread gives up some roles when it is this busy.
const SPLIT_AT: f64 = 0.6;
/// It takes them back when the two threads together have been less busy than this, for so many
/// windows in a row.
const JOIN_BELOW: f64 = 0.5;
const CALM_WINDOWS: u32 = 30;

#[derive(Default)]
struct Balancer {
    /// How many of the node's other threads have their roles.
    apart: usize,
    calm_windows: u32,
}

impl Balancer {
    /// Ends a window. `shared` is the load of the shared thread, and `others` has the load of each
    /// other thread, in the order in which they come into use.
    fn step(&mut self, shared: f64, others: &[f64]) {
        self.apart = self.apart.min(others.len());
        let is_calm = others[..self.apart].last().is_some_and(|last| shared + last < JOIN_BELOW);
        self.calm_windows = if is_calm { self.calm_windows + 1 } else { 0 };
        if shared >= SPLIT_AT && self.apart < others.len() {
            self.apart += 1;
        } else if self.calm_windows == CALM_WINDOWS {
            (self.apart, self.calm_windows) = (self.apart - 1, 0);
        }
    }
}

/// Moves this node's roles between its threads, for as long as the node runs.
pub(crate) async fn balance(transport: Arc<Transport>) {
    let (local, mut balancer) = (&transport.local, Balancer::default());
    let mut usages = std::collections::BTreeMap::<Executor, ThreadUsage>::new();
    loop {
        tokio::time::sleep(WINDOW).await;
        let layout = local.layout.load_full();
        let movable = || layout.local_placements().filter(|it| it.own != it.shared);
        let Some(shared) = movable().map(|it| it.shared).next() else { continue };
        let mut others = Vec::from_iter(movable().map(|it| it.own));
        others.sort_by_key(|it| (matches!(it, Executor::Stripes(_)), *it));
        others.dedup();

        // A thread that is not in use has no load, and is neither started nor woken to say so.
        let mut loads = vec![0.0; 1 + others.len()];
        let in_use = [shared].into_iter().chain(others.iter().copied().take(balancer.apart));
        for (executor, load) in in_use.zip(&mut loads) {
            let reading = local.threads.runtime(executor).spawn(async { ThreadUsage::read() });
            let Ok(usage) = reading.await else { return };
            *load = usages.insert(executor, usage).map_or(0.0, |before| usage.load_since(before));
        }
        let before = balancer.apart;
        balancer.step(loads[0], &loads[1..]);
        if balancer.apart != before {
            tracing::debug!(threads = 1 + balancer.apart, ?loads, "the roles have changed threads");
        }
        movable().for_each(|it| it.set_apart(others[..balancer.apart].contains(&it.own)));
    }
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

    #[test]
    fn a_worker_takes_only_as_many_threads_as_its_load_needs() {
        let threads = |work| threads_after(&mut Balancer::default(), 1_000, work);
        assert_eq!(threads([0.1, 0.3, 0.15]), 1);
        assert_eq!(threads([0.2, 0.4, 0.3]), 2);
        assert_eq!(threads([0.4, 0.7, 0.5]), 3);
        assert_eq!(threads([1.0, 1.0, 1.0]), 3);
    }

    #[test]
    fn a_burst_gets_its_threads_at_once_and_keeps_them_through_a_lull() {
        let (mut balancer, light, heavy) = (Balancer::default(), [0.05; 3], [0.5; 3]);
        assert_eq!(threads_after(&mut balancer, 2, heavy), 3);
        for _ in 0..10 {
            assert_eq!(threads_after(&mut balancer, CALM_WINDOWS - 1, light), 3);
            assert_eq!(threads_after(&mut balancer, 1, heavy), 3);
        }
        assert_eq!(threads_after(&mut balancer, 2 * CALM_WINDOWS, light), 1);
    }
}
