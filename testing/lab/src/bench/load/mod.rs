//! Offers the schedule to the cluster.
//!
//! Each worker is one thread with its own clients, so an operation never moves between threads.

mod assignment;
mod operation;
mod reassign;
mod resend_window;
mod runners;
mod stats;
mod worker;

use std::sync::Arc;
use std::thread;
use std::time::Instant;

use anyhow::{Context, Result};
pub(crate) use assignment::ClientAssignment;
use operation::WorkerContext;
pub(crate) use stats::SharedStats;
use tokio::sync::{oneshot, watch};
use worker::Worker;

use super::caller::CallerFactory;
use super::workload::RunPlan;

/// The cause of failure for an operation that was never sent, because too many were in progress.
pub(crate) const SHED: &str = "shed by the generator";

/// Workers whose clients are all connected. They stop when this is dropped.
pub(crate) struct LoadGenerator {
    start: watch::Sender<Option<Instant>>,
    finished: Vec<oneshot::Receiver<()>>,
}

impl LoadGenerator {
    pub(crate) async fn connect(
        plan: &Arc<RunPlan>,
        assignment: ClientAssignment,
        stats: &Arc<SharedStats>,
        new_factory: impl Fn() -> CallerFactory,
    ) -> Result<Self> {
        let (assignment, start) = (Arc::new(assignment), watch::Sender::new(None));
        let (mut finished, mut readiness) = (Vec::new(), Vec::new());
        for number in 0..assignment.workers {
            let ((ready, is_ready), (mut done, is_done)) = (oneshot::channel(), oneshot::channel());
            let (assignment, context, factory) =
                (Arc::clone(&assignment), WorkerContext::new(plan, stats), new_factory());
            let (runtime, start) = (worker::runtime()?, start.subscribe());
            let work = move || {
                let connecting = Worker::connect(number, assignment, context, factory);
                runtime.block_on(async {
                    tokio::select! {
                        () = work(connecting, ready, start) => {}
                        () = done.closed() => {}
                    }
                });
                drop(runtime);
                let _ = done.send(());
            };
            thread::Builder::new().name(format!("load-{number}")).spawn(work)?;
            finished.push(is_done);
            readiness.push(is_ready);
        }
        for ready in readiness {
            ready.await.context("a load thread panicked")??;
        }
        Ok(Self { start, finished })
    }

    /// The schedule counts from `began`.
    pub(crate) fn start(&self, began: Instant) {
        self.start.send_replace(Some(began));
    }

    /// Waits until every operation has ended and been settled, and every record is handed over.
    pub(crate) async fn finish(self) -> Result<()> {
        for worker in self.finished {
            worker.await.context("a load thread panicked")?;
        }
        Ok(())
    }
}

async fn work(
    connecting: impl Future<Output = Result<Worker>>,
    ready: oneshot::Sender<Result<()>>,
    mut start: watch::Receiver<Option<Instant>>,
) {
    let worker = match connecting.await {
        Ok(worker) => worker,
        Err(error) => return drop(ready.send(Err(error))),
    };
    let _ = ready.send(Ok(()));
    if let Ok(Some(began)) = start.wait_for(Option::is_some).await.map(|began| *began) {
        worker.offer(began).await;
    }
}
