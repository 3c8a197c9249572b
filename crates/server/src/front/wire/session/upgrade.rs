//! A session on an upgraded HTTP/1.1 connection. One task runs all of it.

use std::cell::Cell;
use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, Instant};

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::response::IntoResponse;
use axum::{BoxError, Extension};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::upgrade::downcast;
use meridian_api::frames::{self, Deframer, PING, PROTOCOL};
use meridian_api::proto::MESSAGE_BYTES;
use meridian_model::api::Error;
use meridian_model::{Cluster, cost};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::front::bridge::FrontEnd;
use crate::front::bridge::memory::{MemoryCharge, ResponseCharge};
use crate::front::net::pacing::PacedSocket;
use crate::front::wire::errors::HttpError;
use crate::front::wire::session::ServerSession;

/// Read at once, onto the stack. A message that needs more is charged for while it arrives.
const READ_BYTES: usize = 16 << 10;
/// Room for most answers, so that their buffer is allocated once.
const ANSWER_BYTES: usize = 1 << 10;
/// An answer of this weight takes about a millisecond to encode, and a larger one is left to another
/// thread. A few dozen of the largest would hold this one for a second.
const OFFLOAD_BYTES: usize = 256 << 10;
/// How often a client hears from us while its request trickles in, with its pings stuck behind.
const PONG_INTERVAL: Duration = Duration::from_millis(100);

thread_local! {
    /// The last buffer of [`ANSWER_BYTES`] that was sent, which is still in the core's cache.
    static SPARE_BUFFER: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

/// Left in the response's extensions, for the task that owns the connection.
#[derive(Clone)]
pub(crate) struct Upgrade {
    front: Arc<FrontEnd>,
    connection: OnUpgrade,
}

pub(crate) async fn accept(
    State(front): State<Arc<FrontEnd>>,
    mut request: Request,
) -> Result<impl IntoResponse, HttpError> {
    let wanted = request.headers().get(UPGRADE).is_some_and(|protocol| protocol == PROTOCOL);
    let connection = (request.extensions_mut().remove().filter(|_| wanted))
        .ok_or_else(|| Error::invalid(format!("use HTTP/1.1, with `Upgrade: {PROTOCOL}`")))?;
    // An idle gateway answers pings soonest, so clients that hedge would move to this one.
    if let Some(refusal) = front.service.draining() {
        return Err(refusal.into());
    }
    let front = front.for_caller(request.extensions());
    let headers = [(CONNECTION, "upgrade"), (UPGRADE, PROTOCOL)];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers, Extension(Upgrade { front, connection })))
}

impl Upgrade {
    pub(crate) async fn run(self) -> Result<(), BoxError> {
        let mut connection = {
            let parts = downcast::<TokioIo<PacedSocket>>(self.connection.await?);
            let parts = parts.map_err(|_| "the connection is not one of ours")?;
            let mut connection = UpgradedConnection::new(self.front, parts.io.into_inner());
            connection.admit(&parts.read_buf)?;
            connection
        };
        poll_fn(|context| connection.poll(context)).await
    }
}

struct UpgradedConnection {
    cluster: Arc<Cluster>,
    session: ServerSession,
    socket: PacedSocket,
    deframer: Deframer,
    /// For the bytes that the deframer holds, beyond one read's worth.
    charge: Option<MemoryCharge>,
    /// The deframer holds a request that there was no room for.
    is_blocked: bool,
    /// The deframer holds a large request, which is decoded once this has finished.
    yielding: Option<BoxFuture<'static, ()>>,
    /// While the deframer holds part of a request: since when, or when the last pong was due.
    receiving_since: Option<Instant>,
    /// The client has closed its side.
    is_closed: bool,
    /// One message's worth of answers, and how much of it the socket has taken.
    unsent: Vec<u8>,
    sent: usize,
    unsent_charges: Vec<ResponseCharge>,
    /// The next message, while another thread encodes it.
    encoding: Option<BoxFuture<'static, (Vec<u8>, Vec<ResponseCharge>)>>,
}

impl UpgradedConnection {
    fn new(front: Arc<FrontEnd>, socket: PacedSocket) -> Self {
        Self {
            cluster: Arc::clone(&front.cluster),
            session: ServerSession::new(front),
            socket,
            deframer: Deframer::default(),
            charge: None,
            is_blocked: false,
            yielding: None,
            receiving_since: None,
            is_closed: false,
            unsent: Vec::new(),
            sent: 0,
            unsent_charges: Vec::new(),
            encoding: None,
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        loop {
            while self.sent < self.unsent.len() {
                let rest = &self.unsent[self.sent..];
                self.sent += ready!(Pin::new(&mut self.socket).poll_write(context, rest))?;
            }
            ready!(Pin::new(&mut self.socket).poll_flush(context))?;
            if self.unsent.capacity() == ANSWER_BYTES {
                self.unsent.clear();
                SPARE_BUFFER.set(std::mem::take(&mut self.unsent));
            }
            (self.unsent, self.sent, self.unsent_charges) = Default::default();
            self.receive(context)?;
            if self.encoding.is_none() {
                self.take_answers(context);
            } else if self.session.take_pong(context.waker()) {
                frames::put_ping(&mut self.unsent);
            }
            if self.unsent.is_empty()
                && let Some(encoding) = &mut self.encoding
            {
                (self.unsent, self.unsent_charges) = ready!(encoding.poll_unpin(context));
                self.encoding = None;
            }
            if self.unsent.is_empty() {
                let is_over = self.is_closed && !self.is_blocked && self.session.is_idle();
                return if is_over { Poll::Ready(Ok(())) } else { Poll::Pending };
            }
        }
    }

    fn take_answers(&mut self, context: &Context<'_>) {
        let (mut large, mut bytes, level) = (Vec::new(), 0, self.session.level());
        let (pong, charges) = self.session.take(context.waker(), |tag, answer, weight| {
            if weight >= OFFLOAD_BYTES {
                bytes += weight;
                return large.push((tag, answer));
            }
            if self.unsent.is_empty() {
                self.unsent = SPARE_BUFFER.take();
                self.unsent.reserve_exact(ANSWER_BYTES);
            }
            frames::put_answer(tag, &answer, level, &self.cluster, &mut self.unsent);
        });
        if pong {
            frames::put_ping(&mut self.unsent);
        }
        if large.is_empty() {
            self.unsent_charges = charges;
            return;
        }
        let (offload, cluster) = (self.session.front.offload.clone(), Arc::clone(&self.cluster));
        let encode = move || {
            let mut message = Vec::new();
            for (tag, answer) in large {
                frames::put_answer(tag, &answer, level, &cluster, &mut message);
            }
            (message, charges)
        };
        self.encoding = Some(async move { offload.run(bytes, encode).await }.boxed());
    }

    /// Starts as many requests as have arrived and there is room for.
    fn receive(&mut self, context: &mut Context<'_>) -> Result<(), BoxError> {
        let mut is_retried = false;
        loop {
            if let Some(yielding) = &mut self.yielding {
                if yielding.poll_unpin(context).is_pending() {
                    return Ok(());
                }
                is_retried = false;
            }
            if self.is_blocked && !std::mem::replace(&mut is_retried, true) {
                self.admit(&[])?;
                continue;
            } else if self.is_blocked || self.is_closed {
                return Ok(());
            }
            let mut space = [MaybeUninit::uninit(); READ_BYTES];
            let mut piece = ReadBuf::uninit(&mut space);
            if Pin::new(&mut self.socket).poll_read(context, &mut piece)?.is_pending() {
                return Ok(());
            }
            self.is_closed = piece.filled().is_empty();
            self.admit(piece.filled())?;
            self.show_progress();
        }
    }

    fn show_progress(&mut self) {
        if self.deframer.held() == 0 || !self.session.expects_pongs {
            self.receiving_since = None;
        } else if self.receiving_since.get_or_insert_with(Instant::now).elapsed() >= PONG_INTERVAL {
            self.receiving_since = Some(Instant::now());
            self.session.ping();
        }
    }

    fn admit(&mut self, piece: &[u8]) -> Result<(), Error> {
        let Self { session, deframer, yielding, socket, .. } = self;
        let refusal = session.shedding(&socket.reader);
        let mut has_yielded = yielding.take().is_some();
        self.charge = None;
        self.is_blocked = !deframer.feed(piece, MESSAGE_BYTES, |tag, body| {
            match tag {
                PING => session.ping(),
                _ if !session.has_room() => return false,
                _ if let Some(refusal) = &refusal => session.refuse(tag, refusal.clone()),
                _ if body.len() >= cost::HEAVY && !std::mem::take(&mut has_yielded) => {
                    *yielding =
                        Some(session.front.offload.clone().yield_to_others(body.len()).boxed());
                    return false;
                }
                _ => session.start(tag, body),
            }
            true
        })?;
        while deframer.held() > READ_BYTES && self.charge.is_none() {
            match session.front.charge(deframer.held()) {
                Ok(charge) => self.charge = Some(charge),
                Err(refusal) => match deframer.discard().expect("it holds more than a header") {
                    PING => session.ping(),
                    tag => session.refuse(tag, refusal),
                },
            }
        }
        Ok(())
    }
}
