//! One thread of the load, with its own clients, connections, tally and buffer of the record.
//!
//! It keeps its own time. An async timer is good only to a millisecond or two, and waking for each
//! start and each answer costs more than they do. So it works in short rounds: it starts what is
//! due, takes the answers that have come, and sleeps out the rest of the round.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::runtime::{Builder, Runtime};
use tokio::task::yield_now;

use super::assignment::ClientAssignment;
use super::operation::{RunningOperation, WorkerContext, WorkloadClient};
use super::runners::Runners;
use crate::bench::caller::CallerFactory;
use crate::bench::schedule::Schedule;

/// With the kernel's slack of 50 µs, the most that a worker with time to spare is late in starting
/// an operation, or in seeing an answer. Both count in the measured latency.
const ROUND: Duration = Duration::from_micros(150);
/// For a worker that has only depots, whose calls are many and wait for it only twice.
const DEPOTS_ROUND: Duration = Duration::from_millis(2);
/// A start that is further off than this is waited for on the async timer, and answers wake it.
const TIMER_ERROR: Duration = Duration::from_millis(2);
/// Operations started in one round, so that a worker that is behind still takes answers.
const STARTS: usize = 256;
/// Connections that one worker opens at a time.
const CONNECTING: usize = 32;

/// One yield lets every task that is ready run.
pub(super) fn runtime() -> io::Result<Runtime> {
    Builder::new_current_thread().event_interval(16 * STARTS as u32).enable_all().build()
}

pub(super) struct Worker {
    context: Arc<WorkerContext>,
    round: Duration,
    /// By number; `None` for the clients of other workers.
    clients: Vec<Option<Arc<WorkloadClient>>>,
}

impl Worker {
    pub(super) async fn connect(
        number: usize,
        assignment: Arc<ClientAssignment>,
        context: WorkerContext,
        factory: CallerFactory,
    ) -> Result<Self> {
        let mut clients = vec![None; assignment.count];
        let connecting = stream::iter(assignment.clients(number))
            .map(|(label, number, region)| factory.connect(label, number, region))
            .buffer_unordered(CONNECTING);
        for caller in connecting.try_collect::<Vec<_>>().await? {
            let number = caller.number() as usize;
            clients[number] = Some(Arc::new(WorkloadClient::new(caller)));
        }
        let round = if assignment.has_dispatchers(number) { ROUND } else { DEPOTS_ROUND };
        Ok(Self { context: Arc::new(context), round, clients })
    }

    /// Returns once every operation has ended and been settled.
    pub(super) async fn offer(self, began: Instant) {
        let client = |number: u32| self.clients[number as usize].as_ref();
        let mut arrivals = Schedule::of(&self.context.plan, |it| client(it).is_some()).peekable();
        let mut runners = Runners::default();
        while let Some(next) = arrivals.peek() {
            if began + next.due > Instant::now() + TIMER_ERROR {
                tokio::time::sleep_until((began + next.due - TIMER_ERROR).into()).await;
            }
            let round = Instant::now();
            let due = std::iter::from_fn(|| arrivals.next_if(|it| began + it.due <= round));
            let mut starts = 0;
            for arrival in due.take(STARTS) {
                let client = client(arrival.client).expect("only its own are scheduled");
                runners.start(RunningOperation::new(&self.context, client, arrival));
                starts += 1;
            }
            // The first yield sends those and polls the sockets; the second takes the answers.
            yield_now().await;
            yield_now().await;
            if starts < STARTS {
                std::thread::sleep(self.round.saturating_sub(round.elapsed()));
            }
        }
        runners.finish().await;
        self.context.flush_tally();
    }
}
