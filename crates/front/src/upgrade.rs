//! A session on an upgraded HTTP/1.1 connection. The connection's own task runs all of it.

use std::future::poll_fn;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::response::IntoResponse;
use axum::{BoxError, Extension};
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use hyper_util::server::conn::auto::upgrade::downcast;
use meridian_api::frames::{self, Deframer, PING, PROTOCOL};
use meridian_api::proto::MESSAGE_BYTES;
use meridian_model::api::Error;
use meridian_trust::Stream;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::allowance::{Charge, Postage};
use crate::http::Failure;
use crate::service::Front;
use crate::session::Session;

/// Read at once, onto the stack. A message that needs more is charged for while it arrives.
const READ_BYTES: usize = 16 << 10;
/// Room for most answers, so that their buffer is allocated once.
const ANSWER_BYTES: usize = 1 << 10;

/// Left in the response, for the task that owns the connection.
#[derive(Clone)]
pub(crate) struct Upgrade {
    front: Arc<Front>,
    connection: OnUpgrade,
}

pub(crate) async fn accept(
    State(front): State<Arc<Front>>,
    mut request: Request,
) -> Result<impl IntoResponse, Failure> {
    let wanted = request.headers().get(UPGRADE).is_some_and(|protocol| protocol == PROTOCOL);
    let connection = (request.extensions_mut().remove().filter(|_| wanted))
        .ok_or_else(|| Error::invalid(format!("use HTTP/1.1, with `Upgrade: {PROTOCOL}`")))?;
    let front = front.for_caller(request.extensions());
    let headers = [(CONNECTION, "upgrade"), (UPGRADE, PROTOCOL)];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers, Extension(Upgrade { front, connection })))
}

impl Upgrade {
    pub(crate) async fn run(self) -> Result<(), BoxError> {
        let mut connection = {
            let parts = downcast::<TokioIo<Stream>>(self.connection.await?);
            let parts = parts.map_err(|_| "the connection is not one of ours")?;
            let mut connection = Connection::new(self.front, parts.io.into_inner());
            connection.admit(&parts.read_buf)?;
            connection
        };
        poll_fn(|context| connection.poll(context)).await
    }
}

struct Connection {
    session: Session,
    socket: Stream,
    deframer: Deframer,
    /// For what the deframer holds, if that is much.
    charge: Option<Charge>,
    /// The deframer holds a request that there was no room for.
    is_blocked: bool,
    /// The client has closed its side.
    is_closed: bool,
    /// One message's worth of answers, and how much of it the socket has taken.
    unsent: Vec<u8>,
    sent: usize,
    postage: Vec<Postage>,
}

impl Connection {
    fn new(front: Arc<Front>, socket: Stream) -> Self {
        Self {
            session: Session::new(front),
            socket,
            deframer: Deframer::default(),
            charge: None,
            is_blocked: false,
            is_closed: false,
            unsent: Vec::new(),
            sent: 0,
            postage: Vec::new(),
        }
    }

    fn poll(&mut self, context: &mut Context<'_>) -> Poll<Result<(), BoxError>> {
        loop {
            while self.sent < self.unsent.len() {
                let rest = &self.unsent[self.sent..];
                self.sent += ready!(Pin::new(&mut self.socket).poll_write(context, rest))?;
            }
            ready!(Pin::new(&mut self.socket).poll_flush(context))?;
            (self.unsent, self.sent, self.postage) = Default::default();
            self.receive(context)?;
            let pong;
            (pong, self.postage) = self.session.take(context.waker(), |tag, answer| {
                self.unsent.reserve(ANSWER_BYTES);
                frames::put_answer(tag, answer, &mut self.unsent);
            });
            if pong {
                frames::put_ping(&mut self.unsent);
            }
            if self.unsent.is_empty() {
                let is_over = self.is_closed && self.session.owes_nothing();
                return if is_over { Poll::Ready(Ok(())) } else { Poll::Pending };
            }
        }
    }

    /// Starts as many requests as have arrived and there is room for.
    fn receive(&mut self, context: &mut Context<'_>) -> Result<(), BoxError> {
        if self.is_blocked {
            self.admit(&[])?;
        }
        while !self.is_blocked && !self.is_closed {
            let mut space = [MaybeUninit::uninit(); READ_BYTES];
            let mut piece = ReadBuf::uninit(&mut space);
            if Pin::new(&mut self.socket).poll_read(context, &mut piece)?.is_pending() {
                break;
            }
            self.is_closed = piece.filled().is_empty();
            self.admit(piece.filled())?;
        }
        Ok(())
    }

    fn admit(&mut self, piece: &[u8]) -> Result<(), Error> {
        let Self { session, deframer, .. } = self;
        self.charge = None;
        self.is_blocked = !deframer.feed(piece, MESSAGE_BYTES, |tag, body| {
            match tag {
                PING => session.ping(),
                _ if session.has_room() => {
                    session.start(tag, body.len(), frames::read_request(body));
                }
                _ => return false,
            }
            true
        })?;
        if deframer.held() > READ_BYTES {
            self.charge = Some(session.front.charge(deframer.held())?);
        }
        Ok(())
    }
}
