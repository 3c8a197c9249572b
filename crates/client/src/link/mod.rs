//! One session with one gateway. A link never reconnects: when it fails, so do its requests.
//!
//! Nothing is sent until the gateway has answered a ping. The kernel accepts connections for a
//! paused process, and a request sent to one would be in doubt for no reason.

mod access;
mod driver;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::time::Duration;

use meridian_api::frames::{self, PING};
use meridian_api::proto::SESSION_REQUESTS;
use meridian_model::api::{Code, Error, Request, Response};
use tokio::sync::{Semaphore, SemaphorePermit, oneshot};

pub(crate) use self::access::Access;
use crate::lock;

/// Room for most requests, so that their buffer is allocated once.
const REQUEST_BYTES: usize = 1 << 10;

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timing {
    /// Before dialling.
    pub delay: Duration,
    /// For the gateway to accept the connection, and to answer each ping.
    pub patience: Duration,
    /// Close after being unused for this long.
    pub linger: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum Phase {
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
#[derive(Clone)]
pub(crate) struct Link(Arc<Handle>);

struct Handle {
    shared: Arc<Shared>,
    driver: tokio::task::AbortHandle,
}

impl Drop for Handle {
    fn drop(&mut self) {
        self.driver.abort();
    }
}

/// What callers and the driver's task both use.
struct Shared {
    address: Arc<str>,
    /// Places for unanswered requests: none until the link is up, and closed with it.
    room: Semaphore,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    phase: Phase,
    why_closed: Option<Error>,
    /// Whole frames, for the driver to take.
    outgoing: Vec<u8>,
    sent: u64,
    unanswered: BTreeMap<u64, oneshot::Sender<Result<Response, Error>>>,
    driver: Option<Waker>,
}

/// The right to send one request.
pub(crate) struct Room<'a> {
    shared: &'a Shared,
    permit: SemaphorePermit<'a>,
}

impl Link {
    pub(crate) fn open(address: Arc<str>, access: Access, timing: Timing) -> Self {
        let shared = Arc::new(Shared { address, room: Semaphore::new(0), state: Mutex::default() });
        let driver = driver::spawn(shared.clone(), access, timing);
        Self(Arc::new(Handle { shared, driver }))
    }

    pub(crate) fn address(&self) -> &Arc<str> {
        &self.0.shared.address
    }

    pub(crate) fn phase(&self) -> Phase {
        lock(&self.0.shared.state).phase
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }

    /// Waits until the link is up and the gateway would read one more request.
    pub(crate) async fn reserve(&self) -> Result<Room<'_>, Error> {
        let shared = &*self.0.shared;
        let permit = shared.room.acquire().await.map_err(|_| shared.why_closed())?;
        Ok(Room { shared, permit })
    }
}

impl<'a> Room<'a> {
    /// If this fails, nothing was sent. The future fails if the link closes before an answer.
    pub(crate) fn send(
        self,
        request: &Request,
        timeout: Duration,
    ) -> Result<impl Future<Output = Result<Result<Response, Error>, Error>> + use<'a>, Error> {
        let Self { shared, permit } = self;
        let (sender, answer) = oneshot::channel();
        let mut state = lock(&shared.state);
        if let Some(error) = &state.why_closed {
            return Err(error.clone());
        }
        state.sent += 1;
        let tag = PING + state.sent;
        state.outgoing.reserve(REQUEST_BYTES);
        frames::put_request(tag, request, timeout, &mut state.outgoing)?;
        state.unanswered.insert(tag, sender);
        let driver = state.driver.take();
        drop(state);
        driver.into_iter().for_each(Waker::wake);
        // The place is taken until the gateway answers, even if the caller stops waiting.
        permit.forget();
        Ok(async { answer.await.map_err(|_| shared.why_closed()) })
    }
}

impl Shared {
    fn come_up(&self) {
        lock(&self.state).phase = Phase::Up;
        self.room.add_permits(SESSION_REQUESTS);
    }

    fn answer(&self, tag: u64, body: &[u8]) {
        let caller = lock(&self.state).unanswered.remove(&tag);
        if let Some(caller) = caller {
            self.room.add_permits(1);
            // A caller that has stopped waiting needs no answer.
            drop(caller.send(frames::read_answer(body)));
        }
    }

    fn close(&self, phase: Phase, why: &str) {
        self.close_with(phase, Code::Unavailable, why);
    }

    /// Only the first call counts.
    fn close_with(&self, phase: Phase, code: Code, why: &str) {
        let mut state = lock(&self.state);
        let phase = match state.phase {
            Phase::Dialling => Phase::Unreachable,
            Phase::Up => phase,
            _ => return,
        };
        let why = Error::new(code, format!("gateway {}: {why}", self.address));
        *state = State { phase, why_closed: Some(why), ..State::default() };
        self.room.close();
    }

    fn why_closed(&self) -> Error {
        lock(&self.state).why_closed.clone().expect("a link says why before it fails anyone")
    }
}
