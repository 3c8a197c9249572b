//! Fair queueing: tasks are served round robin among their callers.

use std::collections::{BTreeMap, VecDeque};

use meridian_model::Key;

use super::TaskId;

/// Whose share a call comes out of.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum FlowId {
    Session(u64),
    Client(Key),
    Alone(TaskId),
}

#[derive(Default)]
pub(super) struct FairQueue {
    /// The keys of `flows`, in serving order. One that has emptied stays until it is next served.
    order: VecDeque<FlowId>,
    flows: BTreeMap<FlowId, VecDeque<TaskId>>,
    len: usize,
}

impl FairQueue {
    pub(super) fn len(&self) -> usize {
        self.len
    }

    pub(super) fn is_empty(&self) -> bool {
        self.len == 0
    }

    pub(super) fn has(&self, flow: &FlowId) -> bool {
        self.flows.get(flow).is_some_and(|tasks| !tasks.is_empty())
    }

    pub(super) fn push(&mut self, flow: FlowId, task: TaskId) {
        let tasks = self.flows.entry(flow).or_insert_with_key(|flow| {
            self.order.push_back(flow.clone());
            VecDeque::new()
        });
        tasks.push_back(task);
        self.len += 1;
    }

    /// Moves the task that has just been pushed to the front of its flow, and a new flow to the front.
    pub(super) fn promote_last(&mut self, flow: &FlowId) {
        let tasks = self.flows.get_mut(flow).expect("a task was pushed");
        tasks.rotate_right(1);
        if tasks.len() == 1 && self.order.back() == Some(flow) {
            self.order.rotate_right(1);
        }
    }

    pub(super) fn pop(&mut self) -> Option<TaskId> {
        loop {
            let flow = self.order.pop_front()?;
            let tasks = self.flows.get_mut(&flow).expect("every listed flow has a queue");
            let next = tasks.pop_front();
            if tasks.is_empty() {
                self.flows.remove(&flow);
            } else {
                self.order.push_back(flow);
            }
            if next.is_some() {
                self.len -= 1;
                return next;
            }
        }
    }

    /// If it is still waiting.
    pub(super) fn remove(&mut self, flow: &FlowId, task: TaskId) {
        if let Some(tasks) = self.flows.get_mut(flow)
            && let Some(at) = tasks.iter().position(|waiting| *waiting == task)
        {
            tasks.remove(at);
            self.len -= 1;
        }
        // Or the flows of calls that time out faster than others are served would pile up.
        if self.flows.len() > 2 * self.len {
            self.flows.retain(|_, tasks| !tasks.is_empty());
            self.order.retain(|flow| self.flows.contains_key(flow));
        }
    }
}
