//! The tasks that carry out one worker's operations, one after another.
//!
//! A task for each operation is built in memory that has gone cold, and linked to others that have
//! too. The runner that has just finished is still in the cache, so it gets the next.

use std::sync::{Arc, Mutex};

use tokio::sync::oneshot;
use tokio::task::JoinSet;

use super::operation::Running;
use crate::lock;

/// Operations in progress. At a worker's full rate, that is a deadline's worth.
const MOST_RUNNING: usize = 100_000;
/// Unknown outcomes, at a kilobyte or two each.
const MOST_SETTLING: usize = 1_000_000;

#[derive(Default)]
pub(super) struct Runners {
    tasks: JoinSet<()>,
    board: Arc<Mutex<Board>>,
}

#[derive(Default)]
struct Board {
    /// The last is the one that finished last.
    idle: Vec<oneshot::Sender<Running>>,
    /// An unknown outcome may wait out a whole fault, and must not keep new operations out.
    settling: JoinSet<()>,
    is_closed: bool,
}

impl Runners {
    pub(super) fn start(&mut self, mut operation: Running) {
        let mut board = lock(&self.board);
        while let Some(ended) = board.settling.try_join_next() {
            ended.expect("a resend does not panic");
        }
        let running = self.tasks.len() - board.idle.len();
        if running >= MOST_RUNNING || board.settling.len() >= MOST_SETTLING {
            operation.shed();
        }
        match board.idle.pop() {
            Some(runner) => assert!(runner.send(operation).is_ok(), "an idle runner is listening"),
            None => drop(self.tasks.spawn(run(operation, Arc::clone(&self.board)))),
        }
    }

    /// Waits until every operation has ended and been settled.
    pub(super) async fn finish(self) {
        lock(&self.board).is_closed = true;
        lock(&self.board).idle.clear();
        self.tasks.join_all().await;
        let settling = std::mem::take(&mut lock(&self.board).settling);
        settling.join_all().await;
    }
}

async fn run(mut operation: Running, board: Arc<Mutex<Board>>) {
    loop {
        operation.perform().await;
        let (sender, next) = oneshot::channel();
        {
            let mut board = lock(&board);
            board.settling.extend(operation.into_settling());
            if board.is_closed {
                return;
            }
            board.idle.push(sender);
        }
        let Ok(next) = next.await else { return };
        operation = next;
    }
}
