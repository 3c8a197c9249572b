//! The hand-over between connections and the gateway.
//!
//! Every job is answered exactly once: a [`Responder`] that is dropped answers for itself. Every
//! call is charged to one allowance from before it is handed over until it is answered.

use std::sync::Arc;
use std::time::Duration;

use meridian_api::has_effect;
use meridian_model::Cluster;
use meridian_model::api::{Code, Error, Request, Response};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::outbox::Outbox;

/// What a call is charged on top of its size on the wire.
const CALL_BYTES: usize = 2 << 10;

pub(crate) type Answer = Result<Response, Error>;

/// What the API is served from.
pub trait Service: Send + Sync + 'static {
    /// Passes the job to the gateway's task. It must not block.
    fn submit(&self, job: Job);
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
    _charge: OwnedSemaphorePermit,
}

pub(crate) enum Caller {
    Waiting(oneshot::Sender<Answer>),
    Session { outbox: Arc<Outbox>, tag: u64 },
}

impl Caller {
    fn answer(self, answer: Answer) {
        match self {
            // A caller that has hung up needs no answer.
            Self::Waiting(sender) => drop(sender.send(answer)),
            Self::Session { outbox, tag } => outbox.push(tag, answer),
        }
    }
}

impl Responder {
    /// Never blocks, and leaves the encoding to the connection's task.
    pub fn send(mut self, answer: Result<Response, Error>) {
        if let Some(caller) = self.caller.take() {
            caller.answer(answer);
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

/// What every connection shares.
pub(crate) struct Front {
    pub cluster: Arc<Cluster>,
    pub service: Box<dyn Service>,
    allowance: Arc<Semaphore>,
}

impl Front {
    pub(crate) fn new(cluster: Arc<Cluster>, service: impl Service, bytes: usize) -> Arc<Self> {
        let allowance = Arc::new(Semaphore::new(bytes));
        Arc::new(Self { cluster, service: Box::new(service), allowance })
    }

    pub(crate) fn charge(&self, bytes: usize) -> Result<OwnedSemaphorePermit, Error> {
        let bytes = u32::try_from(bytes).unwrap_or(u32::MAX);
        let charge = self.allowance.clone().try_acquire_many_owned(bytes);
        charge.map_err(|_| overloaded("the gateway has too many calls in progress"))
    }

    pub(crate) fn outbox(&self) -> Arc<Outbox> {
        Arc::new(Outbox::new(self.allowance.clone()))
    }

    pub(crate) fn submit(&self, request: Request, wire_bytes: usize, caller: Caller) {
        match self.charge(CALL_BYTES + wire_bytes) {
            Ok(_charge) => {
                let has_effect = has_effect(&request.call);
                let responder = Responder { caller: Some(caller), has_effect, _charge };
                self.service.submit(Job::Call(request, responder));
            }
            Err(refusal) => caller.answer(Err(refusal)),
        }
    }

    pub(crate) async fn call(&self, request: Request, wire_bytes: usize) -> Answer {
        let (sender, answer) = oneshot::channel();
        self.submit(request, wire_bytes, Caller::Waiting(sender));
        answer.await.unwrap_or_else(|_| Err(Error::new(Code::Unknown, "the call was lost")))
    }
}

pub(crate) fn overloaded(why: &str) -> Error {
    Error::new(Code::Overloaded, why).retry_after(Duration::from_millis(100))
}
