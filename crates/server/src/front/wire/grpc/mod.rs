//! The gRPC service: unary calls, `Watch`, and `Session`.

mod bodies;
mod deadline;
pub(crate) mod health;
pub(crate) mod reflection;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::response::Response;
use axum::routing::any;
use axum::{Extension, Router};
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::stream::BoxStream;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use meridian_api::proto::{self, SERVICE_NAME, UnaryMethod, status_from_error};
use meridian_model::api::{CallResponse, Error};
use meridian_model::shedding::{Level, Ticket};
use meridian_model::{Cluster, limits};
use tokio::sync::OwnedSemaphorePermit;
use tonic::Status;

use self::bodies::{FREE_BYTES, RequestMessages};
use crate::front::auth::ConnectionAuth;
use crate::front::bridge::FrontEnd;
use crate::front::bridge::memory::{MemoryCharge, ResponseCharge};
use crate::front::bridge::responder::ChargedResult;
use crate::front::net::pacing::PacedReader;
use crate::front::wire::errors::CallResult;
use crate::front::wire::session::outbox::SessionOutbox;
use crate::front::wire::session::{ServerSession, SessionAddress};
use crate::front::wire::{shedding, watch};

/// What a session is charged for its buffers, unless it is one of its connection's first.
const SESSION_BYTES: usize = 15 << 10;
/// About what a request takes while it waits for room in its session, besides its size.
const WAITING_BYTES: usize = 48;

pub(crate) fn routes(front: Arc<FrontEnd>) -> Router {
    let calls = Router::new().route(&format!("/{SERVICE_NAME}/{{method}}"), any(serve));
    calls.with_state(Arc::clone(&front)).merge(reflection::routes(front))
}

async fn serve(
    State(front): State<Arc<FrontEnd>>,
    Path(method): Path<String>,
    Extension(connection): Extension<Arc<ConnectionAuth>>,
    request: Request,
) -> Response {
    let front = front.for_caller(request.extensions());
    let encoding = request.headers().get("grpc-encoding");
    let is_readable = encoding.is_none_or(|it| it == "identity" || it == "gzip");
    let ticket = shedding::ticket(request.headers());
    let (time, body) = (deadline::time_to_answer(request.headers()), request.into_body());
    let response = match (method.as_str(), UnaryMethod::named(&method)) {
        _ if !is_readable => Err(bodies::unknown_encoding()),
        (_, Some(method)) => unary(&front, method, ticket, body, time).await,
        ("Watch", _) => watch(Arc::clone(&front), &connection, body, time).await,
        ("Session", _) => session(Arc::clone(&front), connection, body),
        _ => Err(Status::unimplemented("there is no such method")),
    };
    let mut response = response.unwrap_or_else(Status::into_http);
    shedding::tell(front.level(None), response.headers_mut());
    response
}

async fn unary(
    front: &Arc<FrontEnd>,
    method: UnaryMethod,
    ticket: Result<Ticket, Error>,
    body: Body,
    time: Duration,
) -> Result<Response, Status> {
    let decode = |message: &[u8]| {
        let ticket = ticket?;
        front.check_level(None, method.family(), ticket)?;
        Ok((method.decode(message)?, message.len(), ticket))
    };
    let (mut request, bytes, ticket) = only_message(front, body, decode).await?;
    request.timeout = request.timeout.min(time);
    let message =
        encode(front, front.call_with(request, bytes, ticket).await, proto::encode_unary).await?;
    Ok(bodies::response(stream::iter([Ok(message)])))
}

async fn watch(
    front: Arc<FrontEnd>,
    connection: &ConnectionAuth,
    body: Body,
    time: Duration,
) -> Result<Response, Status> {
    let start = only_message(&front, body, proto::decode_watch).await?;
    let steps =
        watch::open(Arc::clone(&front), connection, start, limits::DEFAULT_TIMEOUT.min(time)).await;
    let steps = steps.map_err(status_from_error)?.zip(stream::repeat(front));
    Ok(bodies::response(
        steps.then(async |(step, front)| encode(&front, step, proto::encode_watch).await),
    ))
}

fn session(
    front: Arc<FrontEnd>,
    connection: Arc<ConnectionAuth>,
    body: Body,
) -> Result<Response, Status> {
    let free = connection.free_session();
    let charge = free.is_none().then(|| front.charge(SESSION_BYTES)).transpose();
    let outbox = SessionOutbox::new(front.answer_queue());
    let batches = GrpcSession {
        _buffers: (free, charge.map_err(status_from_error)?),
        session: ServerSession::new(Arc::clone(&front), SessionAddress::Grpc(Arc::clone(&outbox))),
        outbox,
        reader: PacedReader::new(connection),
        incoming: Some(RequestMessages::of_session(Arc::clone(&front), body).boxed()),
        waiting: WaitingRequests::default(),
        failure: None,
        token_expiry: Arc::clone(&front).expiry().boxed(),
    };
    Ok(bodies::response(batches.zip(stream::repeat(front)).then(async |(batch, front)| {
        let ResponseBatch { answers, pong, level, charges } = batch?;
        let write = move |cluster: &_, out: &mut _| {
            proto::encode_session(&answers, pong, level, cluster, out)
        };
        Ok(bodies::response_message(&front, charges, write).await)
    })))
}

/// Decodes the one message of a call that does not stream its requests.
async fn only_message<T>(
    front: &Arc<FrontEnd>,
    body: Body,
    decode: impl FnOnce(&[u8]) -> Result<T, Error>,
) -> Result<T, Status> {
    let (message, _charge) = RequestMessages::only(Arc::clone(front), body).await?;
    decode(&message).map_err(status_from_error)
}

async fn encode(
    front: &FrontEnd,
    answer: ChargedResult,
    write: fn(&CallResponse, &Cluster, &mut Vec<u8>),
) -> Result<Bytes, Status> {
    let (response, charge) = answer.map_err(status_from_error)?;
    let write = move |cluster: &_, out: &mut _| write(&response, cluster, out);
    Ok(bodies::response_message(front, Vec::from_iter(charge), write).await)
}

/// What a session sends in one message.
struct ResponseBatch {
    answers: Vec<(u64, CallResult)>,
    pong: bool,
    level: Option<Level>,
    charges: Vec<ResponseCharge>,
}

/// The stream of a session's responses. Polling it also reads the session's requests.
///
/// **It ends with an error only once every call that it started has been answered.** A client may
/// take a typed error to mean that its unanswered calls had no effect.
struct GrpcSession {
    session: ServerSession,
    outbox: Arc<SessionOutbox>,
    /// Its connection may have a megabyte of requests that has been read already.
    reader: PacedReader,
    /// `None` once the client has closed its side, or there is a `failure`.
    incoming: Option<BoxStream<'static, Result<Bytes, Status>>>,
    waiting: WaitingRequests,
    failure: Option<Status>,
    token_expiry: BoxFuture<'static, Error>,
    _buffers: (Option<OwnedSemaphorePermit>, Option<MemoryCharge>),
}

/// The rest of a message that had more requests than there was room for.
#[derive(Default)]
struct WaitingRequests {
    /// Each with its tag.
    requests: std::vec::IntoIter<(u64, Bytes)>,
    /// What they take, until the last has been started.
    bytes: usize,
    charge: Option<MemoryCharge>,
}

impl GrpcSession {
    /// Starts as many requests as have arrived and there is room for.
    fn admit(&mut self, context: &mut Context<'_>) -> Result<(), Status> {
        let Self { session, outbox, reader, waiting, .. } = self;
        let service = Arc::clone(&session.front.service);
        let submit = &mut |job| service.submit(job);
        while let Some(incoming) = &mut self.incoming
            && reader.poll_ready(context).is_ready()
        {
            if waiting.requests.len() == 0 {
                let Poll::Ready(message) = incoming.poll_next_unpin(context)? else {
                    break;
                };
                let Some(message) = message else {
                    self.incoming = None;
                    break;
                };
                let (ping, requests) =
                    proto::decode_session(&message).map_err(status_from_error)?;
                if ping {
                    session.ping(submit);
                }
                waiting.bytes = message.len() + requests.len() * WAITING_BYTES;
                waiting.requests = requests.into_iter();
                reader.has_read(WAITING_BYTES + waiting.bytes);
            }
            while session.has_room()
                && !outbox.is_overdrawn()
                && let Some((tag, request)) = waiting.requests.next()
            {
                session.start(tag, &request, submit);
            }
            if waiting.requests.len() > 0 {
                if waiting.bytes > FREE_BYTES && waiting.charge.is_none() {
                    let charge = session.front.charge(waiting.bytes);
                    waiting.charge = Some(charge.map_err(status_from_error)?);
                }
                break;
            }
            *waiting = WaitingRequests::default();
        }
        Ok(())
    }
}

impl Stream for GrpcSession {
    type Item = Result<ResponseBatch, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        if let Err(failure) = self.admit(context) {
            (self.incoming, self.waiting, self.failure) = (None, Default::default(), Some(failure));
        }
        let mut answers = Vec::new();
        let Self { session, outbox, .. } = &mut *self;
        let (charges, pong) = outbox.take(context.waker(), |queue| {
            (session.take(queue, |tag, it, _| answers.push((tag, it))), session.take_pong(queue))
        });
        if pong || !answers.is_empty() {
            Poll::Ready(Some(Ok(ResponseBatch {
                answers,
                pong,
                level: self.session.level(),
                charges,
            })))
        } else if !self.session.is_idle() {
            Poll::Pending
        } else if self.incoming.is_none() {
            Poll::Ready(self.failure.take().map(Err))
        } else {
            self.token_expiry.poll_unpin(context).map(|why| Some(Err(status_from_error(why))))
        }
    }
}
