//! Charges an HTTP/2 connection for what it takes beyond its [fixed cost](crate::front::CONNECTION_BYTES).
//!
//! The HTTP library tells nobody what it holds, so each part is bounded from outside:
//!
//! | what | until | with no room |
//! |---|---|---|
//! | a stream | the socket has taken its answer | it is refused |
//! | requests that wait in the flow-control window | they have been read | the body that is furthest behind ends as refused |
//! | the library's tables, which never shrink | the connection ends, as an idle one is asked to when room is short | it is closed |
//!
//! The first two leave a quarter of the budget for the last. The library drops answers and wakes
//! readers under its own lock, so neither of those takes ours.

use std::collections::BTreeMap;
use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use axum::body::{Body, BodyDataStream, HttpBody};
use axum::response::Response;
use bytes::Bytes;
use futures_util::task::AtomicWaker;
use futures_util::{Stream, StreamExt};
use http_body_util::BodyExt;
use meridian_model::api::Error;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SetOnce};
use tokio::time::sleep;

use crate::front::auth::ConnectionAuth;
use crate::front::bridge::memory::{MemoryCharge, with_charge};
use crate::front::wire::errors::overloaded;
use crate::lock;

/// Watches on one connection. More are refused: a client queues its calls once all the streams are
/// taken, and a watch may never end.
const WATCHES: usize = 4_000;
/// Calls and watches in progress on one connection.
pub(crate) const STREAMS: usize = WATCHES + 256;
/// What a client may send ahead of what has been read.
pub(crate) const WINDOW_BYTES: usize = 1 << 20;
/// About what a stream takes, with its task and a small answer; and one that has been refused.
const STREAM_BYTES: usize = 4 << 10;
const REFUSAL_BYTES: usize = 1 << 10;
const FREE_STREAMS: usize = 8;
/// What a stream, and a frame that waits, take in the library's tables.
const SLOT_BYTES: usize = 1 << 10;
const FRAME_BYTES: usize = 256;
/// The library closes a connection that has more waiting.
const MOST_FRAMES: usize = 6 << 10;
/// The tables and the waiting requests are charged for in steps, of which the first is free.
const STEP_BYTES: usize = 32 << 10;
const IDLE_CHECK_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct StreamMeter {
    free_streams: Arc<Semaphore>,
    watches: Arc<Semaphore>,
    open: Arc<AtomicUsize>,
    /// The socket took none of the latest write.
    is_blocked: AtomicBool,
    /// Set once its tables have been charged for.
    has_grown: SetOnce<()>,
    state: Mutex<MeterState>,
}

#[derive(Default)]
struct MeterState {
    /// Streams that have opened while the socket was blocked. They may have left headers unsent.
    unflushed: usize,
    bodies: BTreeMap<u64, Backlog>,
    last_body: u64,
    counter: DataFrameCounter,
    /// At least as many as wait in the bodies.
    frames: usize,
    /// The most streams and frames that the tables have held.
    peaks: (usize, usize),
    for_tables: Vec<MemoryCharge>,
    for_backlogs: Vec<MemoryCharge>,
}

/// Follows the frames' headers in what a connection receives.
#[derive(Default)]
struct DataFrameCounter {
    has_begun: bool,
    header: [u8; 9],
    filled: usize,
    to_skip: usize,
}

/// One request's body. A frame that waits keeps the buffer that it was read into, so the body is
/// charged for all that its connection has received since the oldest such frame can have come.
struct Backlog {
    /// `None` once it has been cut off.
    pieces: Option<BodyDataStream>,
    reader: Arc<BodyWaker>,
    /// What the connection received in the previous round, and in this one. A round ends when a
    /// window's worth has been `taken`, so nothing that waits is older than that.
    received: [usize; 2],
    taken: usize,
}

/// Notes that something has come for a body, whose reader may be busy with an unread answer.
struct BodyWaker {
    is_behind: AtomicBool,
    task: AtomicWaker,
}

struct MeteredBody(Arc<ConnectionAuth>, u64);

/// Held by a stream's task, and by each part of its answer.
pub(crate) struct StreamCharge {
    pub refusal: Option<Error>,
    open: Arc<AtomicUsize>,
    _free: Option<OwnedSemaphorePermit>,
    _charges: (Option<MemoryCharge>, Option<MemoryCharge>),
}

impl Default for StreamMeter {
    fn default() -> Self {
        let (open, is_blocked, has_grown, state) = Default::default();
        let free_streams = Semaphore::new(FREE_STREAMS).into();
        let watches = Semaphore::new(WATCHES).into();
        Self { free_streams, watches, open, is_blocked, has_grown, state }
    }
}

impl ConnectionAuth {
    /// Charges for a request that has just come, and from now on for what waits of its `body`.
    pub(crate) fn open_stream(self: &Arc<Self>, body: &mut Body) -> StreamCharge {
        let (meter, mut state) = (&self.streams, lock(&self.streams.state));
        state.unflushed = if meter.is_blocked.load(Relaxed) { state.unflushed + 1 } else { 0 };
        let streams = meter.open.fetch_add(1, Relaxed) + 1 + state.unflushed;
        self.grow_tables(&mut state, streams);
        if !body.is_end_stream() {
            state.last_body += 1;
            let (number, metered) = (state.last_body, MeteredBody(self.clone(), state.last_body));
            let pieces = std::mem::replace(body, Body::from_stream(metered)).into_data_stream();
            state.bodies.insert(number, Backlog::new(pieces));
        }
        let _free = Arc::clone(&meter.free_streams).try_acquire_owned().ok();
        let (mut _charges, mut refusal) = ((None, None), None);
        if let Some(budget) = _free.is_none().then(|| self.stream_budget()).flatten() {
            _charges.0 = budget.charge_within_part(STREAM_BYTES);
            if _charges.0.is_none() {
                (_charges.1, refusal) = (budget.charge(REFUSAL_BYTES), Some(no_room()));
            }
            if let (None, None) = _charges {
                self.disconnector.hang_up();
            }
        }
        StreamCharge { refusal, open: Arc::clone(&meter.open), _free, _charges }
    }

    /// To be held for as long as a watch lasts.
    pub(crate) fn place_for_watch(&self) -> Result<OwnedSemaphorePermit, Error> {
        let full =
            |_| overloaded(&format!("a connection may have {WATCHES} watches; open another"));
        Arc::clone(&self.streams.watches).try_acquire_owned().map_err(full)
    }

    /// Waits until it is idle, and its tables take room that is running short.
    pub(crate) async fn is_wasteful(&self) {
        self.streams.has_grown.wait().await;
        loop {
            sleep(IDLE_CHECK_EVERY).await;
            let is_idle = self.streams.open.load(Relaxed) == 0;
            if is_idle && self.stream_budget().is_some_and(|budget| budget.is_crowded()) {
                return;
            }
        }
    }

    pub(crate) fn has_written(&self, is_blocked: bool) {
        self.streams.is_blocked.store(is_blocked, Relaxed);
    }

    pub(crate) fn has_received(&self, bytes: &[u8]) {
        let mut state = lock(&self.streams.state);
        let waiting = if state.backlog() == 0 { 0 } else { state.frames };
        state.frames = waiting + state.counter.count(bytes);
        self.grow_tables(&mut state, 0);
        for body in state.bodies.values_mut() {
            if !body.reader.is_behind.load(Relaxed) {
                (body.received, body.taken) = ([0; 2], 0);
            }
            body.received[1] += bytes.len();
        }
        while state.backlog() / STEP_BYTES > state.for_backlogs.len()
            && let Some(budget) = self.stream_budget()
        {
            if let Some(charge) = budget.charge_within_part(STEP_BYTES) {
                state.for_backlogs.push(charge);
            } else {
                let furthest = state.bodies.values_mut().max_by_key(|body| body.bytes());
                let furthest = furthest.expect("some body is behind");
                furthest.pieces = None;
                furthest.reader.task.wake();
                state.release();
            }
        }
    }

    fn grow_tables(&self, state: &mut MeterState, streams: usize) {
        state.peaks.0 = state.peaks.0.max(streams.min(STREAMS));
        state.peaks.1 = state.peaks.1.max(state.frames.min(MOST_FRAMES));
        let bytes = state.peaks.0 * SLOT_BYTES + state.peaks.1 * FRAME_BYTES;
        // Small charges, which may take the last of the budget.
        while bytes.saturating_sub(STEP_BYTES) > state.for_tables.len() * STREAM_BYTES
            && let Some(budget) = self.stream_budget()
        {
            let Some(charge) = budget.charge(STREAM_BYTES) else {
                return self.disconnector.hang_up();
            };
            state.for_tables.push(charge);
            let _ = self.streams.has_grown.set(());
        }
    }
}

impl MeterState {
    fn backlog(&self) -> usize {
        self.bodies.values().map(Backlog::bytes).max().unwrap_or(0)
    }

    fn release(&mut self) {
        if !self.for_backlogs.is_empty() {
            self.for_backlogs.truncate(self.backlog() / STEP_BYTES);
        }
    }
}

impl DataFrameCounter {
    fn count(&mut self, mut bytes: &[u8]) -> usize {
        const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
        let mut frames = 0;
        loop {
            let skipped = self.to_skip.min(bytes.len());
            self.to_skip -= skipped;
            let Some((byte, rest)) = bytes[skipped..].split_first() else { return frames };
            (self.header[self.filled], bytes) = (*byte, rest);
            self.filled = (self.filled + 1) % self.header.len();
            if self.filled > 0 {
                continue;
            }
            let [a, b, c, kind, ..] = self.header;
            self.to_skip = if std::mem::replace(&mut self.has_begun, true) {
                frames += usize::from(kind == 0);
                u32::from_be_bytes([0, a, b, c]) as usize
            } else {
                PREFACE.strip_prefix(&self.header).map_or(usize::MAX, <[u8]>::len)
            };
        }
    }
}

impl Backlog {
    fn new(pieces: BodyDataStream) -> Self {
        let reader = BodyWaker { is_behind: true.into(), task: AtomicWaker::new() }.into();
        Self { pieces: Some(pieces), reader, received: [0; 2], taken: 0 }
    }

    fn bytes(&self) -> usize {
        let waits = self.pieces.is_some() && self.reader.is_behind.load(Relaxed);
        if waits { (self.received[0] + self.received[1]).saturating_sub(self.taken) } else { 0 }
    }
}

impl Wake for BodyWaker {
    fn wake(self: Arc<Self>) {
        self.is_behind.store(true, Relaxed);
        self.task.wake();
    }
}

impl Stream for MeteredBody {
    type Item = Result<Bytes, axum::BoxError>;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let state = &mut *lock(&self.0.streams.state);
        let body = state.bodies.get_mut(&self.1).expect("it is kept until it is dropped");
        let Some(pieces) = &mut body.pieces else {
            return Poll::Ready(Some(Err(no_room().into())));
        };
        body.reader.task.register(context.waker());
        body.reader.is_behind.store(false, Relaxed);
        let waker = Waker::from(Arc::clone(&body.reader));
        let polled = pieces.poll_next_unpin(&mut Context::from_waker(&waker));
        if let Poll::Ready(Some(Ok(piece))) = &polled {
            body.reader.is_behind.store(true, Relaxed);
            (body.taken, state.frames) = (body.taken + piece.len(), state.frames.saturating_sub(1));
            if body.taken >= WINDOW_BYTES {
                (body.received, body.taken) = ([body.received[1], 0], 0);
            }
        }
        state.release();
        polled.map_err(axum::Error::into_inner)
    }
}

impl Drop for MeteredBody {
    fn drop(&mut self) {
        let mut state = lock(&self.0.streams.state);
        state.bodies.remove(&self.1);
        state.release();
    }
}

/// Keeps `charge` until the response has ended, and the socket has taken all of it.
pub(crate) fn hold_for(charge: impl Send + Sync + 'static, response: Response) -> Response {
    let charge = Arc::new(charge);
    response.map(|body| {
        Body::new(body.map_frame(move |it| it.map_data(|it| with_charge(it, charge.clone()))))
    })
}

impl Drop for StreamCharge {
    fn drop(&mut self) {
        self.open.fetch_sub(1, Relaxed);
    }
}

fn no_room() -> Error {
    overloaded("too many requests and answers wait on HTTP/2 connections")
}
