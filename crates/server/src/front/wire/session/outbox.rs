//! The answers that wait to be sent on one session.
//!
//! Their number is bounded by the session's limit on unanswered requests. Their size is bounded
//! here, since a small read can have a large answer and its client may have stopped reading. They
//! are also charged to the gateway's memory budget, since there may be thousands of such clients.
//! Acks and errors must be sent, so when there is no room for them the session is not read from.

use std::collections::VecDeque;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Waker;

use meridian_model::api::{Code, Error, Reply};
use meridian_model::query::EntityState;
use meridian_model::{Key, Outcome, Write, codec};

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

pub(crate) struct SessionOutbox {
    state: Mutex<OutboxState>,
    /// It has answers that could not be charged for. Cleared once all have been taken.
    is_overdrawn: AtomicBool,
    memory: MemoryBudget,
}

pub(crate) struct QueuedResponse {
    pub tag: u64,
    pub weight: usize,
    /// For its weight; and for its overhead, with that of the answers just before it.
    pub charges: [Option<ResponseCharge>; 2],
    pub answer: CallResult,
}

#[derive(Default)]
struct OutboxState {
    /// The oldest is held inline, since a quiet connection's queue would have left the CPU cache.
    first: Option<QueuedResponse>,
    later: VecDeque<QueuedResponse>,
    is_closed: bool,
    weight: usize,
    /// The overhead of the latest answers, which has yet to be charged for.
    overhead: usize,
    pong: bool,
    sender: Option<Waker>,
}

impl SessionOutbox {
    /// Identifies its session among those that are open.
    pub(crate) fn id(&self) -> u64 {
        std::ptr::from_ref(self).addr() as u64
    }

    pub(crate) fn new(memory: MemoryBudget) -> Self {
        Self { state: Mutex::default(), is_overdrawn: false.into(), memory }
    }

    pub(crate) fn push(&self, tag: u64, answer: CallResult) {
        let weight = answer.as_ref().map_or(0, |response| weight(&response.reply));
        self.change(|state| {
            if state.is_closed {
                return;
            }
            let is_free = weight == 0 || state.weight + weight <= FREE_BYTES;
            let may_charge = !is_free && state.weight < UNSENT_BYTES;
            let charge = may_charge.then(|| self.memory.response_charge(weight)).flatten();
            let (weight, answer) = match answer {
                Ok(response) if !is_free && charge.is_none() => (0, Err(no_room(&response.reply))),
                answer => (weight, answer),
            };
            state.weight += weight;
            state.overhead +=
                OVERHEAD_BYTES + answer.as_ref().err().map_or(0, |it| it.message.len());
            let charges = [charge, self.charge_overhead(state)];
            let response = QueuedResponse { tag, weight, charges, answer };
            match state.first {
                None if state.later.is_empty() => state.first = Some(response),
                _ => state.later.push_back(response),
            }
        });
    }

    /// Charges for many small answers at once.
    fn charge_overhead(&self, state: &mut OutboxState) -> Option<ResponseCharge> {
        if state.overhead <= FREE_BYTES {
            return None;
        }
        let Some(mut charge) = self.memory.response_charge(std::mem::take(&mut state.overhead))
        else {
            self.is_overdrawn.store(true, Ordering::Relaxed);
            return Some(self.memory.uncharged_response());
        };
        // It does not make the answer that carries it a large one.
        charge.bytes = 0;
        Some(charge)
    }

    pub(crate) fn is_overdrawn(&self) -> bool {
        self.is_overdrawn.load(Ordering::Relaxed)
    }

    pub(crate) fn close(&self) {
        *lock(&self.state) = OutboxState { is_closed: true, ..OutboxState::default() };
    }

    pub(crate) fn is_closed(&self) -> bool {
        lock(&self.state).is_closed
    }

    pub(crate) fn pong(&self) {
        self.change(|state| state.pong = true);
    }

    /// If there is no answer, `sender` is woken at the next change.
    pub(crate) fn pop(&self, sender: &Waker) -> Option<QueuedResponse> {
        let mut state = lock(&self.state);
        let next = state.first.take().or_else(|| state.later.pop_front());
        if state.later.is_empty() {
            state.overhead = 0;
            self.is_overdrawn.store(false, Ordering::Relaxed);
        }
        match (&next, &state.sender) {
            (Some(response), _) => state.weight -= response.weight,
            (None, Some(known)) if known.will_wake(sender) => {}
            (None, _) => state.sender = Some(sender.clone()),
        }
        next
    }

    /// Likewise if there is no pong.
    pub(crate) fn take_pong(&self, sender: &Waker) -> bool {
        let mut state = lock(&self.state);
        if !state.pong {
            state.sender = Some(sender.clone());
        }
        std::mem::take(&mut state.pong)
    }

    fn change(&self, change: impl FnOnce(&mut OutboxState)) {
        let mut state = lock(&self.state);
        change(&mut state);
        let sender = state.sender.take();
        drop(state);
        if let Some(sender) = sender {
            sender.wake();
        }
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
        Reply::Read { entities, .. }
        | Reply::PendingRead { entities, .. }
        | Reply::Scan { entities, .. } => entities.iter().map(entity).sum(),
        Reply::Search { entities, values, .. } => {
            let keys = entities.iter().map(|key| size_of_val(key) + key.len());
            keys.chain(values.iter().flatten().map(entity)).sum()
        }
        Reply::History { changes, .. } => changes.iter().map(|it| it.write.weight()).sum(),
        Reply::Events { entries, .. } => {
            entries.iter().flat_map(|entry| &entry.writes).map(Write::weight).sum()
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
        let budget = MemoryBudget::new(10 << 20);
        let entities = vec![Key::from("k".repeat(1 << 20))];
        let reply = Reply::Search {
            position: Position(1),
            entities,
            next_page: None,
            values: None,
            count: None,
        };
        let answer = Ok(CallResponse {
            reply,
            bookmark: Bookmark::at(ClusterId(1), Position(1)),
            stamp: None,
        });
        let outboxes: Vec<_> = (0..100).map(|_| SessionOutbox::new(budget.clone())).collect();
        outboxes.iter().for_each(|outbox| outbox.push(0, answer.clone()));
        let is_answered =
            |outbox: &&SessionOutbox| outbox.pop(Waker::noop()).unwrap().answer.is_ok();
        assert!(budget.response_charge(10 << 10).is_some(), "they leave room for a small answer");
        assert_eq!(outboxes.iter().filter(is_answered).count(), 3);
        let all = Vec::from_iter(std::iter::from_fn(|| budget.charge(1 << 10)));
        assert_eq!(all.len(), 10 << 10);
    }
}
