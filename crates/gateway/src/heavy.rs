//! Has heavy writes and transactions wait for each other, before they fetch or send anything.
//!
//! The log's leaders take them only at a fixed rate. A gateway therefore runs just enough of each
//! size class to keep that rate up, and the rest wait here, where they cost nobody else anything, do
//! not grow stale, and can still be told `refused`. Within a class, the holders of different tokens
//! take turns; or, where there are no tokens, the clients that give their names.

use std::collections::BTreeMap;

use meridian_model::api::Call;
use meridian_model::{Attributes, Instant, Key, cost};
use meridian_protocol::records::Proposal;

use crate::admission::Class;
use crate::{Freshness, Gateway, Stage, Task, TaskId, overloaded};

/// A class starts another call while those that it runs cost less: the rate times a round trip.
const RUNNING_COST: usize = 1 << 20;

/// A call's claim on its size class.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Claim {
    class: usize,
    cost: usize,
}

/// Where a call waits. A round has one call of each caller, oldest first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct QueuePosition {
    class: usize,
    round: u64,
    task: TaskId,
}

#[derive(Default)]
struct Queue {
    running: usize,
    /// With their costs.
    waiting: BTreeMap<QueuePosition, usize>,
    /// That of the last call to start; and of each caller's last call.
    round: u64,
    last_rounds: BTreeMap<Key, u64>,
}

impl Queue {
    fn next_round(&mut self, caller: &Key) -> u64 {
        // Most of those callers have gone. To forget the others too only lets each in a little early.
        if self.last_rounds.len() > 2 * self.waiting.len() {
            self.last_rounds.clear();
        }
        let round = self.last_rounds.entry(caller.clone()).or_default();
        *round = self.round.max(*round) + 1;
        *round
    }
}

#[derive(Default)]
pub(crate) struct HeavyCalls([Queue; cost::CHANGE_CLASSES]);

impl HeavyCalls {
    pub(crate) fn queued(&self) -> usize {
        self.0.iter().map(|queue| queue.waiting.len()).sum()
    }

    /// The call waits no longer.
    pub(crate) fn cancel(&mut self, position: QueuePosition) {
        self.0[position.class].waiting.remove(&position);
    }

    /// The call runs no longer.
    pub(crate) fn release(&mut self, claim: &mut Option<Claim>) {
        if let Some(Claim { class, cost }) = claim.take() {
            self.0[class].running -= cost;
        }
    }

    fn next(&mut self) -> Option<(TaskId, Claim)> {
        self.0.iter_mut().filter(|queue| queue.running < RUNNING_COST).find_map(|queue| {
            let (QueuePosition { class, round, task }, cost) = queue.waiting.pop_first()?;
            (queue.round, queue.running) = (round, queue.running + cost);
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
        self.set_apart(task);
        let queue = &mut self.heavy.0[class];
        if queue.waiting.is_empty() && queue.running < RUNNING_COST {
            queue.running += cost;
            task.claim = Some(Claim { class, cost });
            return false;
        }
        let client = task.call.stamp_mut().map(|stamp| stamp.id.client.clone());
        let round = queue.next_round(&task.holder.clone().or(client).unwrap_or_default());
        let position = QueuePosition { class, round, task: task.id };
        queue.waiting.insert(position, cost);
        self.abandon(&task.stage);
        task.stage = Stage::Queued(position);
        true
    }

    /// A heavy call is slow by design. That is no sign of overload, and it takes no light one's place.
    pub(crate) fn set_apart(&mut self, task: &mut Task) {
        self.admission.step_aside(task.class);
        task.class = Class::Other;
        self.admission.step_back(task.class);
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
