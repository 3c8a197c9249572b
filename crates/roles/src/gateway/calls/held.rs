//! An answer that is held back until its caller's turn on a hot field. It is only ever delayed:
//! when the wait ends, for whatever reason, the caller is given it.

use std::time::Duration;

use meridian_model::api::{Code, Error, Reply};
use meridian_protocol::CorrelationId;
use meridian_protocol::turns::TurnSignal;

use super::{Context, Event, SWEEP, Step};

/// The first part of a refusal's hint is waited out here, which also paces those who ignore hints.
const REFUSAL_DELAY: Duration = Duration::from_millis(100);

pub(super) struct HeldAnswer {
    pub id: CorrelationId,
    pub answer: Result<Reply, Error>,
}

impl HeldAnswer {
    /// Holds the answer for up to `limit`, and lets it go in time for the caller's deadline.
    pub(super) fn hold(self, limit: Duration, cx: &mut Context) -> Box<Self> {
        let last_call = cx.time_left().saturating_sub(2 * SWEEP);
        cx.await_turn(self.id, cx.now + limit.min(last_call));
        Box::new(self)
    }

    /// Holds the refusal of a call whose wait queue is full.
    pub(super) fn refusal(id: CorrelationId, hint: Duration, cx: &mut Context) -> Box<Self> {
        let answer = Err(contended(hint.saturating_sub(REFUSAL_DELAY)));
        Self { id, answer }.hold(REFUSAL_DELAY, cx)
    }

    pub(super) fn step(&self, event: &Event, cx: &mut Context) -> Step {
        match event {
            Event::Signal(TurnSignal::Release(written)) => cx.cover(*written),
            Event::WaitOver | Event::TimedOut => {}
            _ => return Ok(None),
        }
        self.answer.clone().map(Some)
    }
}

pub(super) fn contended(hint: Duration) -> Error {
    let why = "too many transactions are waiting to write what this one read; \
               as conditions it would not have to wait";
    Error::new(Code::Overloaded, why).retry_after(hint)
}
