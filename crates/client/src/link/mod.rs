//! One session with one gateway. A link never reconnects: when it fails, so do its requests.
//!
//! Nothing is sent until the gateway has answered a ping. The kernel accepts connections for a
//! paused process, and a write sent to one would have an unknown outcome for no reason.

mod access;
mod driver;
mod probe;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::task::Waker;
use std::time::Duration;

use meridian_api::frames;
use meridian_api::proto::{self, SESSION_REQUESTS};
use meridian_model::api::{Call, CallRequest, CallResponse, Code, Error};
use meridian_model::shedding::{DRAWS, Level, Priority, Stage, Ticket};
use meridian_model::{Key, Stamp};
use tokio::sync::{Mutex as AsyncMutex, Notify, Semaphore, SemaphorePermit, oneshot};
use tokio::task::AbortHandle;
use tokio::time::Instant;

pub(crate) use self::access::Access;
pub(crate) use self::probe::PingResult;
use self::probe::PingState;
use crate::lock;

/// Room for most requests, so that their buffer is allocated once.
const REQUEST_BYTES: usize = 1 << 10;
/// A link with this many requests unanswered sends them in batches, since a packet costs a gateway
/// more than a call does.
const BATCH_THRESHOLD: usize = 48;
/// The time between such batches. Plain writes can afford more, as the gateway batches them anyway.
const WRITE_BATCH_DELAY: Duration = Duration::from_millis(4);
const BATCH_DELAY: Duration = Duration::from_millis(1);

/// A gateway counts as overloaded for this long after such a refusal, or an answer that says it is busy.
const OVERLOADED_FOR: Duration = Duration::from_secs(5);
/// Without an answer for this long the level is forgotten, so that calls go out and bring a new one.
const LEVEL_LIFE: Duration = Duration::from_secs(1);

/// An older stamp is not given to a new request, which might then be taken for a forgotten one.
const STAMP_LIFE: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkTiming {
    /// The pause before dialling.
    pub delay: Duration,
    /// How long the gateway has to accept the connection, and to answer each ping.
    pub timeout: Duration,
    /// How long an unused link stays open. `None` is for a day.
    pub linger: Option<Duration>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) enum LinkPhase {
    #[default]
    Dialling,
    Up,
    /// A ping is overdue. It is still open, and is up again as soon as the gateway sends anything.
    Silent,
    /// Closed without ever being up.
    Unreachable,
    /// The same, though the gateway's machine took the connection. It may only be busy.
    Unanswered,
    /// Closed by the gateway, or by an error.
    Broken,
    /// Closed because nobody needed it.
    Unused,
}

/// Where the ids that are sent on a link are remembered.
#[derive(Clone, Debug, Default)]
pub(crate) struct IdScope {
    /// As the gateway names it.
    pub region: Option<Key>,
    pub holder: Option<Key>,
    /// In a request's scope, this is set only if every send that may have run had it.
    pub token: Option<meridian_model::Token>,
}

/// The connection is closed when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct GatewayLink {
    shared: Arc<LinkShared>,
    _driver: Arc<AbortOnDrop>,
}

struct AbortOnDrop(AbortHandle);

impl Drop for AbortOnDrop {
    fn drop(&mut self) {
        self.0.abort();
    }
}

pub(crate) type GatewayAnswer = Result<CallResponse, Error>;

/// What callers and the driver's task both use.
struct LinkShared {
    address: Arc<str>,
    /// One for each further request that the gateway would read. There are none until the link is
    /// up, and the semaphore closes with the link.
    permits: Semaphore,
    state: Mutex<LinkState>,
    /// Notified when a probe ends.
    probe_result: Notify,
    /// Notified when the link falls silent, and when that ends.
    silence: Notify,
    stamp_fetch: AsyncMutex<()>,
}

#[derive(Default)]
struct LinkState {
    phase: LinkPhase,
    scope: IdScope,
    /// That of the latest answer, and when it came.
    stamp: Option<(Stamp, Instant)>,
    why_closed: Option<Box<Error>>,
    /// Whole frames, for the driver to take.
    outgoing: Vec<u8>,
    /// How long after its previous send the driver must send `outgoing`.
    batch_delay: Duration,
    /// The tag of the latest request. It starts at that of a ping, which no request may have.
    last_tag: u64,
    /// By tag. A request stays here until it is answered, even if its caller stops waiting.
    unanswered: BTreeMap<u64, oneshot::Sender<GatewayAnswer>>,
    probe: PingState,
    /// The level on the latest answer, if that had one, and when it came.
    level: Option<(Level, Instant)>,
    /// When the gateway last refused a call for overload, said that it is busy, or ended a silence.
    overloaded: Option<Instant>,
    driver: Option<Waker>,
}

/// The right to send one request.
pub(crate) struct SendPermit<'a> {
    shared: &'a LinkShared,
    permit: SemaphorePermit<'a>,
}

impl GatewayLink {
    pub(crate) fn open(address: Arc<str>, access: Access, timing: LinkTiming) -> Self {
        let (permits, state, probe_result) = (Semaphore::new(0), Mutex::default(), Notify::new());
        let (silence, stamp_fetch) = Default::default();
        let shared =
            Arc::new(LinkShared { address, permits, state, probe_result, silence, stamp_fetch });
        let _driver = Arc::new(AbortOnDrop(driver::spawn(shared.clone(), access, timing)));
        Self { shared, _driver }
    }

    pub(crate) fn address(&self) -> &Arc<str> {
        &self.shared.address
    }

    pub(crate) fn phase(&self) -> LinkPhase {
        lock(&self.shared.state).phase
    }

    /// Waits until it is [silent](LinkPhase::Silent), or until it is not.
    pub(crate) async fn until_silent(&self, is_silent: bool) {
        loop {
            let changed = self.shared.silence.notified();
            if (self.phase() == LinkPhase::Silent) == is_silent {
                return;
            }
            changed.await;
        }
    }

    /// Why a call has left it.
    pub(crate) fn silence(&self) -> Error {
        Error::new(Code::Unavailable, format!("gateway {}: it does not answer", self.address()))
    }

    /// Closes it unless it has come up, so that the calls which wait for it look for another.
    pub(crate) fn cancel_dial(&self) {
        if self.phase() == LinkPhase::Dialling {
            self.shared.close(LinkPhase::Unused, "another has answered first");
        }
    }

    /// Known once the link is up.
    pub(crate) fn scope(&self) -> IdScope {
        lock(&self.shared.state).scope.clone()
    }

    pub(crate) fn recent_stamp(&self) -> Option<Stamp> {
        let (stamp, heard) = lock(&self.shared.state).stamp?;
        (heard.elapsed() < STAMP_LIFE).then_some(stamp)
    }

    /// Held by the call that is asking the gateway for a stamp.
    pub(crate) fn stamp_fetch(&self) -> &AsyncMutex<()> {
        &self.shared.stamp_fetch
    }

    pub(crate) fn unanswered(&self) -> usize {
        lock(&self.shared.state).unanswered.len()
    }

    /// Such a gateway is likely to be slow, and the others as busy.
    pub(crate) fn is_overloaded(&self) -> bool {
        lock(&self.shared.state).is_overloaded(Instant::now())
    }

    pub(crate) fn is(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.shared, &other.shared)
    }

    /// Waits until the link is up and the gateway would read one more request.
    pub(crate) async fn reserve(&self) -> Result<SendPermit<'_>, Error> {
        let shared = &*self.shared;
        let permit = shared.permits.acquire().await.map_err(|_| shared.why_closed())?;
        Ok(SendPermit { shared, permit })
    }
}

impl<'a> SendPermit<'a> {
    /// If this fails, nothing was sent: the request is invalid, the link has closed, or the gateway's
    /// level says [`Code::Overloaded`]. The future fails if the link closes before the answer comes.
    pub(crate) fn send(
        self,
        request: &CallRequest,
        stage: Stage,
        timeout: Duration,
    ) -> Result<impl Future<Output = Result<GatewayAnswer, Error>> + use<'a>, Error> {
        let Self { shared, permit } = self;
        let mut state = lock(&shared.state);
        if let Some(error) = &state.why_closed {
            return Err((**error).clone());
        }
        let ticket = state.ticket(&request.call, stage)?;
        let tag = state.last_tag + 1;
        let delay = match request.call {
            _ if SESSION_REQUESTS - shared.permits.available_permits() < BATCH_THRESHOLD => {
                Duration::ZERO
            }
            Call::Write { .. } => WRITE_BATCH_DELAY,
            _ => BATCH_DELAY,
        };
        let is_sooner = state.outgoing.is_empty() || delay < state.batch_delay;
        state.outgoing.reserve(REQUEST_BYTES);
        frames::put_ticketed_request(tag, request, timeout, ticket, &mut state.outgoing)?;
        let (sender, answer) = oneshot::channel();
        state.last_tag = tag;
        state.unanswered.insert(tag, sender);
        state.batch_delay = if is_sooner { delay } else { state.batch_delay };
        let driver = state.driver.take_if(|_| is_sooner);
        drop(state);
        driver.into_iter().for_each(Waker::wake);
        // The permit stays taken until the gateway answers, even if the caller stops waiting.
        permit.forget();
        Ok(async move { answer.await.map_err(|_| shared.why_closed()) })
    }
}

impl LinkState {
    /// What to send with a call, or its refusal if the gateway's level sheds it.
    fn ticket(&self, call: &Call, marked: Stage) -> Result<Ticket, Error> {
        let stage = Stage::of(call, marked);
        let Some((level, _)) = self.level.filter(|(_, heard)| heard.elapsed() < LEVEL_LIFE) else {
            return Ok(Ticket { stage, draw: None });
        };
        let draw = rand::random_range(0..DRAWS);
        level.admit(Priority::of_call(call, stage), draw)?;
        Ok(Ticket { stage, draw: Some(draw) })
    }

    fn is_overloaded(&self, at: Instant) -> bool {
        self.overloaded.is_some_and(|refused| at < refused + OVERLOADED_FOR)
    }
}

impl LinkShared {
    fn mark_up(&self) {
        let phase = &mut lock(&self.state).phase;
        if *phase == LinkPhase::Dialling {
            *phase = LinkPhase::Up;
            self.permits.add_permits(SESSION_REQUESTS);
        }
    }

    fn set_silent(&self, is_silent: bool) {
        let mut state = lock(&self.state);
        match (state.phase, is_silent) {
            (LinkPhase::Up, true) => state.phase = LinkPhase::Silent,
            // It was only slow, and is likely to be so again.
            (LinkPhase::Silent, false) => {
                (state.phase, state.overloaded) = (LinkPhase::Up, Some(Instant::now()));
            }
            _ => return,
        }
        drop(state);
        self.silence.notify_waiters();
    }

    fn answer(&self, tag: u64, body: &[u8]) {
        let request = lock(&self.state).unanswered.remove(&tag);
        let Some(caller) = request else { return };
        self.permits.add_permits(1);
        let (answer, level) = (frames::read_answer(body), proto::decode_level(body));
        let mut state = lock(&self.state);
        state.level = level.map(|level| (level, Instant::now()));
        state.overloaded = state.level.map(|(_, heard)| heard).or(state.overloaded);
        match &answer {
            Err(error) if error.code == Code::Overloaded => state.overloaded = Some(Instant::now()),
            Err(error) if error.region_wide => {}
            // The stamp may be what was wrong.
            Err(_) | Ok(CallResponse { stamp: None, .. }) => state.stamp = None,
            Ok(CallResponse { stamp: Some(stamp), .. }) => {
                state.stamp = Some((*stamp, Instant::now()));
            }
        }
        drop(state);
        // The caller may have stopped waiting.
        let _ = caller.send(answer);
    }

    fn close(&self, phase: LinkPhase, why: &str) {
        self.close_with(phase, Code::Unavailable, why);
    }

    /// Fails every unanswered request. Only the first call has any effect.
    fn close_with(&self, phase: LinkPhase, code: Code, why: &str) {
        let mut state = lock(&self.state);
        let phase = match state.phase {
            LinkPhase::Dialling if phase != LinkPhase::Unanswered => LinkPhase::Unreachable,
            LinkPhase::Dialling | LinkPhase::Up | LinkPhase::Silent => phase,
            _ => return,
        };
        let why = Error::new(code, format!("gateway {}: {why}", self.address));
        (state.phase, state.why_closed) = (phase, Some(Box::new(why)));
        (state.outgoing, state.driver) = (Vec::new(), None);
        let callers = std::mem::take(&mut state.unanswered);
        drop(state);
        self.permits.close();
        drop(callers);
    }

    fn why_closed(&self) -> Error {
        *lock(&self.state).why_closed.clone().expect("the reason is set before any request fails")
    }
}
