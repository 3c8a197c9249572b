//! Has heavy writes and transactions wait for each other, before they fetch or send anything.
//!
//! The log's leaders take them only at a fixed rate. A gateway therefore runs just enough of each
//! size class to keep that rate up, and the rest wait here, where they cost nobody else anything, do
//! not grow stale, and can still be told `refused`. Within a class, the holders of different tokens
//! take turns; or, where there are no tokens, the clients that give their names. Each class has
//! [`Credit`] of its own, which gives way to that of light calls.

use std::time::Duration;

use meridian_model::api::Call;
use meridian_model::{Attributes, Instant, cost};
use meridian_protocol::credit::{self, Credit};
use meridian_protocol::records::Proposal;

use crate::fair_queue::{FairQueue, Flow};
use crate::{Freshness, Gateway, Stage, Task, TaskId, overloaded};

/// A class starts another call while those that it runs cost less: the rate times a round trip.
const RUNNING_COST: usize = 1 << 20;
/// For each class, however long the queues.
const LEAST_COST_PER_S: f64 = 500e3;

/// A call's claim on its size class.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    class: usize,
    cost: usize,
}

struct Queue {
    running: usize,
    /// In cost.
    credit: Credit,
    /// With their costs.
    waiting: FairQueue<usize>,
}

impl Queue {
    fn opens_at(&self) -> Instant {
        if self.running < RUNNING_COST { self.credit.opens_at() } else { Instant::NEVER }
    }

    fn start(&mut self, now: Instant, class: usize, cost: usize) -> Claim {
        self.running += cost;
        self.credit.spend(now, cost);
        Claim { class, cost }
    }
}

pub(crate) struct HeavyCalls([Queue; cost::CHANGE_CLASSES]);

impl HeavyCalls {
    pub(crate) fn new() -> Self {
        Self(std::array::from_fn(|_| Queue {
            running: 0,
            credit: Credit::open(credit::HEAVY_CHANGES),
            waiting: FairQueue::default(),
        }))
    }

    /// Call it every heartbeat.
    pub(crate) fn renew(&mut self, now: Instant, queue: Duration) {
        self.0.iter_mut().for_each(|class| class.credit.renew(now, queue, LEAST_COST_PER_S));
    }

    pub(crate) fn wake_at(&self) -> Instant {
        let waiting = self.0.iter().filter(|queue| !queue.waiting.is_empty());
        waiting.map(Queue::opens_at).min().unwrap_or(Instant::NEVER)
    }

    pub(crate) fn queued(&self) -> usize {
        self.0.iter().map(|queue| queue.waiting.len()).sum()
    }

    /// The call waits no longer.
    pub(crate) fn cancel(&mut self, class: usize, flow: &Flow, task: TaskId) {
        self.0[class].waiting.remove(flow, task);
    }

    /// The call runs no longer.
    pub(crate) fn release(&mut self, claim: &mut Option<Claim>) {
        if let Some(Claim { class, cost }) = claim.take() {
            self.0[class].running -= cost;
        }
    }

    fn next(&mut self, now: Instant) -> Option<(TaskId, Claim)> {
        let classes = self.0.iter_mut().enumerate();
        classes.filter(|(_, queue)| queue.opens_at() <= now).find_map(|(class, queue)| {
            let (task, cost) = queue.waiting.pop()?;
            Some((task, queue.start(now, class, cost)))
        })
    }
}

/// As far as that can be told before anything is fetched.
pub(crate) fn cost_of(call: &Call, attributes: &Attributes) -> usize {
    match call {
        Call::Write { entity, changes, .. } => cost::write(attributes, entity, changes),
        Call::Transact { transaction, .. } => {
            Proposal::budget_for(attributes, transaction, None) as usize
        }
        other => other.cost(),
    }
}

impl Gateway {
    /// Returns whether a task that has turned out to cost this much must now wait. It will start
    /// again from the beginning, so whatever it has fetched is to be dropped.
    pub(crate) fn queue_if_heavy(&mut self, now: Instant, task: &mut Task, cost: usize) -> bool {
        let Some(class) = cost::change_class(cost) else { return false };
        if task.claim.is_some_and(|claim| class <= claim.class) {
            return false;
        }
        self.heavy.release(&mut task.claim);
        (task.is_slow, task.unpaid) = (true, None);
        let queue = &mut self.heavy.0[class];
        if queue.waiting.is_empty() && queue.opens_at() <= now {
            task.claim = Some(queue.start(now, class, cost));
            return false;
        }
        let client = task.call.stamp_mut().map(|stamp| stamp.id.client.clone());
        let flow = Flow::Named(task.holder.clone().or(client).unwrap_or_default());
        queue.waiting.push(flow.clone(), task.id, cost);
        self.abandon(task);
        task.stage = Stage::Queued(class, flow);
        true
    }

    /// Starts the calls that there is now room for.
    pub(crate) fn start_heavy_calls(&mut self, now: Instant) {
        while let Some((id, claim)) = self.heavy.next(now) {
            self.resume(now, id, |gateway, task| {
                task.claim = Some(claim);
                // Or a long queue would start each call just in time for it to end as `unknown`.
                if now - task.started > task.deadline - now {
                    return Err(overloaded());
                }
                task.stage = Stage::Waiting(Freshness::Unknown);
                gateway.start(now, task)
            });
        }
    }
}
