//! The way back from the gateway to a caller.
//!
//! Every call is answered exactly once: a [`Responder`] that is dropped sends an error.

use std::sync::Arc;

use meridian_api::has_effect;
use meridian_flow::Account;
use meridian_flow::tenant::CALL_BYTES;
use meridian_model::api::{Call, CallResponse, Code, Error};
use meridian_model::shedding::Stage;
use meridian_model::{Key, KeyScope};
use tokio::sync::oneshot;

use crate::front::auth::token::VerifiedToken;
use crate::front::bridge::memory::{MemoryBudget, MemoryCharge, ResponseCharge};
use crate::front::bridge::multi_write::MultiWrite;
use crate::front::net::idle::IdleState;
use crate::front::wire::errors::CallResult;
use crate::front::wire::session::table::mailbox::RowAddress;
use crate::front::wire::session::{SessionAddress, outbox};

/// An answer, with the charge that must be held until it has been sent.
pub(crate) type ChargedResult = Result<(CallResponse, Option<ResponseCharge>), Error>;

/// Answers one call.
pub struct Responder {
    caller: Option<ResponseTarget>,
    has_effect: bool,
    /// Where in a transaction the call is.
    pub stage: Stage,
    pub(super) has_draw: bool,
    token: Option<Arc<VerifiedToken>>,
    /// `None` for one of many writes, whose whole call is charged instead.
    _charge: Option<MemoryCharge>,
}

pub(crate) enum ResponseTarget {
    Unary(oneshot::Sender<ChargedResult>, Arc<MemoryBudget>, Option<Arc<IdleState>>),
    Session {
        session: SessionAddress,
        tag: u64,
    },
    /// The write or run that begins at this index, of many writes in one call.
    OneOfMany(Arc<MultiWrite>, usize),
}

impl ResponseTarget {
    /// The session that the call came in, if it came in one.
    pub(crate) fn session(&self) -> Option<u64> {
        match self {
            Self::Session { session, .. } => Some(session.id()),
            Self::OneOfMany(writes, _) => writes.responder().caller.as_ref()?.session(),
            Self::Unary(..) => None,
        }
    }

    pub(crate) fn answer(self, answer: CallResult) {
        match self {
            // A caller that has hung up needs no answer.
            Self::Unary(sender, memory, _) => {
                drop(sender.send(answer.and_then(|it| charge_for(&memory, it))))
            }
            Self::Session { session, tag } => session.answer(tag, answer),
            Self::OneOfMany(writes, index) => writes.answer(index, answer),
        }
    }
}

impl Responder {
    pub(crate) fn new(
        call: &Call,
        caller: ResponseTarget,
        token: Option<Arc<VerifiedToken>>,
        _charge: Option<MemoryCharge>,
    ) -> Self {
        Self {
            caller: Some(caller),
            has_effect: has_effect(call),
            stage: Stage::Unmarked,
            has_draw: false,
            token,
            _charge,
        }
    }

    /// For one of the many writes of this call.
    pub(crate) fn for_part(&self, write: &Call, caller: ResponseTarget) -> Self {
        Self::new(write, caller, self.token.clone(), None)
    }

    /// Whether its caller has hung up.
    pub fn has_gone(&self) -> bool {
        match &self.caller {
            Some(ResponseTarget::Unary(sender, ..)) => sender.is_closed(),
            Some(ResponseTarget::Session { session, .. }) => session.is_closed(),
            Some(ResponseTarget::OneOfMany(writes, _)) => writes.responder().has_gone(),
            None => true,
        }
    }

    /// Whether a full node waits for this answer, to close its connection.
    pub fn is_evicted(&self) -> bool {
        match &self.caller {
            Some(ResponseTarget::Unary(.., idle)) => idle.as_ref().is_some_and(|it| it.is_asked()),
            Some(ResponseTarget::OneOfMany(writes, _)) => writes.responder().is_evicted(),
            Some(ResponseTarget::Session { .. }) | None => false,
        }
    }

    /// The error for its token, if that has expired or been revoked since the call was admitted.
    pub fn revocation(&self) -> Option<Error> {
        self.token.as_ref()?.confirm().err()
    }

    /// Identifies the call's session among those that are open, if it came in one. A call with many
    /// writes counts as a session.
    pub fn session(&self) -> Option<u64> {
        match self.caller.as_ref()? {
            ResponseTarget::Session { session, .. } => Some(session.id()),
            ResponseTarget::OneOfMany(writes, _) => {
                writes.responder().session().or(Some(Arc::as_ptr(writes).addr() as u64))
            }
            ResponseTarget::Unary(..) => None,
        }
    }

    /// Identifies the call's connection among those that are open.
    pub fn connection(&self) -> Option<u64> {
        match self.caller.as_ref()? {
            ResponseTarget::Unary(.., idle) => Some(Arc::as_ptr(idle.as_ref()?).addr() as u64),
            ResponseTarget::OneOfMany(writes, _) => writes.responder().connection(),
            _ => self.session(),
        }
    }

    /// Whether a client library made the call. Outside a session, that shows only while the gateway is busy.
    pub(crate) fn is_from_library(&self) -> bool {
        match &self.caller {
            Some(ResponseTarget::Session { .. }) => true,
            Some(ResponseTarget::OneOfMany(writes, _)) => writes.responder().is_from_library(),
            Some(ResponseTarget::Unary(..)) | None => self.has_draw,
        }
    }

    /// Whose level the call was judged by.
    pub(crate) fn account(&self) -> Account {
        let holder = self.token.as_ref().map(|token| token.holder());
        Account::of(holder, self.caller.as_ref().and_then(ResponseTarget::session))
    }

    /// The holder of the token that the call came with.
    pub fn holder(&self) -> Option<Key> {
        self.token.as_ref().map(|token| token.holder().clone())
    }

    /// The entities that the call's token may write.
    pub(crate) fn writable(&self) -> KeyScope {
        self.token.as_ref().map(|token| token.rights().writable()).unwrap_or_default()
    }

    /// Never blocks, and leaves the encoding to whoever serves the connection.
    pub fn send(self, answer: Result<CallResponse, Error>) {
        self.finish(answer, ResponseTarget::answer);
    }

    /// Like [`Self::send`], but an answer for a row of the table is returned, with its tag.
    pub(crate) fn send_unless_to_row(
        self,
        answer: CallResult,
    ) -> Option<(Arc<RowAddress>, u64, CallResult)> {
        self.finish(answer, |caller, answer| match caller {
            ResponseTarget::Session { session: SessionAddress::Row(row), tag } => {
                Some((row, tag, answer))
            }
            other => {
                other.answer(answer);
                None
            }
        })
    }

    fn finish<T>(
        mut self,
        answer: CallResult,
        deliver: impl FnOnce(ResponseTarget, CallResult) -> T,
    ) -> T {
        let answer = match &self.token {
            Some(token) => answer.and_then(|response| token.release(response)),
            None => answer,
        };
        deliver(self.caller.take().expect("a call is answered once"), answer)
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(caller) = self.caller.take() {
            let why = "the gateway stopped before it answered";
            caller.answer(Err(match self.has_effect {
                true => Error::new(Code::Unknown, why),
                false => crate::node::stop::refusal(why),
            }));
        }
    }
}

fn charge_for(memory: &MemoryBudget, response: CallResponse) -> ChargedResult {
    let weight = outbox::weight(&response.reply);
    if weight <= CALL_BYTES {
        return Ok((response, None));
    }
    let charge = memory.response_charge(weight).ok_or_else(|| outbox::no_room(&response.reply))?;
    Ok((response, Some(charge)))
}
