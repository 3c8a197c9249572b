//! Limits all of a node's digest jobs together to a share of its cores.
//!
//! Low priority is not enough: a dozen such threads outweigh the apply that a search waits for. Nor
//! can digests queue, since a store soon drops the MVCC versions that they must read. So all of
//! them run, and each sleeps in proportion to how many there are.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::executors::usage::cpu_time;

/// A thread sleeps about this often.
const SLICE: Duration = Duration::from_millis(5);
/// Short, because a store that is closing waits for its digests.
const LONGEST_REST: Duration = Duration::from_secs(1);

thread_local! {
    /// When this thread's slice began, and how much processor time it had used by then.
    static SLICE_BEGAN: Cell<(Instant, Duration)> = Cell::new((Instant::now(), cpu_time()));
}

pub(crate) struct Throttle {
    cores: u32,
    threads: AtomicU32,
}

impl Throttle {
    pub(crate) fn new(cores: usize) -> Arc<Self> {
        Arc::new(Self { cores: cores as u32, threads: AtomicU32::new(0) })
    }

    /// `work` must call [`Throttle::pause`] often.
    pub(crate) fn run(&self, work: impl FnOnce()) {
        SLICE_BEGAN.set((Instant::now(), cpu_time()));
        self.threads.fetch_add(1, Relaxed);
        work();
        self.threads.fetch_sub(1, Relaxed);
    }

    pub(crate) fn pause(&self) {
        let (began, used) = SLICE_BEGAN.get();
        let elapsed = began.elapsed();
        if elapsed >= SLICE {
            std::thread::sleep(self.rest(cpu_time().saturating_sub(used), elapsed));
            SLICE_BEGAN.set((Instant::now(), cpu_time()));
        }
    }

    /// How long to sleep. Time spent waiting for a disk or a core counts towards it.
    fn rest(&self, worked: Duration, elapsed: Duration) -> Duration {
        let fair = worked * self.threads.load(Relaxed) / self.cores;
        fair.saturating_sub(elapsed).min(LONGEST_REST)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn threads_rest_only_while_they_would_take_more_than_the_cores() {
        let throttle = Throttle::new(2);
        let rest = |threads, elapsed| {
            throttle.threads.store(threads, Relaxed);
            throttle.rest(SLICE, elapsed)
        };
        assert_eq!([rest(1, SLICE), rest(2, SLICE)], [Duration::ZERO; 2]);
        assert_eq!([rest(8, SLICE), rest(8, 3 * SLICE)], [3 * SLICE, SLICE]);
    }
}
