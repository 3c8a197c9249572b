//! Has heavy writes and transactions wait for each other, before they fetch or send anything.
//!
//! The log's leaders take them only at a fixed rate. A gateway therefore runs just enough of each
//! size class to keep that rate up, and the rest wait here, where they cost nobody else anything, do
//! not grow stale, and can still be told `refused`. Within a class, the holders of different tokens
//! take turns; or, where there are no tokens, the clients that give their names.

use meridian_model::api::Call;
use meridian_model::{Attributes, Instant, cost};
use meridian_protocol::records::Proposal;

use crate::fair_queue::{FairQueue, Flow};
use crate::{Freshness, Gateway, Stage, Task, TaskId, overloaded};

/// A class starts another call while those that it runs cost less: the rate times a round trip.
const RUNNING_COST: usize = 1 << 20;

/// A call's claim on its size class.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    class: usize,
    cost: usize,
}

#[derive(Default)]
struct Queue {
    running: usize,
    /// With their costs.
    waiting: FairQueue<usize>,
}

#[derive(Default)]
pub(crate) struct HeavyCalls([Queue; cost::CHANGE_CLASSES]);

impl HeavyCalls {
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

    fn next(&mut self) -> Option<(TaskId, Claim)> {
        let classes = self.0.iter_mut().enumerate();
        classes.filter(|(_, queue)| queue.running < RUNNING_COST).find_map(|(class, queue)| {
            let (task, cost) = queue.waiting.pop()?;
            queue.running += cost;
            Some((task, Claim { class, cost }))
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
    pub(crate) fn queue_if_heavy(&mut self, task: &mut Task, cost: usize) -> bool {
        let Some(class) = cost::change_class(cost) else { return false };
        if task.claim.is_some_and(|claim| class <= claim.class) {
            return false;
        }
        self.heavy.release(&mut task.claim);
        task.is_slow = true;
        let queue = &mut self.heavy.0[class];
        if queue.waiting.is_empty() && queue.running < RUNNING_COST {
            queue.running += cost;
            task.claim = Some(Claim { class, cost });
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
        while let Some((id, claim)) = self.heavy.next() {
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
