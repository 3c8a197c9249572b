//! Admits calls, and passes them from connections to the gateway.
//!
//! Every call is charged to the memory budget from before it is submitted until it is answered.

pub(super) mod memory;
pub(super) mod multi_write;
pub(super) mod responder;
pub(super) mod shedding;

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Extensions;
use bytes::Bytes;
use meridian_flow::tenant::CALL_BYTES;
use meridian_model::api::{
    Ack, Call, CallRequest, CallResponse, CallerAddress, Code, Error, PlainWrite,
};
use meridian_model::shedding::{CallFamily, DRAWS, Level, Priority, Stage, Ticket};
use meridian_model::{Bookmark, Cluster, Key, Position};
use tokio::sync::oneshot;

use crate::front::auth::ConnectionAuth;
use crate::front::auth::token::VerifiedToken;
use crate::front::bridge::memory::{MemoryBudget, MemoryCharge, ResponseCharge, with_charge};
use crate::front::bridge::multi_write::SplitWrites;
use crate::front::bridge::responder::{ChargedResult, Responder, ResponseTarget};
use crate::front::net::idle::IdleState;
use crate::front::wire::errors::overloaded;
use crate::front::wire::offload::Offload;
use crate::front::wire::region::{NoRegionNamed, require_stamp};
use crate::front::wire::session::SessionAddress;
use crate::front::wire::session::outbox::{self, AnswerQueue};
use crate::front::wire::session::upgrade::NewSession;

/// Room for most answers as text, so that their buffer is allocated once.
const USUAL_TEXT_BYTES: usize = 256;

/// The gateway behind the front end.
pub trait Service: Send + Sync + 'static {
    /// Passes the job to the gateway's task. It must not block, and may be called from inside
    /// [`Responder::send`].
    fn submit(&self, job: GatewayJob);

    /// Called when the front end refuses a call, which then never becomes a job.
    fn refused(&self, _call: &Call, _code: Code) {}

    /// What the gateway sheds of the calls that have this `holder`'s token, or that come without a token
    /// in this `session`. `None` while it is not busy.
    fn level(&self, _holder: Option<&Key>, _session: Option<u64>) -> Option<Level> {
        None
    }

    /// Called when a session has waited this long for its turn to be read or written.
    fn note_wait(&self, _wait: Duration) {}

    /// Called when the front end sheds a call, which then never becomes a job.
    fn on_shed(&self, _family: CallFamily) {}

    /// The answer to every new call and session, once the gateway is about to go.
    fn draining(&self) -> Option<Error> {
        None
    }

    /// `None` if it is always the one that the front end was made with.
    fn latest_configuration(&self) -> Option<Arc<Cluster>> {
        None
    }
}

impl<F: Fn(GatewayJob) + Send + Sync + 'static> Service for F {
    fn submit(&self, job: GatewayJob) {
        self(job);
    }
}

#[expect(clippy::large_enum_variant, reason = "nearly every job is a call")]
pub enum GatewayJob {
    /// To be validated, run, and answered by its timeout.
    Call(CallRequest, Responder),
    /// To be answered at once by the task that runs calls. Clients fail over from a gateway that
    /// does not.
    Ping(ClientPing),
}

/// Takes a job to the gateway: by [`Service::submit`], or directly in the gateway's own turn.
pub(crate) type Submit<'a> = &'a mut dyn FnMut(GatewayJob);

/// A client's check that the gateway is responsive.
pub struct ClientPing(pub(crate) SessionAddress);

impl ClientPing {
    pub fn answer(self) {
        self.0.pong();
    }
}

/// The front end, as the caller with one connection and one token sees it.
pub(crate) struct FrontEnd {
    pub cluster: Arc<Cluster>,
    pub service: Arc<dyn Service>,
    /// Takes an upgraded connection to the table that is to serve it.
    pub sessions: Arc<dyn Fn(NewSession) + Send + Sync>,
    pub offload: Offload,
    memory: Arc<MemoryBudget>,
    token: Option<Arc<VerifiedToken>>,
    address: Option<CallerAddress>,
    names_no_region: bool,
    idle: Option<Arc<IdleState>>,
}

impl FrontEnd {
    pub(crate) fn new(
        cluster: Arc<Cluster>,
        service: Arc<dyn Service>,
        sessions: impl Fn(NewSession) + Send + Sync + 'static,
        bytes: usize,
    ) -> Arc<Self> {
        let (offload, memory) = (Offload::default(), MemoryBudget::new(bytes).into());
        Arc::new(Self {
            cluster,
            service,
            sessions: Arc::new(sessions),
            offload,
            memory,
            token: None,
            address: None,
            names_no_region: false,
            idle: None,
        })
    }

    /// The view of the caller whose token and connection the authenticator left in a request.
    pub(crate) fn for_caller(&self, request: &Extensions) -> Arc<Self> {
        let token = request.get::<Arc<VerifiedToken>>().cloned();
        let connection = request.get::<Arc<ConnectionAuth>>();
        let disconnector = connection.map(|it| it.disconnector.clone()).unwrap_or_default();
        let memory = self.memory.of(token.as_ref().map(|it| it.tenant()), disconnector).into();
        let (cluster, service) = (Arc::clone(&self.cluster), Arc::clone(&self.service));
        let address = request.get::<Option<CallerAddress>>().copied().flatten();
        let (offload, idle) = (self.offload.clone(), connection.map(|it| Arc::clone(&it.idle)));
        let names_no_region = request.get::<NoRegionNamed>().is_some();
        let sessions = Arc::clone(&self.sessions);
        Arc::new(Self {
            cluster,
            service,
            sessions,
            offload,
            memory,
            token,
            address,
            names_no_region,
            idle,
        })
    }

    /// Waits until the caller's token is found to be expired or revoked. With no token, that is
    /// never.
    pub(crate) async fn expiry(self: Arc<Self>) -> Error {
        match &self.token {
            Some(token) => token.expiry().await,
            None => std::future::pending().await,
        }
    }

    pub(crate) fn charge(&self, bytes: usize) -> Result<MemoryCharge, Error> {
        self.memory.charge(bytes).ok_or_else(too_many_calls)
    }

    /// Renders an answer as text with `write`. The text may be six times the answer's size, so a
    /// large answer is measured and charged for before its text is allocated.
    pub(crate) async fn render(
        self: &Arc<Self>,
        (response, charge): (CallResponse, Option<ResponseCharge>),
        write: impl Fn(&CallResponse, &Cluster, &mut dyn io::Write) -> io::Result<()> + Send + 'static,
    ) -> Result<Bytes, Error> {
        let (front, weight) = (Arc::clone(self), charge.as_ref().map_or(0, |it| it.bytes));
        let render = move || {
            let (mut length, mut charge) = (ByteCounter(0), charge);
            if let Some(held) = charge.take() {
                write(&response, &front.cluster, &mut length).expect("counting cannot fail");
                let raised = front.memory.top_up(held, length.0);
                charge = Some(raised.ok_or_else(|| outbox::no_room(&response.reply))?);
            }
            let mut text = Vec::with_capacity(length.0.max(USUAL_TEXT_BYTES));
            write(&response, &front.cluster, &mut text).expect("writing to a Vec cannot fail");
            Ok(with_charge(text, charge))
        };
        self.offload.run(weight, render).await
    }

    /// This caller's level, in this `session` or outside any.
    pub(crate) fn level(&self, session: Option<u64>) -> Option<Level> {
        self.service.level(self.token.as_ref().map(|token| token.holder()), session)
    }

    /// Refuses a call that this caller's level sheds. It is asked before the call is decoded.
    pub(crate) fn check_level(
        &self,
        session: Option<u64>,
        family: CallFamily,
        ticket: Ticket,
    ) -> Result<(), Error> {
        let Some(level) = self.level(session) else { return Ok(()) };
        let (priority, own_draw) =
            (Priority::of(family, ticket.stage), rand::random_range(0..DRAWS));
        let admitted = level.admit_at_gateway(priority, ticket.draw, own_draw);
        admitted.inspect_err(|_| self.service.on_shed(family))
    }

    pub(crate) fn answer_queue(&self) -> AnswerQueue {
        AnswerQueue::new(Arc::clone(&self.memory))
    }

    /// `size` is what the request took on the wire.
    pub(crate) fn submit(
        &self,
        mut request: CallRequest,
        size: usize,
        ticket: Ticket,
        caller: ResponseTarget,
        submit: Submit<'_>,
    ) {
        // Only decoding shows that a transaction has no reads, and so can be shed though it is unmarked.
        let stage = Stage::of(&request.call, ticket.stage);
        if stage != ticket.stage
            && let Err(refusal) =
                self.check_level(caller.session(), CallFamily::Transact, Ticket { stage, ..ticket })
        {
            return caller.answer(Err(refusal));
        }
        let (admitted, calls) = match &request.call {
            // Each write is admitted separately, once the whole call has been charged for.
            call @ Call::Writes { writes, .. } => (
                call.validate(self.cluster.attributes())
                    .map_err(|it| it.in_every_send().of_many_writes()),
                writes.len(),
            ),
            _ => (self.admit(&mut request.call), 1),
        };
        let bytes = calls * CALL_BYTES + size.max(request.call.memory());
        let charge = || self.memory.call_charge(calls, bytes).ok_or_else(too_many_calls);
        let charge = match admitted.and_then(|()| charge()) {
            Ok(charge) => charge,
            Err(refusal) => return self.refuse(&request.call, refusal, caller),
        };
        let mut responder = Responder::new(&request.call, caller, self.token.clone(), Some(charge));
        (responder.stage, responder.has_draw) = (stage, ticket.draw.is_some());
        match request {
            CallRequest { call: Call::Writes { writes, ack }, bookmark, timeout } => {
                self.submit_each(writes, (ack, bookmark, timeout), responder, submit);
            }
            request => self.start(request, responder, submit),
        }
    }

    /// Holds each to the limits and rights of an ordinary write.
    fn submit_each(
        &self,
        writes: Vec<PlainWrite>,
        (ack, bookmark, timeout): (Ack, Option<Bookmark>, Duration),
        responder: Responder,
        submit: Submit<'_>,
    ) {
        let mut split = SplitWrites::default();
        for write in writes {
            if let Some((call, code)) = split.push(write.into_call(ack), |it| self.admit(it)) {
                self.service.refused(&call, code);
            }
        }
        let sent = bookmark.clone().unwrap_or(Bookmark::at(self.cluster.id(), Position::ZERO));
        for (call, responder) in split.into_calls(self.cluster.attributes(), sent, responder) {
            let request = CallRequest { call, bookmark: bookmark.clone(), timeout };
            self.start(request, responder, submit);
        }
    }

    fn start(&self, request: CallRequest, responder: Responder, submit: Submit<'_>) {
        match self.service.draining() {
            Some(refusal) => {
                self.service.refused(&request.call, refusal.code);
                responder.send(Err(refusal));
            }
            None => submit(GatewayJob::Call(request, responder)),
        }
    }

    fn admit(&self, call: &mut Call) -> Result<(), Error> {
        self.authorize(call)?;
        if self.names_no_region { require_stamp(call, &self.cluster) } else { Ok(()) }
    }

    fn authorize(&self, call: &mut Call) -> Result<(), Error> {
        match &self.token {
            Some(token) => token.admit(call),
            // Defence in depth: the authenticator should already have refused this.
            None if self.cluster.is_secure() => Err(Error::new(Code::Unauthenticated, "no token")),
            None => {
                call.idempotency_key_mut().into_iter().for_each(|key| key.address = self.address);
                Ok(())
            }
        }
    }

    fn refuse(&self, call: &Call, refusal: Error, caller: ResponseTarget) {
        self.service.refused(call, refusal.code);
        caller.answer(Err(refusal));
    }

    pub(crate) async fn call(&self, request: CallRequest, size: usize) -> ChargedResult {
        self.call_with(request, size, Ticket::default()).await
    }

    pub(crate) async fn call_with(
        &self,
        request: CallRequest,
        size: usize,
        ticket: Ticket,
    ) -> ChargedResult {
        let (sender, answer) = oneshot::channel();
        let caller = ResponseTarget::Unary(sender, Arc::clone(&self.memory), self.idle.clone());
        self.submit(request, size, ticket, caller, &mut |job| self.service.submit(job));
        answer.await.unwrap_or_else(|_| Err(Error::new(Code::Unknown, "the call was lost")))
    }
}

/// Counts what is written to it.
struct ByteCounter(usize);

impl io::Write for ByteCounter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0 += bytes.len();
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn too_many_calls() -> Error {
    overloaded("the gateway has too many calls in progress").for_lack_of("memory")
}
