//! The tasks that carry out one worker's operations, one after another.
//!
//! A task for each operation is built in memory that has gone cold, and linked to others that have
//! too. The runner that has just finished is still in the cache, so it gets the next.

use std::future::poll_fn;
use std::sync::{Arc, Mutex};
use std::task::{Poll, Waker};

use tokio::task::JoinSet;

use super::operation::RunningOperation;
use crate::bench::lock;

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
        let mut board = lock(&self.pool);
        while let Some(ended) = board.settling.try_join_next() {
            ended.expect("a resend does not panic");
        }
        let running = self.tasks.len() - board.idle.len();
        if running >= MOST_RUNNING || board.settling.len() >= MOST_SETTLING {
            operation.shed();
        }
        let Some(number) = board.idle.pop() else {
            self.tasks.spawn(run(board.slots.len(), Arc::clone(&self.pool)));
            return board.slots.push(RunnerSlot { next: Some(operation), runner: None });
        };
        board.slots[number].next = Some(operation);
        board.slots[number].wake();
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

async fn run(number: usize, board: Arc<Mutex<RunnerPool>>) {
    while let Some(mut operation) = poll_fn(|it| lock(&board).next(number, it.waker())).await {
        operation.perform().await;
        let mut board = lock(&board);
        board.settling.extend(operation.into_settling());
        board.idle.push(number);
    }
}

impl RunnerPool {
    fn next(&mut self, number: usize, runner: &Waker) -> Poll<Option<RunningOperation>> {
        let tray = &mut self.slots[number];
        if tray.next.is_none() && !self.is_closed {
            tray.runner = Some(runner.clone());
            return Poll::Pending;
        }
        Poll::Ready(tray.next.take())
    }
}

impl RunnerSlot {
    fn wake(&mut self) {
        self.runner.take().into_iter().for_each(Waker::wake);
    }
}
