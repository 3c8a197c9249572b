//! The hand-over between connections and the gateway.
//!
//! Every job is answered exactly once: a [`Responder`] that is dropped answers for itself. Every
//! call is charged to one allowance from before it is handed over until it is answered.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::http::Extensions;
use bytes::Bytes;
use meridian_api::has_effect;
use meridian_model::api::{Ack, Call, CallRequest, CallResponse, Code, Error, PlainWrite};
use meridian_model::{Bookmark, Cluster, Key, Position};
use tokio::sync::oneshot;

use super::bulk::{Answers, BulkThreads};
use super::memory::{CallCharge, MemoryBudget, MemoryCharge, ResponseCharge, stamped};
use super::offload::Offload;
use super::outbox::{self, SessionOutbox};
use super::token::VerifiedToken;
use super::writes::MultiWrite;

/// What a call is charged on top of its size.
const CALL_BYTES: usize = 2 << 10;
/// Room for most answers as text, so that their buffer is allocated once.
const USUAL_TEXT_BYTES: usize = 256;

pub(crate) type CallResult = Result<CallResponse, Error>;
/// An answer, with what must be kept until it has been sent.
pub(crate) type ChargedResult = Result<(CallResponse, Option<ResponseCharge>), Error>;

/// What the API is served from.
pub trait Service: Send + Sync + 'static {
    /// Passes the job to the gateway's task. It must not block.
    fn submit(&self, job: GatewayJob);

    /// Hears of a call that was answered with an error, and never became a job.
    fn refused(&self, _call: &Call, _code: Code) {}

    /// Without them, every session stays on the thread that accepted it.
    fn bulk_threads(&self) -> Option<&BulkThreads> {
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
    /// To be answered at once by the task that runs calls. Clients leave a gateway that does not.
    Ping(ClientPing),
}

/// A client's question whether the gateway is running.
pub struct ClientPing(pub(crate) Arc<SessionOutbox>);

impl ClientPing {
    pub fn answer(self) {
        self.0.pong();
    }
}

/// The way back to one caller.
pub struct Responder {
    caller: Option<ResponseTarget>,
    has_effect: bool,
    token: Option<Arc<VerifiedToken>>,
    /// One of many writes has none of its own.
    _fee: Option<CallCharge>,
}

pub(crate) enum ResponseTarget {
    Waiting(oneshot::Sender<ChargedResult>, Arc<FrontEnd>),
    Session {
        outbox: Arc<SessionOutbox>,
        tag: u64,
        /// The way to its bulk thread, if it is on one.
        thread: Option<Answers>,
    },
    /// The write at this index, of many in one call.
    Among(Arc<MultiWrite>, usize),
}

impl ResponseTarget {
    fn answer(self, answer: CallResult) {
        match self {
            // A caller that has hung up needs no answer.
            Self::Waiting(sender, front) => drop(sender.send(answer.and_then(|it| front.pack(it)))),
            Self::Session { outbox, tag, .. } => outbox.push(tag, answer),
            Self::Among(writes, index) => writes.answer(index, answer),
        }
    }
}

impl Responder {
    /// Whether its caller has hung up.
    pub fn has_gone(&self) -> bool {
        match &self.caller {
            Some(ResponseTarget::Waiting(sender, _)) => sender.is_closed(),
            Some(ResponseTarget::Session { outbox, .. }) => outbox.is_closed(),
            Some(ResponseTarget::Among(writes, _)) => writes.responder().has_gone(),
            None => true,
        }
    }

    /// Tells its session from the others that are open, if it came in one. A call with many writes
    /// counts as a session.
    pub fn session(&self) -> Option<u64> {
        match self.caller.as_ref()? {
            ResponseTarget::Session { outbox, .. } => Some(Arc::as_ptr(outbox).addr() as u64),
            ResponseTarget::Among(writes, _) => {
                writes.responder().session().or(Some(Arc::as_ptr(writes).addr() as u64))
            }
            ResponseTarget::Waiting(..) => None,
        }
    }

    /// Of the token that the call came with.
    pub fn holder(&self) -> Option<Key> {
        self.token.as_ref().map(|pass| pass.holder().clone())
    }

    /// Never blocks, and leaves the encoding to the connection's task.
    pub fn send(mut self, answer: Result<CallResponse, Error>) {
        // The call's fee covers a small answer while it waits. A larger one must be paid for now.
        if let Some(ResponseTarget::Session { thread, .. }) = &mut self.caller
            && let Some(thread) = thread.take()
            && answer.as_ref().map_or(0, |it| outbox::weight(&it.reply)) <= CALL_BYTES
        {
            drop(thread.send((self, answer)));
        } else if let Some(caller) = self.caller.take() {
            caller.answer(match &self.token {
                Some(pass) => answer.and_then(|response| pass.release(response)),
                None => answer,
            });
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(caller) = self.caller.take() {
            let code = if self.has_effect { Code::Unknown } else { Code::Unavailable };
            caller.answer(Err(Error::new(code, "the gateway stopped before it answered")));
        }
    }
}

/// The gateway, as one connection sees it, with one pass.
pub(crate) struct FrontEnd {
    pub cluster: Arc<Cluster>,
    pub service: Arc<dyn Service>,
    pub offload: Offload,
    memory: MemoryBudget,
    token: Option<Arc<VerifiedToken>>,
}

impl FrontEnd {
    pub(crate) fn new(cluster: Arc<Cluster>, service: impl Service, bytes: usize) -> Arc<Self> {
        let (offload, memory) = (Offload::default(), MemoryBudget::new(bytes));
        Arc::new(Self { cluster, service: Arc::new(service), offload, memory, token: None })
    }

    /// For the caller whose pass and hook the gate left in a request.
    pub(crate) fn for_caller(&self, request: &Extensions) -> Arc<Self> {
        let token = request.get::<Arc<VerifiedToken>>().cloned();
        let share = token.as_ref().and_then(|token| token.share(self.memory.bytes));
        Arc::new(Self {
            cluster: Arc::clone(&self.cluster),
            service: Arc::clone(&self.service),
            offload: self.offload.clone(),
            memory: self.memory.of(share, request.get().cloned().unwrap_or_default()),
            token,
        })
    }

    /// Waits until the caller's token is found to have lapsed. With no token, that is for ever.
    pub(crate) async fn expiry(self: Arc<Self>) -> Error {
        match &self.token {
            Some(pass) => pass.expiry().await,
            None => std::future::pending().await,
        }
    }

    pub(crate) fn charge(&self, bytes: usize) -> Result<MemoryCharge, Error> {
        self.memory.charge(bytes).ok_or_else(too_many_calls)
    }

    fn pack(&self, response: CallResponse) -> ChargedResult {
        let weight = outbox::weight(&response.reply);
        if weight <= CALL_BYTES {
            return Ok((response, None));
        }
        let response_charge = self.memory.response_charge(weight);
        let response_charge = response_charge.ok_or_else(|| outbox::no_room(&response.reply))?;
        Ok((response, Some(response_charge)))
    }

    /// Has `write` spell out an answer as text, which may be six times its size. So a large one is
    /// measured, and paid for, before any of it is kept.
    pub(crate) async fn render(
        self: &Arc<Self>,
        (response, response_charge): (CallResponse, Option<ResponseCharge>),
        write: fn(&CallResponse, &Cluster, &mut dyn io::Write) -> io::Result<()>,
    ) -> Result<Bytes, Error> {
        let (front, weight) = (Arc::clone(self), response_charge.as_ref().map_or(0, |it| it.bytes));
        let render = move || {
            let (mut length, mut response_charge) = (ByteCounter(0), response_charge);
            if let Some(paid) = response_charge.take() {
                write(&response, &front.cluster, &mut length).expect("counting cannot fail");
                let paid = front.memory.top_up(paid, length.0);
                response_charge = Some(paid.ok_or_else(|| outbox::no_room(&response.reply))?);
            }
            let mut text = Vec::with_capacity(length.0.max(USUAL_TEXT_BYTES));
            write(&response, &front.cluster, &mut text).expect("writing to a Vec cannot fail");
            Ok(stamped(text, response_charge))
        };
        self.offload.run(weight, render).await
    }

    pub(crate) fn outbox(&self) -> Arc<SessionOutbox> {
        Arc::new(SessionOutbox::new(self.memory.clone()))
    }

    pub(crate) fn submit(
        &self,
        mut request: CallRequest,
        wire_bytes: usize,
        caller: ResponseTarget,
    ) {
        let (admitted, calls) = match &request.call {
            // Each write is admitted by itself, once all of them have been paid for.
            call @ Call::Writes { writes, .. } => {
                (call.validate(self.cluster.attributes()), writes.len())
            }
            _ => (self.admit(&mut request.call), 1),
        };
        let bytes = calls * CALL_BYTES + wire_bytes.max(request.call.memory());
        let fee = || self.memory.call_charge(calls, bytes).ok_or_else(too_many_calls);
        let fee = match admitted.and_then(|()| fee()) {
            Ok(fee) => fee,
            Err(refusal) => return self.turn_away(&request.call, refusal, caller),
        };
        let responder = self.responder(&request.call, caller, Some(fee));
        match request {
            CallRequest { call: Call::Writes { writes, ack }, bookmark, timeout } => {
                self.submit_each(writes, (ack, bookmark, timeout), responder);
            }
            request => self.service.submit(GatewayJob::Call(request, responder)),
        }
    }

    fn submit_each(
        &self,
        writes: Vec<PlainWrite>,
        (ack, bookmark, timeout): (Ack, Option<Bookmark>, Duration),
        responder: Responder,
    ) {
        let sent = bookmark.clone().unwrap_or(Bookmark::at(self.cluster.id(), Position::ZERO));
        let all = Arc::new(MultiWrite::new(writes.len(), sent, responder));
        for (index, write) in writes.into_iter().enumerate() {
            let (mut call, caller) =
                (write.into_call(ack), ResponseTarget::Among(all.clone(), index));
            if let Err(refusal) = self.admit(&mut call) {
                self.turn_away(&call, refusal, caller);
                continue;
            }
            let responder = self.responder(&call, caller, None);
            let request = CallRequest { call, bookmark: bookmark.clone(), timeout };
            self.service.submit(GatewayJob::Call(request, responder));
        }
    }

    fn admit(&self, call: &mut Call) -> Result<(), Error> {
        match &self.token {
            Some(pass) => pass.admit(call),
            // Were a way round the gate ever added, it would lead nowhere.
            None if self.cluster.is_secure() => Err(Error::new(Code::Unauthenticated, "no token")),
            None => Ok(()),
        }
    }

    fn responder(
        &self,
        call: &Call,
        caller: ResponseTarget,
        _fee: Option<CallCharge>,
    ) -> Responder {
        Responder {
            caller: Some(caller),
            has_effect: has_effect(call),
            token: self.token.clone(),
            _fee,
        }
    }

    fn turn_away(&self, call: &Call, refusal: Error, caller: ResponseTarget) {
        self.service.refused(call, refusal.code);
        caller.answer(Err(refusal));
    }

    pub(crate) async fn call(
        self: &Arc<Self>,
        request: CallRequest,
        wire_bytes: usize,
    ) -> ChargedResult {
        let (sender, answer) = oneshot::channel();
        self.submit(request, wire_bytes, ResponseTarget::Waiting(sender, Arc::clone(self)));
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
    overloaded("the gateway has too many calls in progress")
}

pub(crate) fn overloaded(why: &str) -> Error {
    Error::new(Code::Overloaded, why).retry_after(Duration::from_millis(100))
}
