//! A session: many concurrent calls on one stream, which is a gRPC call or an upgraded connection.
//!
//! A gRPC call's own task serves its session. An upgraded connection is a row of the [`table`], which
//! the gateway serves in its turn. Either is read only while the session has room and the client
//! keeps taking what is sent.

pub(crate) mod outbox;
pub(crate) mod table;
pub(crate) mod upgrade;

use std::sync::Arc;

use meridian_api::proto::{self, SESSION_REQUESTS};
use meridian_model::api::{CallRequest, Error};
use meridian_model::shedding::{Level, Ticket};

use crate::front::bridge::memory::ResponseCharge;
use crate::front::bridge::responder::ResponseTarget;
use crate::front::bridge::{ClientPing, FrontEnd, GatewayJob, Submit};
use crate::front::wire::errors::CallResult;
use crate::front::wire::session::outbox::{AnswerQueue, SessionOutbox};
use crate::front::wire::session::table::mailbox::RowAddress;

/// Answers are gathered for one write until they have about this much.
const MESSAGE_BYTES: usize = 64 << 10;

/// Where a session's answers go.
#[derive(Clone)]
pub(crate) enum SessionAddress {
    Grpc(Arc<SessionOutbox>),
    Row(Arc<RowAddress>),
}

impl SessionAddress {
    /// Identifies its session among those that are open.
    pub(crate) fn id(&self) -> u64 {
        match self {
            Self::Grpc(outbox) => Arc::as_ptr(outbox).addr() as u64,
            Self::Row(row) => Arc::as_ptr(row).addr() as u64,
        }
    }

    pub(crate) fn answer(&self, tag: u64, answer: CallResult) {
        match self {
            Self::Grpc(outbox) => outbox.add(|answers| answers.push(tag, answer)),
            Self::Row(row) => row.answer(tag, answer),
        }
    }

    pub(crate) fn pong(&self) {
        match self {
            Self::Grpc(outbox) => outbox.add(|answers| answers.has_pong = true),
            Self::Row(row) => row.pong(),
        }
    }

    pub(crate) fn is_closed(&self) -> bool {
        match self {
            Self::Grpc(outbox) => outbox.is_closed(),
            Self::Row(row) => row.is_closed(),
        }
    }
}

pub(crate) struct ServerSession {
    pub front: Arc<FrontEnd>,
    unanswered: usize,
    /// A ping is at the gateway. Its answer also serves any pings that arrive meanwhile.
    pinged: bool,
    /// Only a client that has ever sent a ping expects pongs.
    pub expects_pongs: bool,
    address: SessionAddress,
}

impl ServerSession {
    pub(crate) fn new(front: Arc<FrontEnd>, address: SessionAddress) -> Self {
        let (unanswered, pinged, expects_pongs) = Default::default();
        Self { front, address, unanswered, pinged, expects_pongs }
    }

    /// A full session should read on until it meets a request, so that pings get through.
    pub(crate) fn has_room(&self) -> bool {
        self.unanswered < SESSION_REQUESTS
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.unanswered == 0 && !self.pinged
    }

    /// What goes with each answer that is sent now.
    pub(crate) fn level(&self) -> Option<Level> {
        self.front.level(Some(self.address.id()))
    }

    pub(crate) fn refuse(&mut self, tag: u64, refusal: Error) {
        self.unanswered += 1;
        self.address.answer(tag, Err(refusal));
    }

    /// Starts the call in an encoded `Request`, unless it is shed.
    pub(crate) fn start(&mut self, tag: u64, encoded: &[u8], submit: Submit<'_>) {
        let decode = |ticket| Ok((proto::decode_request(encoded)?, ticket));
        self.start_decoded(tag, encoded.len(), self.check_level(encoded).and_then(decode), submit);
    }

    /// The ticket of an encoded `Request`, unless it is shed.
    pub(crate) fn check_level(&self, encoded: &[u8]) -> Result<Ticket, Error> {
        let (family, ticket) = proto::peek_request(encoded)?;
        self.front.check_level(Some(self.address.id()), family, ticket).map(|()| ticket)
    }

    /// `bytes` is what the request took on the wire.
    pub(crate) fn start_decoded(
        &mut self,
        tag: u64,
        bytes: usize,
        request: Result<(CallRequest, Ticket), Error>,
        submit: Submit<'_>,
    ) {
        match request {
            Ok((request, ticket)) => {
                self.unanswered += 1;
                let caller = ResponseTarget::Session { session: self.address.clone(), tag };
                self.front.submit(request, bytes, ticket, caller, submit);
            }
            Err(error) => self.refuse(tag, error),
        }
    }

    pub(crate) fn ping(&mut self, submit: Submit<'_>) {
        self.expects_pongs = true;
        if !std::mem::replace(&mut self.pinged, true) {
            submit(GatewayJob::Ping(ClientPing(self.address.clone())));
        }
    }

    /// Gives `send` one message's worth of `answers`, each with its weight. Returns their charges.
    pub(crate) fn take(
        &mut self,
        answers: &mut AnswerQueue,
        mut send: impl FnMut(u64, CallResult, usize),
    ) -> Vec<ResponseCharge> {
        let (mut taken, mut charges) = (0, Vec::new());
        while taken < MESSAGE_BYTES
            && let Some(response) = answers.pop()
        {
            taken += response.weight;
            self.unanswered -= 1;
            charges.extend(response.charges.into_iter().flatten());
            send(response.tag, response.answer, response.weight);
        }
        charges
    }

    pub(crate) fn take_pong(&mut self, answers: &mut AnswerQueue) -> bool {
        let pong = std::mem::take(&mut answers.has_pong);
        self.pinged &= !pong;
        pong
    }
}

impl Drop for ServerSession {
    /// Calls in progress may keep its address for minutes.
    fn drop(&mut self) {
        match &self.address {
            SessionAddress::Grpc(outbox) => outbox.close(),
            SessionAddress::Row(row) => row.close(),
        }
    }
}
