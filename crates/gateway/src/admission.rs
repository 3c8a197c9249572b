//! Starts calls as fast as the gateway's [`Credit`] allows, and has the rest wait.
//!
//! They wait here, where no transaction is behind them, and their sessions take turns. A call is
//! refused only once it has waited too long, so a hiccup or a short burst refuses nothing.

use std::time::Duration;

use meridian_model::api::{Call, Error};
use meridian_model::{Instant, Position, limits};
use meridian_protocol::credit::{self, Credit};
use meridian_protocol::timing::HEARTBEAT;

use crate::fair_queue::{FairQueue, Flow};
use crate::{Freshness, Gateway, RETRY_HINT, Stage, Task, TaskId, overloaded};

/// How long a call may wait: at first, and once its queue has stood for a while. A queue that does
/// not drain serves nobody by being long.
const PATIENCE: (Duration, Duration) = (Duration::from_secs(2), Duration::from_millis(250));
const STANDING: Duration = Duration::from_secs(7);
/// Whatever the queue, a gateway may start this much of an equal share of what the log takes.
const GUARANTEED_SHARE: f64 = 0.1;
const LEAST_PER_S: f64 = 10.0;
const LONGEST_HINT: Duration = Duration::from_secs(10);
/// One call may wait in each class for every so much of the gateway's memory for calls.
const BYTES_PER_PLACE: usize = 8 << 10;

/// In order of priority.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Class {
    Transaction,
    Read,
    Write,
}

impl Class {
    /// `None` for watches and operators' calls, which need no credit.
    pub(crate) fn of(call: &Call) -> Option<Self> {
        match call {
            Call::Transact { .. } => Some(Self::Transaction),
            Call::Read { .. } | Call::Search { .. } | Call::History { .. } | Call::Scan { .. } => {
                Some(Self::Read)
            }
            Call::Write { .. } | Call::Writes { .. } => Some(Self::Write),
            Call::Events { .. } | Call::Verify { .. } | Call::Import { .. } => None,
        }
    }
}

struct Line {
    /// In calls.
    credit: Credit,
    waiting: FairQueue<()>,
    /// When a call last found nobody waiting.
    was_empty: Instant,
    /// When those that have been refused since then will all have been served, if they come back.
    booked_until: Instant,
}

impl Line {
    fn patience(&self, now: Instant) -> Duration {
        let stood = (now - self.was_empty).div_duration_f64(STANDING).min(1.0);
        PATIENCE.0 - (PATIENCE.0 - PATIENCE.1).mul_f64(stood)
    }

    /// Each is told to come back after all who wait, and all who were refused before it.
    fn refuse(&mut self, now: Instant) -> Error {
        let each = Duration::from_secs_f64(1.0 / self.credit.per_s().max(LEAST_PER_S));
        let drained = now + RETRY_HINT.max(each * self.waiting.len() as u32);
        self.booked_until = (self.booked_until.max(drained) + each).min(now + LONGEST_HINT);
        overloaded().retry_after(self.booked_until - now)
    }
}

pub(crate) struct Admission {
    /// By class.
    lines: [Line; 3],
    /// In the whole cluster.
    gateways: usize,
    /// The log's head at the last heartbeat.
    head: Position,
}

impl Admission {
    pub(crate) fn new(now: Instant, gateways: usize) -> Self {
        let line = |window| {
            let credit = Credit::open(window);
            Line { credit, waiting: FairQueue::default(), was_empty: now, booked_until: now }
        };
        let lines = [credit::TRANSACTIONS, credit::READS, credit::WRITES].map(line);
        Self { lines, gateways, head: Position::ZERO }
    }

    /// Call it every heartbeat.
    pub(crate) fn renew(&mut self, now: Instant, queue: Duration, head: Position) {
        let last = std::mem::replace(&mut self.head, head);
        let grown = if last == Position::ZERO { 0 } else { head - last };
        let equal_share = grown as f64 / HEARTBEAT.as_secs_f64() / self.gateways as f64;
        let least = LEAST_PER_S.max(GUARANTEED_SHARE * equal_share);
        for line in &mut self.lines {
            if !line.waiting.is_empty() {
                line.credit.level(queue, equal_share);
            }
            line.credit.renew(now, queue, least);
        }
    }

    pub(crate) fn waiting(&self) -> usize {
        self.lines.iter().map(|line| line.waiting.len()).sum()
    }

    pub(crate) fn cancel(&mut self, class: Class, flow: &Flow, task: TaskId) {
        self.lines[class as usize].waiting.remove(flow, task);
    }

    pub(crate) fn refuse(&mut self, now: Instant, class: Class) -> Error {
        self.lines[class as usize].refuse(now)
    }

    pub(crate) fn wake_at(&self) -> Instant {
        let waiting = self.lines.iter().filter(|line| !line.waiting.is_empty());
        waiting.map(|line| line.credit.opens_at()).min().unwrap_or(Instant::NEVER)
    }

    fn next(&mut self, now: Instant) -> Option<TaskId> {
        self.lines.iter_mut().filter(|line| line.credit.opens_at() <= now).find_map(|line| {
            let (task, ()) = line.waiting.pop()?;
            line.credit.spend(now, 1);
            Some(task)
        })
    }
}

impl Gateway {
    /// Returns whether the task must now wait for credit.
    pub(crate) fn queue_for_credit(
        &mut self,
        now: Instant,
        task: &mut Task,
    ) -> Result<bool, Error> {
        let Some(class) = task.unpaid.take() else { return Ok(false) };
        let line = &mut self.admission.lines[class as usize];
        if line.waiting.is_empty() {
            (line.was_empty, line.booked_until) = (now, now);
            if line.credit.opens_at() <= now {
                line.credit.spend(now, 1);
                return Ok(false);
            }
        }
        let client = task.call.stamp_mut().map(|stamp| Flow::Named(stamp.id.client.clone()));
        let flow = task.session.map(Flow::Session).or(client).unwrap_or(Flow::Alone(task.id));
        // Those that flood it cannot keep out one that has nothing waiting.
        let places = (self.most_task_bytes / BYTES_PER_PLACE).min(limits::QUEUED_CALLS);
        if line.waiting.len() >= places && line.waiting.has(&flow) {
            return Err(line.refuse(now));
        }
        line.waiting.push(flow.clone(), task.id, ());
        self.abandon(task);
        task.stage = Stage::Admitting(class, flow);
        Ok(true)
    }

    /// Starts the calls that there is now credit for.
    pub(crate) fn start_admitted_calls(&mut self, now: Instant) {
        while let Some(id) = self.admission.next(now) {
            self.resume(now, id, |gateway, task| {
                task.stage = Stage::Waiting(Freshness::Unknown);
                gateway.start(now, task)
            });
        }
    }

    /// Refuses the calls that have waited too long. None waits so long that it would be started just
    /// in time to end as `unknown`.
    pub(crate) fn sweep_admission(&mut self, now: Instant) {
        let lines = &self.admission.lines;
        if lines.iter().all(|line| line.waiting.is_empty()) {
            return;
        }
        let patience = lines.each_ref().map(|line| line.patience(now));
        let is_overdue = |task: &&Task| {
            let Stage::Admitting(class, _) = task.stage else { return false };
            now - task.proceeded >= patience[class as usize].min(task.deadline - now)
        };
        let old = self.tasks.values().take_while(|task| now - task.started >= PATIENCE.1);
        for id in Vec::from_iter(old.filter(is_overdue).map(|task| task.id)) {
            self.resume(now, id, |gateway, task| gateway.time_out(now, task));
        }
    }
}
