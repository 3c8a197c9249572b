//! The answers that wait to be sent on one session.
//!
//! Their number is bounded by the session's limit on unanswered requests. Their size is bounded
//! here, since a small read can have a large answer and its client may have stopped reading. They
//! are also charged to the gateway's memory budget, since there may be thousands of such clients.
//! Acks and errors must be sent, so when there is no room for them the session is not read from.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex};
use std::task::Waker;

use meridian_model::api::{Code, Error, Reply};
use meridian_model::query::EntityState;
use meridian_model::{Key, Outcome, Write, codec, cost};

use crate::front::bridge::memory::{MemoryBudget, ResponseCharge};
use crate::front::wire::errors::{CallResult, overloaded};
use crate::lock;

/// With this much unsent, further answers to queries become refusals.
const UNSENT_BYTES: usize = 16 << 20;
/// This much is not charged for: it is part of the connection's fixed cost.
const FREE_BYTES: usize = 8 << 10;
/// A verdict is always sent, unless it quotes more than this many bytes.
const OUTCOME_BYTES: usize = 1 << 10;
/// About what an answer takes in the queue, besides its [`weight`] or its message.
const OVERHEAD_BYTES: usize = 256;

pub(crate) struct AnswerQueue {
    /// The oldest is held inline, since a quiet connection's queue would have left the CPU cache.
    first: Option<QueuedResponse>,
    later: VecDeque<QueuedResponse>,
    weight: usize,
    /// The overhead of the latest answers, which has yet to be charged for.
    overhead: usize,
    /// It has answers that could not be charged for. Cleared once all have been taken.
    is_overdrawn: bool,
    pub has_pong: bool,
    memory: Arc<MemoryBudget>,
}

pub(crate) struct QueuedResponse {
    pub tag: u64,
    pub weight: usize,
    /// For its weight; and for its overhead, with that of the answers just before it.
    pub charges: [Option<ResponseCharge>; 2],
    pub answer: CallResult,
}

impl AnswerQueue {
    pub(crate) fn new(memory: Arc<MemoryBudget>) -> Self {
        let (first, later, weight, overhead, is_overdrawn, has_pong) = Default::default();
        Self { first, later, weight, overhead, is_overdrawn, has_pong, memory }
    }

    pub(crate) fn push(&mut self, tag: u64, answer: CallResult) {
        let weight = answer.as_ref().map_or(0, |response| weight(&response.reply));
        let is_free = weight == 0 || self.weight + weight <= FREE_BYTES;
        let may_charge = !is_free && self.weight < UNSENT_BYTES;
        let charge = may_charge.then(|| self.memory.response_charge(weight)).flatten();
        let (weight, answer) = match answer {
            Ok(response) if !is_free && charge.is_none() => (0, Err(no_room(&response.reply))),
            answer => (weight, answer),
        };
        self.weight += weight;
        self.overhead += OVERHEAD_BYTES + answer.as_ref().err().map_or(0, |it| it.message.len());
        let charges = [charge, self.charge_overhead()];
        let response = QueuedResponse { tag, weight, charges, answer };
        if self.is_empty() {
            self.first = Some(response);
        } else {
            self.later.push_back(response);
        }
    }

    /// Charges for many small answers at once.
    fn charge_overhead(&mut self) -> Option<ResponseCharge> {
        if self.overhead <= FREE_BYTES {
            return None;
        }
        let Some(mut charge) = self.memory.response_charge(std::mem::take(&mut self.overhead))
        else {
            self.is_overdrawn = true;
            return Some(self.memory.uncharged_response());
        };
        // It does not make the answer that carries it a large one.
        charge.bytes = 0;
        Some(charge)
    }

    /// Whether it has no answer. It may still have a pong.
    pub(crate) fn is_empty(&self) -> bool {
        self.first.is_none() && self.later.is_empty()
    }

    pub(crate) fn is_overdrawn(&self) -> bool {
        self.is_overdrawn
    }

    pub(crate) fn pop(&mut self) -> Option<QueuedResponse> {
        let next = self.first.take().or_else(|| self.later.pop_front())?;
        self.weight -= next.weight;
        if self.later.is_empty() {
            (self.overhead, self.is_overdrawn) = (0, false);
        }
        Some(next)
    }
}

/// The answers of a gRPC session, which the gateway adds from another task. It is `None` once the
/// session has closed.
pub(crate) struct SessionOutbox(Mutex<Option<(AnswerQueue, Option<Waker>)>>);

impl SessionOutbox {
    pub(crate) fn new(answers: AnswerQueue) -> Arc<Self> {
        Arc::new(Self(Mutex::new(Some((answers, None)))))
    }

    /// Wakes the session's task afterwards.
    pub(crate) fn add(&self, add: impl FnOnce(&mut AnswerQueue)) {
        let sender = lock(&self.0).as_mut().and_then(|(answers, sender)| {
            add(answers);
            sender.take()
        });
        sender.into_iter().for_each(Waker::wake);
    }

    /// `sender` is woken when something is next added.
    pub(crate) fn take<T>(&self, sender: &Waker, take: impl FnOnce(&mut AnswerQueue) -> T) -> T {
        let mut state = lock(&self.0);
        let (answers, waker) = state.as_mut().expect("only a session that has ended is closed");
        *waker = Some(sender.clone());
        take(answers)
    }

    pub(crate) fn is_overdrawn(&self) -> bool {
        lock(&self.0).as_ref().is_some_and(|(answers, _)| answers.is_overdrawn())
    }

    pub(crate) fn close(&self) {
        *lock(&self.0) = None;
    }

    pub(crate) fn is_closed(&self) -> bool {
        lock(&self.0).is_none()
    }
}

/// The error that replaces a `reply` for which there is no memory. A refusal promises that the call
/// had no effect, so a call that may have had one is `Unknown`.
pub(crate) fn no_room(reply: &Reply) -> Error {
    let why = "too many earlier answers have not been read";
    match reply {
        Reply::Transact(_) | Reply::Writes(_) => Error::new(Code::Unknown, why),
        _ => overloaded(why),
    }
}

/// Roughly the memory of an answer that may be dropped and asked for again; 0 for any other.
pub(crate) fn weight(reply: &Reply) -> usize {
    let entity =
        |(key, state): &(Key, EntityState)| size_of_val(state) + key.len() + state.weight();
    match reply {
        Reply::Read { entities, .. } | Reply::Scan { entities, .. } => {
            entities.iter().map(entity).sum()
        }
        Reply::PendingRead { entities, pending, .. } => {
            entities.iter().map(entity).chain(pending.iter().map(cost::pending_value)).sum()
        }
        Reply::Search { entities, values, .. } => {
            let keys = entities.iter().map(|key| size_of_val(key) + key.len());
            keys.chain(values.iter().flatten().map(entity)).sum()
        }
        Reply::History { changes, .. } => changes.iter().map(|it| it.write.weight()).sum(),
        Reply::Events { entries, .. } => {
            let values = entries.iter().flat_map(|entry| &entry.values).map(EntityState::weight);
            entries.iter().flat_map(|entry| &entry.writes).map(Write::weight).chain(values).sum()
        }
        Reply::Transact(outcome @ (Outcome::Rejected { .. } | Outcome::Declined { .. })) => {
            codec::encoded_len(outcome).saturating_sub(OUTCOME_BYTES)
        }
        Reply::Writes(results) => {
            let messages = results.iter().filter_map(|it| Some(it.as_ref().err()?.message.len()));
            (size_of_val(&results[..]) + messages.sum::<usize>()).saturating_sub(OUTCOME_BYTES)
        }
        Reply::Write { .. }
        | Reply::Transact(_)
        | Reply::Verify { .. }
        | Reply::Verifying { .. }
        | Reply::Stamp
        | Reply::Import { .. } => 0,
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::api::CallResponse;
    use meridian_model::{Bookmark, ClusterId, Position};

    use super::*;

    #[test]
    fn clients_that_do_not_read_share_one_budget() {
        let budget = Arc::new(MemoryBudget::new(10 << 20));
        let entities = vec![Key::from("k".repeat(1 << 20))];
        let reply = Reply::Search {
            position: Position(1),
            entities,
            next_page: None,
            values: None,
            count: None,
        };
        let answer = Ok(CallResponse {
            redacted: false,
            reply,
            bookmark: Bookmark::at(ClusterId(1), Position(1)),
            stamp: None,
        });
        let mut queues: Vec<_> = (0..100).map(|_| AnswerQueue::new(budget.clone())).collect();
        queues.iter_mut().for_each(|queue| queue.push(0, answer.clone()));
        assert!(budget.response_charge(10 << 10).is_some(), "they leave room for a small answer");
        assert_eq!(queues.iter_mut().filter_map(|queue| queue.pop()?.answer.ok()).count(), 3);
        let all = Vec::from_iter(std::iter::from_fn(|| budget.charge(1 << 10)));
        assert_eq!(all.len(), 10 << 10);
    }
}
