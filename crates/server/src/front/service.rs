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
use meridian_model::api::{Ack, Call, Code, Error, PlainWrite, Request, Response};
use meridian_model::{Bookmark, Cluster, Key, Position};
use tokio::sync::oneshot;

use super::allowance::{Allowance, Charge, Fee, Postage, stamped};
use super::bulk::{Answers, BulkThreads};
use super::offload::Offload;
use super::outbox::{self, Outbox};
use super::pass::Pass;
use super::writes::Writes;

/// What a call is charged on top of its size.
const CALL_BYTES: usize = 2 << 10;
/// Room for most answers as text, so that their buffer is allocated once.
const USUAL_TEXT_BYTES: usize = 256;

pub(crate) type Answer = Result<Response, Error>;
/// An answer, with what must be kept until it has been sent.
pub(crate) type Parcel = Result<(Response, Option<Postage>), Error>;

/// What the API is served from.
pub trait Service: Send + Sync + 'static {
    /// Passes the job to the gateway's task. It must not block.
    fn submit(&self, job: Job);

    /// Hears of a call that was answered with an error, and never became a job.
    fn turned_away(&self, _call: &Call, _code: Code) {}

    /// Without them, every session stays on the thread that accepted it.
    fn bulk_threads(&self) -> Option<&BulkThreads> {
        None
    }
}

impl<F: Fn(Job) + Send + Sync + 'static> Service for F {
    fn submit(&self, job: Job) {
        self(job);
    }
}

#[expect(clippy::large_enum_variant, reason = "nearly every job is a call")]
pub enum Job {
    /// To be validated, run, and answered by its timeout.
    Call(Request, Responder),
    /// To be answered at once by the task that runs calls. Clients leave a gateway that does not.
    Ping(Ping),
}

/// A client's question whether the gateway is running.
pub struct Ping(pub(crate) Arc<Outbox>);

impl Ping {
    pub fn answer(self) {
        self.0.pong();
    }
}

/// The way back to one caller.
pub struct Responder {
    caller: Option<Caller>,
    has_effect: bool,
    pass: Option<Arc<Pass>>,
    /// One of many writes has none of its own.
    _fee: Option<Fee>,
}

pub(crate) enum Caller {
    Waiting(oneshot::Sender<Parcel>, Arc<Front>),
    Session {
        outbox: Arc<Outbox>,
        tag: u64,
        /// The way to its bulk thread, if it is on one.
        thread: Option<Answers>,
    },
    /// The write at this index, of many in one call.
    Among(Arc<Writes>, usize),
}

impl Caller {
    fn answer(self, answer: Answer) {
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
            Some(Caller::Waiting(sender, _)) => sender.is_closed(),
            Some(Caller::Session { outbox, .. }) => outbox.is_closed(),
            Some(Caller::Among(writes, _)) => writes.responder().has_gone(),
            None => true,
        }
    }

    /// Tells its session from the others that are open, if it came in one. A call with many writes
    /// counts as a session.
    pub fn session(&self) -> Option<u64> {
        match self.caller.as_ref()? {
            Caller::Session { outbox, .. } => Some(Arc::as_ptr(outbox).addr() as u64),
            Caller::Among(writes, _) => {
                writes.responder().session().or(Some(Arc::as_ptr(writes).addr() as u64))
            }
            Caller::Waiting(..) => None,
        }
    }

    /// Of the token that the call came with.
    pub fn holder(&self) -> Option<Key> {
        self.pass.as_ref().map(|pass| pass.holder().clone())
    }

    /// Never blocks, and leaves the encoding to the connection's task.
    pub fn send(mut self, answer: Result<Response, Error>) {
        // The call's fee covers a small answer while it waits. A larger one must be paid for now.
        if let Some(Caller::Session { thread, .. }) = &mut self.caller
            && let Some(thread) = thread.take()
            && answer.as_ref().map_or(0, |it| outbox::weight(&it.reply)) <= CALL_BYTES
        {
            drop(thread.send((self, answer)));
        } else if let Some(caller) = self.caller.take() {
            caller.answer(match &self.pass {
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
pub(crate) struct Front {
    pub cluster: Arc<Cluster>,
    pub service: Arc<dyn Service>,
    pub offload: Offload,
    allowance: Allowance,
    pass: Option<Arc<Pass>>,
}

impl Front {
    pub(crate) fn new(cluster: Arc<Cluster>, service: impl Service, bytes: usize) -> Arc<Self> {
        let (offload, allowance) = (Offload::default(), Allowance::new(bytes));
        Arc::new(Self { cluster, service: Arc::new(service), offload, allowance, pass: None })
    }

    /// For the caller whose pass and hook the gate left in a request.
    pub(crate) fn for_caller(&self, request: &Extensions) -> Arc<Self> {
        let pass = request.get::<Arc<Pass>>().cloned();
        let share = pass.as_ref().and_then(|pass| pass.share(self.allowance.bytes));
        Arc::new(Self {
            cluster: Arc::clone(&self.cluster),
            service: Arc::clone(&self.service),
            offload: self.offload.clone(),
            allowance: self.allowance.of(share, request.get().cloned().unwrap_or_default()),
            pass,
        })
    }

    /// Waits until the caller's token is found to have lapsed. With no token, that is for ever.
    pub(crate) async fn lapse(self: Arc<Self>) -> Error {
        match &self.pass {
            Some(pass) => pass.lapse().await,
            None => std::future::pending().await,
        }
    }

    pub(crate) fn charge(&self, bytes: usize) -> Result<Charge, Error> {
        self.allowance.charge(bytes).ok_or_else(too_many_calls)
    }

    fn pack(&self, response: Response) -> Parcel {
        let weight = outbox::weight(&response.reply);
        if weight <= CALL_BYTES {
            return Ok((response, None));
        }
        let postage = self.allowance.postage(weight);
        let postage = postage.ok_or_else(|| outbox::no_room(&response.reply))?;
        Ok((response, Some(postage)))
    }

    /// Has `write` spell out an answer as text, which may be six times its size. So a large one is
    /// measured, and paid for, before any of it is kept.
    pub(crate) async fn render(
        self: &Arc<Self>,
        (response, postage): (Response, Option<Postage>),
        write: fn(&Response, &Cluster, &mut dyn io::Write) -> io::Result<()>,
    ) -> Result<Bytes, Error> {
        let (front, weight) = (Arc::clone(self), postage.as_ref().map_or(0, |it| it.bytes));
        let render = move || {
            let (mut length, mut postage) = (Counter(0), postage);
            if let Some(paid) = postage.take() {
                write(&response, &front.cluster, &mut length).expect("counting cannot fail");
                let paid = front.allowance.top_up(paid, length.0);
                postage = Some(paid.ok_or_else(|| outbox::no_room(&response.reply))?);
            }
            let mut text = Vec::with_capacity(length.0.max(USUAL_TEXT_BYTES));
            write(&response, &front.cluster, &mut text).expect("writing to a Vec cannot fail");
            Ok(stamped(text, postage))
        };
        self.offload.run(weight, render).await
    }

    pub(crate) fn outbox(&self) -> Arc<Outbox> {
        Arc::new(Outbox::new(self.allowance.clone()))
    }

    pub(crate) fn submit(&self, mut request: Request, wire_bytes: usize, caller: Caller) {
        let (admitted, calls) = match &request.call {
            // Each write is admitted by itself, once all of them have been paid for.
            call @ Call::Writes { writes, .. } => {
                (call.validate(self.cluster.attributes()), writes.len())
            }
            _ => (self.admit(&mut request.call), 1),
        };
        let bytes = calls * CALL_BYTES + wire_bytes.max(request.call.memory());
        let fee = || self.allowance.fee(calls, bytes).ok_or_else(too_many_calls);
        let fee = match admitted.and_then(|()| fee()) {
            Ok(fee) => fee,
            Err(refusal) => return self.turn_away(&request.call, refusal, caller),
        };
        let responder = self.responder(&request.call, caller, Some(fee));
        match request {
            Request { call: Call::Writes { writes, ack }, bookmark, timeout } => {
                self.submit_each(writes, (ack, bookmark, timeout), responder);
            }
            request => self.service.submit(Job::Call(request, responder)),
        }
    }

    fn submit_each(
        &self,
        writes: Vec<PlainWrite>,
        (ack, bookmark, timeout): (Ack, Option<Bookmark>, Duration),
        responder: Responder,
    ) {
        let sent = bookmark.clone().unwrap_or(Bookmark::at(self.cluster.id(), Position::ZERO));
        let all = Arc::new(Writes::new(writes.len(), sent, responder));
        for (index, write) in writes.into_iter().enumerate() {
            let (mut call, caller) = (write.into_call(ack), Caller::Among(all.clone(), index));
            if let Err(refusal) = self.admit(&mut call) {
                self.turn_away(&call, refusal, caller);
                continue;
            }
            let responder = self.responder(&call, caller, None);
            let request = Request { call, bookmark: bookmark.clone(), timeout };
            self.service.submit(Job::Call(request, responder));
        }
    }

    fn admit(&self, call: &mut Call) -> Result<(), Error> {
        match &self.pass {
            Some(pass) => pass.admit(call),
            // Were a way round the gate ever added, it would lead nowhere.
            None if self.cluster.is_secure() => Err(Error::new(Code::Unauthenticated, "no token")),
            None => {
                // A session's frames have a place for it, and only a token may fill that.
                call.stamp_mut().into_iter().for_each(|stamp| stamp.quota_kib = None);
                Ok(())
            }
        }
    }

    fn responder(&self, call: &Call, caller: Caller, _fee: Option<Fee>) -> Responder {
        Responder {
            caller: Some(caller),
            has_effect: has_effect(call),
            pass: self.pass.clone(),
            _fee,
        }
    }

    fn turn_away(&self, call: &Call, refusal: Error, caller: Caller) {
        self.service.turned_away(call, refusal.code);
        caller.answer(Err(refusal));
    }

    pub(crate) async fn call(self: &Arc<Self>, request: Request, wire_bytes: usize) -> Parcel {
        let (sender, answer) = oneshot::channel();
        self.submit(request, wire_bytes, Caller::Waiting(sender, Arc::clone(self)));
        answer.await.unwrap_or_else(|_| Err(Error::new(Code::Unknown, "the call was lost")))
    }
}

/// Counts what is written to it.
struct Counter(usize);

impl io::Write for Counter {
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
