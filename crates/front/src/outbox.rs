//! The answers that wait to be sent on one session.
//!
//! Their number is bounded by the session's limit on unanswered requests. Their size is bounded
//! here, since a small read can have a large answer and its client may have stopped reading.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::task::Waker;

use meridian_model::api::Reply;
use meridian_model::query::EntityState;
use meridian_model::{Key, Value, Write};

use crate::service::{Answer, overloaded};

/// With this much unsent, further answers to queries become refusals.
const UNSENT_BYTES: usize = 16 << 20;

#[derive(Default)]
pub(crate) struct Outbox(Mutex<State>);

#[derive(Default)]
struct State {
    /// Each with its tag and weight.
    answers: VecDeque<(u64, usize, Answer)>,
    weight: usize,
    pong: bool,
    sender: Option<Waker>,
}

impl Outbox {
    pub(crate) fn push(&self, tag: u64, answer: Answer) {
        let weight = answer.as_ref().map_or(0, |response| query_weight(&response.reply));
        self.change(|state| {
            if weight > 0 && state.weight >= UNSENT_BYTES {
                let refusal = overloaded("this session's earlier answers have not been read");
                state.answers.push_back((tag, 0, Err(refusal)));
            } else {
                state.weight += weight;
                state.answers.push_back((tag, weight, answer));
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
        let next = state.answers.pop_front();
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
        self.0.lock().expect("nothing panics while it holds the outbox")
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
