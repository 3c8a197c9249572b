//! The tasks that carry out one worker's operations, one after another.
//!
//! A pool of reused tasks, taken last in, first out. A new task for each operation would be built
//! in cold memory, whereas the runner that has just finished is still in the cache.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

use tokio::task::JoinSet;

use super::operation::RunningOperation;
use crate::lock;

/// Operations in progress. At a worker's full rate, that is a deadline's worth.
const MOST_RUNNING: usize = 100_000;
/// Unknown outcomes, at a kilobyte or two each.
const MOST_SETTLING: usize = 1_000_000;

#[derive(Default)]
pub(super) struct Runners {
    tasks: JoinSet<()>,
    pool: Arc<Mutex<RunnerPool>>,
}

#[derive(Default)]
struct RunnerPool {
    /// The last is the one that finished last.
    idle: Vec<usize>,
    slots: Vec<RunnerSlot>,
    /// An unknown outcome may wait out a whole fault, and must not keep new operations out.
    settling: JoinSet<()>,
    is_closed: bool,
}

/// Where one runner is given its next operation.
struct RunnerSlot {
    next: Option<RunningOperation>,
    runner: Option<Waker>,
}

impl Runners {
    pub(super) fn start(&mut self, mut operation: RunningOperation) {
        let mut pool = lock(&self.pool);
        while let Some(ended) = pool.settling.try_join_next() {
            ended.expect("a resend does not panic");
        }
        let running = self.tasks.len() - pool.idle.len();
        if running >= MOST_RUNNING || pool.settling.len() >= MOST_SETTLING {
            operation.shed();
        }
        let Some(number) = pool.idle.pop() else {
            self.tasks.spawn(run(pool.slots.len(), Arc::clone(&self.pool)));
            return pool.slots.push(RunnerSlot { next: Some(operation), runner: None });
        };
        pool.slots[number].next = Some(operation);
        pool.slots[number].wake();
    }

    /// Waits until every operation has ended and been settled.
    pub(super) async fn finish(self) {
        lock(&self.pool).is_closed = true;
        lock(&self.pool).slots.iter_mut().for_each(RunnerSlot::wake);
        self.tasks.join_all().await;
        let settling = std::mem::take(&mut lock(&self.pool).settling);
        settling.join_all().await;
    }
}

async fn run(number: usize, pool: Arc<Mutex<RunnerPool>>) {
    while let Some(mut operation) = poll_fn(|it| lock(&pool).next(number, it.waker())).await {
        operation.perform().await;
        let mut pool = lock(&pool);
        pool.settling.extend(operation.into_settling());
        pool.idle.push(number);
    }
}

impl RunnerPool {
    fn next(&mut self, number: usize, runner: &Waker) -> Poll<Option<RunningOperation>> {
        let slot = &mut self.slots[number];
        if slot.next.is_none() && !self.is_closed {
            slot.runner = Some(runner.clone());
            return Poll::Pending;
        }
        Poll::Ready(slot.next.take())
    }
}

impl RunnerSlot {
    fn wake(&mut self) {
        self.runner.take().into_iter().for_each(Waker::wake);
    }
}
