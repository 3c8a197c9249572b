//! One session with one gateway. A link never reconnects: when it fails, so do its requests.
//!
//! Nothing is sent until the gateway has answered a ping. The kernel accepts connections for a
//! paused process, and a request sent to one would be in doubt for no reason.

mod access;
mod driver;
mod in_flight;
mod probe;
#[cfg(test)]
mod tests;

use std::pin::Pin;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use meridian_api::frames;
use meridian_api::proto::SESSION_REQUESTS;
use meridian_model::api::{Call, CallRequest, Code, Error};
use tokio::sync::{Notify, Semaphore, SemaphorePermit};
use tokio::task::AbortHandle;

pub(crate) use self::access::Access;
use self::in_flight::{InFlight, LinkResponse};
pub(crate) use self::probe::PingResult;
use self::probe::PingState;
use crate::lock;

/// Room for most requests, so that their buffer is allocated once.
const REQUEST_BYTES: usize = 1 << 10;
/// A link with this many requests unanswered sends them in rounds, since a packet costs a gateway
/// more than a call does. A plain write waits longer for its batch than for either.
const BATCH_THRESHOLD: usize = 48;
const WRITE_ROUND: Duration = Duration::from_millis(4);
const ROUND: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkTiming {
    /// Before dialling.
    pub delay: Duration,
    /// For the gateway to accept the connection, and to answer each ping.
    pub timeout: Duration,
    /// Close after being unused for this long.
    pub linger: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum LinkPhase {
    #[default]
    Dialling,
    Up,
    /// Closed without ever being up.
    Unreachable,
    /// Closed because a ping went unanswered.
    Silent,
    /// Closed by the gateway, or by an error.
    Broken,
    /// Closed because nobody needed it.
    Unused,
}

/// The connection is closed when the last clone is dropped.
pub(crate) struct GatewayLink(Arc<LinkShared>);

impl Clone for GatewayLink {
    fn clone(&self) -> Self {
        self.0.clones.fetch_add(1, Ordering::Relaxed);
        Self(Arc::clone(&self.0))
    }
}

impl Drop for GatewayLink {
    fn drop(&mut self) {
        if self.0.clones.fetch_sub(1, Ordering::AcqRel) == 1 {
            self.0.task.get().into_iter().for_each(AbortHandle::abort);
        }
    }
}

/// What callers and the driver's task both use.
struct LinkShared {
    address: Arc<str>,
    clones: AtomicUsize,
    task: OnceLock<AbortHandle>,
    /// For unanswered requests: none until the link is up, and closed with it.
    permits: Semaphore,
    state: Mutex<LinkState>,
    /// Of the end of a probe.
    probe_result: Notify,
}

#[derive(Default)]
struct LinkState {
    phase: LinkPhase,
    why_closed: Option<Box<Error>>,
    /// Whole frames, for the driver to take.
    outgoing: Vec<u8>,
    /// How long after its last send it must take them.
    round: Duration,
    in_flight: InFlight,
    probe: PingState,
    driver: Option<Waker>,
}

/// The right to send one request.
pub(crate) struct SendPermit<'a> {
    shared: &'a LinkShared,
    permit: SemaphorePermit<'a>,
}

/// Fails if the link closes before the answer has come.
pub(crate) struct PendingResponse<'a> {
    shared: &'a LinkShared,
    /// `None` once the answer has been taken.
    tag: Option<u64>,
}

impl GatewayLink {
    pub(crate) fn open(address: Arc<str>, access: Access, timing: LinkTiming) -> Self {
        let (permits, state, task) = (Semaphore::new(0), Mutex::default(), OnceLock::new());
        let (clones, probe_result) = (1.into(), Notify::new());
        let shared = Arc::new(LinkShared { address, clones, task, permits, state, probe_result });
        shared.task.get_or_init(|| driver::spawn(shared.clone(), access, timing));
        Self(shared)
    }

    pub(crate) fn address(&self) -> &Arc<str> {
        &self.0.address
    }

    pub(crate) fn phase(&self) -> LinkPhase {
        lock(&self.0.state).phase
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Waits until the link is up and the gateway would read one more request.
    pub(crate) async fn reserve(&self) -> Result<SendPermit<'_>, Error> {
        let shared = &*self.0;
        let permit = shared.permits.acquire().await.map_err(|_| shared.why_closed())?;
        Ok(SendPermit { shared, permit })
    }
}

impl<'a> SendPermit<'a> {
    /// If this fails, nothing was sent.
    pub(crate) fn send(
        self,
        request: &CallRequest,
        timeout: Duration,
    ) -> Result<PendingResponse<'a>, Error> {
        let Self { shared, permit } = self;
        let mut state = lock(&shared.state);
        if let Some(error) = &state.why_closed {
            return Err((**error).clone());
        }
        let tag = state.in_flight.next_tag();
        let round = match request.call {
            _ if SESSION_REQUESTS - shared.permits.available_permits() < BATCH_THRESHOLD => {
                Duration::ZERO
            }
            Call::Write { .. } => WRITE_ROUND,
            _ => ROUND,
        };
        let is_sooner = state.outgoing.is_empty() || round < state.round;
        state.outgoing.reserve(REQUEST_BYTES);
        frames::put_request(tag, request, timeout, &mut state.outgoing)?;
        state.in_flight.wait();
        state.round = if is_sooner { round } else { state.round };
        let driver = state.driver.take_if(|_| is_sooner);
        drop(state);
        driver.into_iter().for_each(Waker::wake);
        // The room is taken until the gateway answers, even if the caller stops waiting.
        permit.forget();
        Ok(PendingResponse { shared, tag: Some(tag) })
    }
}

impl Future for PendingResponse<'_> {
    type Output = Result<LinkResponse, Error>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        let (mut state, tag) = (lock(&self.shared.state), self.tag.expect("it has not finished"));
        match (state.in_flight.take(tag, context.waker()), &state.why_closed) {
            (Poll::Ready(answer), _) => {
                self.tag = None;
                Poll::Ready(Ok(answer))
            }
            (Poll::Pending, Some(error)) => Poll::Ready(Err((**error).clone())),
            (Poll::Pending, None) => Poll::Pending,
        }
    }
}

impl Drop for PendingResponse<'_> {
    fn drop(&mut self) {
        if let Some(tag) = self.tag {
            lock(&self.shared.state).in_flight.abandon(tag);
        }
    }
}

impl LinkShared {
    fn come_up(&self) {
        lock(&self.state).phase = LinkPhase::Up;
        self.permits.add_permits(SESSION_REQUESTS);
    }

    fn answer(&self, tag: u64, body: &[u8]) {
        let answer = frames::read_answer(body);
        let caller = lock(&self.state).in_flight.answer(tag, answer);
        if let Some(caller) = caller {
            self.permits.add_permits(1);
            caller.into_iter().for_each(Waker::wake);
        }
    }

    fn close(&self, phase: LinkPhase, why: &str) {
        self.close_with(phase, Code::Unavailable, why);
    }

    /// Only the first call counts.
    fn close_with(&self, phase: LinkPhase, code: Code, why: &str) {
        let mut state = lock(&self.state);
        let phase = match state.phase {
            LinkPhase::Dialling => LinkPhase::Unreachable,
            LinkPhase::Up => phase,
            _ => return,
        };
        let why = Error::new(code, format!("gateway {}: {why}", self.address));
        (state.phase, state.why_closed) = (phase, Some(Box::new(why)));
        (state.outgoing, state.driver) = (Vec::new(), None);
        let callers = state.in_flight.callers();
        drop(state);
        self.permits.close();
        callers.into_iter().for_each(Waker::wake);
    }

    fn why_closed(&self) -> Error {
        *lock(&self.state).why_closed.clone().expect("a link says why before it fails anyone")
    }
}
