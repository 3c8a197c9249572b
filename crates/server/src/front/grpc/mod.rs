//! The gRPC service: unary calls, `Watch`, and `Session`.

mod bodies;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::Router;
use axum::extract::{Path, Request, State};
use axum::response::Response;
use axum::routing::any;
use bytes::Bytes;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use meridian_api::proto::{self, SERVICE_NAME, UnaryMethod, status_from_error};
use meridian_model::api::{CallResponse, Error};
use meridian_model::{Cluster, limits};
use tonic::{Status, Streaming};

use super::errors::CallResult;
use super::memory::ResponseCharge;
use super::responder::ChargedResult;
use super::service::FrontEnd;
use super::session::ServerSession;
use super::watch;

pub(crate) fn routes(front: Arc<FrontEnd>) -> Router {
    Router::new().route(&format!("/{SERVICE_NAME}/{{method}}"), any(serve)).with_state(front)
}

async fn serve(
    State(front): State<Arc<FrontEnd>>,
    Path(method): Path<String>,
    request: Request,
) -> Response {
    let front = front.for_caller(request.extensions());
    let is_compressed = request.headers().get("grpc-encoding").is_some_and(|it| it != "identity");
    let messages = bodies::request_messages(Arc::clone(&front), request.into_body());
    let response = match (method.as_str(), UnaryMethod::named(&method)) {
        _ if is_compressed => Err(Status::unimplemented("messages cannot be compressed")),
        (_, Some(method)) => unary(front, method, messages).await,
        ("Watch", _) => watch(front, messages).await,
        ("Session", _) => Ok(session(front, messages)),
        _ => Err(Status::unimplemented("there is no such method")),
    };
    response.unwrap_or_else(Status::into_http)
}

async fn unary(
    front: Arc<FrontEnd>,
    method: UnaryMethod,
    messages: Streaming<Bytes>,
) -> Result<Response, Status> {
    let (request, bytes) = only_message(messages, |it| Ok((method.decode(it)?, it.len()))).await?;
    let message = encode(&front, front.call(request, bytes).await, proto::encode_unary).await?;
    Ok(bodies::response(stream::iter([Ok(message)])))
}

async fn watch(front: Arc<FrontEnd>, messages: Streaming<Bytes>) -> Result<Response, Status> {
    let start = only_message(messages, proto::decode_watch).await?;
    let steps = watch::open(Arc::clone(&front), start, limits::DEFAULT_TIMEOUT).await;
    let steps = steps.map_err(status_from_error)?.zip(stream::repeat(front));
    Ok(bodies::response(
        steps.then(async |(step, front)| encode(&front, step, proto::encode_watch).await),
    ))
}

fn session(front: Arc<FrontEnd>, messages: Streaming<Bytes>) -> Response {
    let token_expiry = Arc::clone(&front).expiry().boxed();
    let (session, incoming) = (ServerSession::new(Arc::clone(&front)), Some(messages));
    let batches = GrpcSession { session, incoming, waiting: Default::default(), token_expiry };
    bodies::response(batches.zip(stream::repeat(front)).then(async |(batch, front)| {
        let ResponseBatch { answers, pong, charges } = batch?;
        let write =
            move |cluster: &_, out: &mut _| proto::encode_session(&answers, pong, cluster, out);
        Ok(bodies::response_message(&front, charges, write).await)
    }))
}

/// Decodes the one message of a call that does not stream its requests.
async fn only_message<T>(
    mut messages: Streaming<Bytes>,
    decode: impl FnOnce(&[u8]) -> Result<T, Error>,
) -> Result<T, Status> {
    match (messages.message().await?, messages.message().await?) {
        (Some(message), None) => decode(&message).map_err(status_from_error),
        _ => Err(Status::internal("the call must have exactly one request message")),
    }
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
    charges: Vec<ResponseCharge>,
}

/// The stream of a session's responses. Polling it also reads the session's requests.
struct GrpcSession {
    session: ServerSession,
    /// `None` once the client has closed its side.
    incoming: Option<Streaming<Bytes>>,
    /// The rest of a message that had more requests than there was room for, each with its tag.
    waiting: std::vec::IntoIter<(u64, Bytes)>,
    token_expiry: BoxFuture<'static, Error>,
}

impl GrpcSession {
    /// Starts as many requests as have arrived and there is room for.
    fn admit(&mut self, context: &mut Context<'_>) -> Result<(), Status> {
        loop {
            while self.session.has_room()
                && let Some((tag, request)) = self.waiting.next()
            {
                self.session.start(tag, request.len(), proto::decode_request(&request));
            }
            let Some(incoming) = self.incoming.as_mut().filter(|_| self.waiting.len() == 0) else {
                return Ok(());
            };
            self.waiting = Default::default();
            match incoming.poll_next_unpin(context)? {
                Poll::Pending => return Ok(()),
                Poll::Ready(None) => self.incoming = None,
                Poll::Ready(Some(message)) => {
                    let (ping, requests) =
                        proto::decode_session(&message).map_err(status_from_error)?;
                    self.waiting = requests.into_iter();
                    if ping {
                        self.session.ping();
                    }
                }
            }
        }
    }
}

impl Stream for GrpcSession {
    type Item = Result<ResponseBatch, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.admit(context)?;
        let mut answers = Vec::new();
        let (pong, charges) = self.session.take(context.waker(), |tag, it| answers.push((tag, it)));
        if pong || !answers.is_empty() {
            Poll::Ready(Some(Ok(ResponseBatch { answers, pong, charges })))
        } else if !self.session.is_idle() {
            // Ending now as `unauthenticated` would claim that the open calls had no effect.
            Poll::Pending
        } else if self.incoming.is_none() {
            Poll::Ready(None)
        } else {
            self.token_expiry.poll_unpin(context).map(|why| Some(Err(status_from_error(why))))
        }
    }
}
