//! The answers that wait to be sent on one session.
//!
//! Their number is bounded by the session's limit on unanswered requests. Their size is bounded
//! here, since a small read can have a large answer and its client may have stopped reading. What
//! piles up is charged to the gateway's allowance, since there may be thousands of such clients.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::task::Waker;

use meridian_model::api::Reply;
use meridian_model::query::EntityState;
use meridian_model::{Key, Value, Write};

use crate::allowance::{Allowance, Charge};
use crate::service::{Answer, overloaded};

/// With this much unsent, further answers to queries become refusals.
const UNSENT_BYTES: usize = 16 << 20;
/// This much comes with the connection.
const FREE_BYTES: usize = 8 << 10;

pub(crate) struct Outbox {
    state: Mutex<State>,
    allowance: Allowance,
}

#[derive(Default)]
struct State {
    /// Each with its tag, its weight, and what it was charged.
    answers: VecDeque<(u64, usize, Option<Charge>, Answer)>,
    weight: usize,
    pong: bool,
    sender: Option<Waker>,
}

impl Outbox {
    pub(crate) fn new(allowance: Allowance) -> Self {
        Self { state: Mutex::default(), allowance }
    }

    pub(crate) fn push(&self, tag: u64, answer: Answer) {
        let weight = answer.as_ref().map_or(0, |response| query_weight(&response.reply));
        self.change(|state| {
            let is_free = weight == 0 || state.weight + weight <= FREE_BYTES;
            let charge = (!is_free && state.weight < UNSENT_BYTES)
                .then(|| self.allowance.charge(weight))
                .flatten();
            if is_free || charge.is_some() {
                state.weight += weight;
                state.answers.push_back((tag, weight, charge, answer));
            } else {
                let refusal = overloaded("too many earlier answers have not been read");
                state.answers.push_back((tag, 0, None, Err(refusal)));
            }
        });
    }

    pub(crate) fn pong(&self) {
        self.change(|state| state.pong = true);
    }

    /// The next answer, with its tag and weight. If there is none, `sender` is woken at the next
    /// change.
    pub(crate) fn pop(&self, sender: &Waker) -> Option<(u64, usize, Answer)> {
        let mut state = self.state();
        let next = state.answers.pop_front().map(|(tag, weight, _, answer)| (tag, weight, answer));
        match (&next, &state.sender) {
            (Some((_, weight, _)), _) => state.weight -= weight,
            (None, Some(known)) if known.will_wake(sender) => {}
            (None, _) => state.sender = Some(sender.clone()),
        }
        next
    }

    pub(crate) fn take_pong(&self) -> bool {
        std::mem::take(&mut self.state().pong)
    }

    fn change(&self, change: impl FnOnce(&mut State)) {
        let mut state = self.state();
        change(&mut state);
        let sender = state.sender.take();
        drop(state);
        if let Some(sender) = sender {
            sender.wake();
        }
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it holds the outbox")
    }
}

/// Roughly the memory of an answer that may be dropped and asked for again; 0 for any other.
fn query_weight(reply: &Reply) -> usize {
    let entity = |(key, state): &(Key, EntityState)| {
        let cells = state.cells.iter().map(|cell| {
            size_of_val(cell) + cell.attribute.len() + cell.value.as_ref().map_or(0, Value::size)
        });
        size_of_val(state) + key.len() + cells.sum::<usize>()
    };
    match reply {
        Reply::Read { entities, .. } | Reply::Scan { entities, .. } => {
            entities.iter().map(entity).sum()
        }
        Reply::Search { entities, .. } => {
            entities.iter().map(|key| size_of_val(key) + key.len()).sum()
        }
        Reply::History { changes, .. } => changes.iter().map(|(_, write)| write.weight()).sum(),
        Reply::Events { entries, .. } => {
            entries.iter().flat_map(|entry| &entry.writes).map(Write::weight).sum()
        }
        Reply::Write { .. }
        | Reply::Transact(_)
        | Reply::Verify { .. }
        | Reply::Verifying { .. }
        | Reply::Import { .. } => 0,
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::api::Response;
    use meridian_model::{Bookmark, ClusterId, Position};

    use super::*;

    #[test]
    fn clients_that_do_not_read_share_one_allowance() {
        let allowance = Allowance::new(10 << 20);
        let entities = vec![Key::from("k".repeat(1 << 20))];
        let reply = Reply::Search { position: Position(1), entities, next_page: None };
        let answer = Ok(Response { reply, bookmark: Bookmark::at(ClusterId(1), Position(1)) });
        let outboxes: Vec<_> = (0..100).map(|_| Outbox::new(allowance.clone())).collect();
        outboxes.iter().for_each(|outbox| outbox.push(0, answer.clone()));
        let is_answered = |outbox: &&Outbox| outbox.pop(Waker::noop()).unwrap().2.is_ok();
        assert_eq!(outboxes.iter().filter(is_answered).count(), 9);
        assert!(allowance.charge(10 << 20).is_some());
    }
}
