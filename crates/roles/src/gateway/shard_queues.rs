//! Sheds the light reads and pre-reads that a working shard cannot take.
//!
//! While all of a shard's [slots](super::slots) are taken, the calls that need one wait here. Each
//! shard has a queue for reads and one for pre-reads, so a call waits only for what it needs. A shard
//! that is down or far behind is not overloaded, and its calls wait out their timeouts.

use std::collections::BTreeMap;

use meridian_model::Instant;
use meridian_model::api::{Call, Error};

use super::call_queue::{CallQueue, flow_of};
use super::fair_queue::FlowId;
use super::queries::{first_budget, slot_class};
use super::reading::ShardParts;
use super::slots::SlotClass;
use super::{Freshness, Gateway, Task, TaskStage};

/// Retry hints assume this rate, which is less than a working shard serves.
const HINTED_PER_S: f64 = 640.0;

#[derive(Default)]
pub(super) struct ShardQueues(BTreeMap<SlotClass, CallQueue>);

impl ShardQueues {
    pub(super) fn waiting(&self) -> u64 {
        self.0.values().map(|queue| queue.len() as u64).sum()
    }

    pub(super) fn cancel(&mut self, class: SlotClass, flow: &FlowId, task: &Task) {
        self.0.entry(class).or_default().remove(flow, task);
    }

    pub(super) fn refuse(&mut self, now: Instant, class: SlotClass, task: &Task) -> Error {
        self.0.entry(class).or_default().refuse(now, task, HINTED_PER_S)
    }
}

impl Gateway {
    /// Returns whether the task must wait before it asks for these `parts`. It then starts from the
    /// beginning. It passes the queues in order, and each only once.
    pub(super) fn await_shards(
        &mut self,
        now: Instant,
        task: &mut Task,
        parts: &ShardParts,
    ) -> Result<bool, Error> {
        // Heavy calls have queues of their own, and so hold these slots only a few at a time.
        if task.is_slow {
            return Ok(false);
        }
        let is_transaction = matches!(task.call, Call::Transact { .. });
        let classes = parts
            .iter()
            .filter_map(|(target, query)| slot_class(first_budget(query), *target, is_transaction));
        let is_busy = |class: &SlotClass| {
            self.shard_queues.0.get(class).is_some_and(|queue| !queue.is_empty())
                || self.queries.is_backed_up(now, *class)
        };
        let unpassed = classes.filter(|class| task.passed_shard < Some(*class));
        let Some(class) = unpassed.filter(is_busy).min() else { return Ok(false) };
        let (queue, flow) = (self.shard_queues.0.entry(class).or_default(), flow_of(task));
        if queue.is_full(&flow, task, self.max_task_bytes) || queue.sheds(now, &flow, task) {
            return Err(self.shard_queues.refuse(now, class, task));
        }
        let timeout = queue.push(now, flow.clone(), task);
        let until = task.queued.begin(now, task.deadline, Some(timeout));
        self.abandon(task);
        task.stage = TaskStage::AwaitingShard { class, flow, until };
        Ok(true)
    }

    /// Starts the calls that their shards now have room for.
    pub(super) fn start_shard_calls(&mut self, now: Instant) {
        let busy = self.shard_queues.0.iter().filter(|(_, queue)| !queue.is_empty());
        for class in Vec::from_iter(busy.map(|(class, _)| *class)) {
            while !self.queries.is_backed_up(now, class)
                && let Some(id) = self.shard_queues.0.get_mut(&class).and_then(|it| it.pop(now))
            {
                self.resume(now, id, |gateway, task| {
                    task.stage = TaskStage::Waiting(Freshness::Unknown);
                    task.passed_shard = Some(class);
                    task.queued.end(now);
                    gateway.start(now, task)
                });
            }
        }
    }
}
