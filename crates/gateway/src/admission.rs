//! Starts calls as fast as the gateway's [`Credit`] allows, and has the rest wait.
//!
//! They wait here, where no transaction is behind them, and take turns: first by token, and within
//! a token by session. A call is refused only once it has waited too long, so a hiccup or a short
//! burst refuses nothing.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use meridian_model::api::{Call, Error};
use meridian_model::{Instant, Key, Position, limits};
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
/// One call of each token may wait in each class, for every so much of the gateway's memory for calls.
const BYTES_PER_PLACE: usize = 8 << 10;
/// Credit counts calls, and has no limit until it meets a queue, so a burst of writes of kilobytes each
/// would all get into the log ahead of everybody else. Those that are running may therefore hold only
/// one part in so many of that memory: a megabyte for each core, as for a class of heavy ones.
const PARTS_FOR_WRITES: usize = 64;
/// So much of each call is not counted, which leaves usual writes to credit alone.
const USUAL_BYTES: usize = 256;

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
    /// The bytes of the calls that it has started and that have not ended, and the most of those.
    running: usize,
    most_running: usize,
    /// For each token's holder that has a call waiting.
    waiting: BTreeMap<Option<Key>, Waiting>,
    last_served: Option<Key>,
    /// When a call last found nobody waiting.
    was_empty: Instant,
}

#[derive(Default)]
struct Waiting {
    calls: FairQueue<()>,
    /// When those that have been refused meanwhile will all have been served, if they come back.
    booked_until: Instant,
}

impl Line {
    fn opens_at(&self) -> Instant {
        if self.running < self.most_running { self.credit.opens_at() } else { Instant::NEVER }
    }

    fn patience(&self, now: Instant) -> Duration {
        let stood = (now - self.was_empty).div_duration_f64(STANDING).min(1.0);
        PATIENCE.0 - (PATIENCE.0 - PATIENCE.1).mul_f64(stood)
    }

    /// Each is told to come back after all of its token who wait, or were refused before it.
    fn refuse(&mut self, now: Instant, holder: &Option<Key>) -> Error {
        let share = self.credit.per_s().max(LEAST_PER_S) / self.waiting.len() as f64;
        let Some(Waiting { calls, booked_until }) = self.waiting.get_mut(holder) else {
            return overloaded();
        };
        let each = Duration::from_secs_f64(1.0 / share);
        let drained = now + RETRY_HINT.max(each * calls.len() as u32);
        *booked_until = (drained.max(*booked_until) + each).min(now + LONGEST_HINT);
        overloaded().retry_after(*booked_until - now)
    }

    fn pop(&mut self) -> Option<TaskId> {
        let later = self.waiting.range((Bound::Excluded(&self.last_served), Bound::Unbounded));
        let holder = later.chain(&self.waiting).next()?.0.clone();
        let (task, ()) = self.take(&holder, FairQueue::pop)??;
        self.last_served = holder;
        Some(task)
    }

    /// Takes from a holder's calls, and forgets the holder if none is left.
    fn take<T>(
        &mut self,
        holder: &Option<Key>,
        take: impl FnOnce(&mut FairQueue<()>) -> T,
    ) -> Option<T> {
        let calls = &mut self.waiting.get_mut(holder)?.calls;
        let taken = take(calls);
        if calls.is_empty() {
            self.waiting.remove(holder);
        }
        Some(taken)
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
        let line = |window| Line {
            credit: Credit::open(window),
            running: 0,
            most_running: usize::MAX,
            waiting: BTreeMap::new(),
            last_served: None,
            was_empty: now,
        };
        let lines = [credit::TRANSACTIONS, credit::READS, credit::WRITES].map(line);
        Self { lines, gateways, head: Position::ZERO }
    }

    /// For a gateway that has this much for its calls.
    pub(crate) fn keep_within(&mut self, bytes: usize) {
        self.lines[Class::Write as usize].most_running = bytes.div_ceil(PARTS_FOR_WRITES);
    }

    fn start(&mut self, now: Instant, class: Class, task: &mut Task) {
        let line = &mut self.lines[class as usize];
        line.credit.spend(now, 1);
        let bytes = task.bytes.saturating_sub(USUAL_BYTES);
        line.running += bytes;
        task.admitted = Some((class, bytes));
    }

    /// The call runs no longer.
    pub(crate) fn release(&mut self, task: &mut Task) {
        if let Some((class, bytes)) = task.admitted.take() {
            self.lines[class as usize].running -= bytes;
        }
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
        self.lines.iter().flat_map(|line| line.waiting.values()).map(|it| it.calls.len()).sum()
    }

    pub(crate) fn cancel(&mut self, class: Class, flow: &Flow, task: &Task) {
        self.lines[class as usize].take(&task.holder, |calls| calls.remove(flow, task.id));
    }

    pub(crate) fn refuse(&mut self, now: Instant, class: Class, task: &Task) -> Error {
        self.lines[class as usize].refuse(now, &task.holder)
    }

    pub(crate) fn wake_at(&self) -> Instant {
        let waiting = self.lines.iter().filter(|line| !line.waiting.is_empty());
        waiting.map(Line::opens_at).min().unwrap_or(Instant::NEVER)
    }

    fn next(&mut self, now: Instant) -> Option<TaskId> {
        self.lines.iter_mut().filter(|line| line.opens_at() <= now).find_map(Line::pop)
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
            line.was_empty = now;
            if line.opens_at() <= now {
                self.admission.start(now, class, task);
                return Ok(false);
            }
        }
        let client = task.call.stamp_mut().map(|stamp| Flow::Named(stamp.id.client.clone()));
        let flow = task.session.map(Flow::Session).or(client).unwrap_or(Flow::Alone(task.id));
        // Those that flood it cannot keep out one that has nothing waiting.
        let places = (self.most_task_bytes / BYTES_PER_PLACE).min(limits::QUEUED_CALLS);
        let calls = &mut line.waiting.entry(task.holder.clone()).or_default().calls;
        if calls.len() >= places && calls.has(&flow) {
            return Err(line.refuse(now, &task.holder));
        }
        calls.push(flow.clone(), task.id, ());
        self.abandon(task);
        task.stage = Stage::Admitting(class, flow);
        Ok(true)
    }

    /// Starts the calls that there is now credit for.
    pub(crate) fn start_admitted_calls(&mut self, now: Instant) {
        while let Some(id) = self.admission.next(now) {
            self.resume(now, id, |gateway, task| {
                if let Stage::Admitting(class, _) = task.stage {
                    gateway.admission.start(now, class, task);
                }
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
