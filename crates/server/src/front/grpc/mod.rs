//! The gRPC service.

mod bodies;

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::Router;
use axum::middleware::from_fn_with_state;
use bodies::StreamedSeparately;
use futures_util::future::BoxFuture;
use futures_util::{FutureExt, Stream, StreamExt, stream};
use meridian_api::proto::v1::meridian_server::{Meridian, MeridianServer, SERVICE_NAME};
use meridian_api::proto::v1::request::Call;
use meridian_api::proto::v1::response::Reply;
use meridian_api::proto::v1::watch_response::Kind;
use meridian_api::proto::{
    MESSAGE_BYTES, decode_request, decode_watch, encode_response, status_from_error, v1,
};
use meridian_model::api::Error;
use meridian_model::{Cluster, limits};
use prost::Message;
use tonic::{Request, Response, Status, Streaming};

use super::memory::ResponseCharge;
use super::service::{CallResult, ChargedResult, FrontEnd};
use super::session::ServerSession;
use super::watch;

pub(crate) fn routes(front: Arc<FrontEnd>) -> Router {
    let server = MeridianServer::new(Grpc).max_decoding_message_size(MESSAGE_BYTES);
    let routes = Router::new().route_service(&format!("/{SERVICE_NAME}/{{method}}"), server);
    routes.route_layer(from_fn_with_state(front, bodies::meter))
}

struct Grpc;

type Answered<T> = Result<Response<T>, Status>;

fn open<T>(request: Request<T>) -> (Arc<FrontEnd>, T) {
    let (_, mut extensions, message) = request.into_parts();
    (extensions.remove().expect("every call has been metered"), message)
}

async fn make(
    front: &Arc<FrontEnd>,
    call: Call,
) -> Result<(Reply, Option<ResponseCharge>), Status> {
    let bytes = call.encoded_len();
    let request = decode_request(Some(call)).map_err(status_from_error)?;
    encode(front, front.call(request, bytes).await).await
}

async fn encode(
    front: &FrontEnd,
    answer: ChargedResult,
) -> Result<(Reply, Option<ResponseCharge>), Status> {
    let (response, response_charge) = answer.map_err(status_from_error)?;
    let (cluster, bytes) =
        (front.cluster.clone(), response_charge.as_ref().map_or(0, |it| it.bytes));
    Ok(front
        .offload
        .run(bytes, move || (encode_response(response, &cluster), response_charge))
        .await)
}

fn mismatch() -> Status {
    Status::internal("the gateway gave the wrong kind of reply")
}

/// Makes the call of this name, and unwraps the reply of the same name.
macro_rules! unary {
    ($name:ident, $request:ident) => {{
        let (front, message) = open($request);
        match make(&front, Call::$name(message)).await? {
            (Reply::$name(reply), response_charge) => Ok(bodies::single(reply, response_charge)),
            _ => Err(mismatch()),
        }
    }};
}

#[tonic::async_trait]
impl Meridian for Grpc {
    async fn write(&self, call: Request<v1::WriteRequest>) -> Answered<v1::WriteResponse> {
        unary!(Write, call)
    }

    async fn writes(&self, call: Request<v1::WritesRequest>) -> Answered<v1::WritesResponse> {
        unary!(Writes, call)
    }

    async fn transact(&self, call: Request<v1::TransactRequest>) -> Answered<v1::TransactResponse> {
        unary!(Transact, call)
    }

    async fn read(&self, call: Request<v1::ReadRequest>) -> Answered<v1::ReadResponse> {
        unary!(Read, call)
    }

    async fn search(&self, call: Request<v1::SearchRequest>) -> Answered<v1::SearchResponse> {
        unary!(Search, call)
    }

    async fn history(&self, call: Request<v1::HistoryRequest>) -> Answered<v1::HistoryResponse> {
        unary!(History, call)
    }

    async fn scan(&self, call: Request<v1::ScanRequest>) -> Answered<v1::ScanResponse> {
        unary!(Scan, call)
    }

    async fn events(&self, call: Request<v1::EventsRequest>) -> Answered<v1::EventsResponse> {
        unary!(Events, call)
    }

    async fn verify(&self, call: Request<v1::VerifyRequest>) -> Answered<v1::VerifyResponse> {
        unary!(Verify, call)
    }

    async fn import(&self, call: Request<v1::ImportRequest>) -> Answered<v1::ImportResponse> {
        unary!(Import, call)
    }

    type WatchStream = StreamedSeparately<v1::WatchResponse>;

    async fn watch(&self, call: Request<v1::WatchRequest>) -> Answered<Self::WatchStream> {
        let (front, start) = open(call);
        let start = decode_watch(start).map_err(status_from_error)?;
        let steps = watch::open(Arc::clone(&front), start, limits::DEFAULT_TIMEOUT).await;
        let steps = steps.map_err(status_from_error)?.zip(stream::repeat(front));
        let messages = steps.then(async |(step, front)| {
            let (reply, response_charge) = encode(&front, step).await?;
            let kind = match reply {
                Reply::Scan(page) => Kind::Snapshot(page),
                Reply::Events(events) => Kind::Events(events),
                _ => return Err(mismatch()),
            };
            Ok((v1::WatchResponse { kind: Some(kind) }, response_charge))
        });
        Ok(bodies::streamed(messages))
    }

    type SessionStream = StreamedSeparately<v1::SessionResponse>;

    async fn session(
        &self,
        calls: Request<Streaming<v1::SessionRequest>>,
    ) -> Answered<Self::SessionStream> {
        let (front, calls) = open(calls);
        let lapse = Arc::clone(&front).expiry().boxed();
        let (session, incoming) = (ServerSession::new(Arc::clone(&front)), Some(calls));
        let batches = GrpcSession { session, incoming, waiting: Default::default(), lapse };
        Ok(bodies::streamed(batches.zip(stream::repeat(front)).then(async |(batch, front)| {
            let (batch, cluster) = (batch?, front.cluster.clone());
            let bytes = batch.response_charge.iter().map(|it| it.bytes).sum();
            Ok(front.offload.run(bytes, move || batch.encode(&cluster)).await)
        })))
    }
}

/// What a session sends in one message.
struct ResponseBatch {
    answers: Vec<(u64, CallResult)>,
    pong: bool,
    response_charge: Vec<ResponseCharge>,
}

impl ResponseBatch {
    fn encode(self, cluster: &Cluster) -> (v1::SessionResponse, Vec<ResponseCharge>) {
        let response = |(tag, answer): (u64, CallResult)| {
            let reply = match answer {
                Ok(response) => encode_response(response, cluster),
                Err(error) => Reply::Error(error.into()),
            };
            v1::Response { tag, reply: Some(reply) }
        };
        let responses = self.answers.into_iter().map(response).collect();
        (v1::SessionResponse { responses, pong: self.pong }, self.response_charge)
    }
}

/// The stream of a session's responses, which also reads its requests.
struct GrpcSession {
    session: ServerSession,
    /// `None` once the client has closed its side.
    incoming: Option<Streaming<v1::SessionRequest>>,
    /// The rest of a message that had more requests than there was room for.
    waiting: std::vec::IntoIter<v1::Request>,
    lapse: BoxFuture<'static, Error>,
}

impl GrpcSession {
    /// Starts as many requests as have arrived and there is room for.
    fn admit(&mut self, context: &mut Context<'_>) -> Result<(), Status> {
        loop {
            while self.session.has_room()
                && let Some(request) = self.waiting.next()
            {
                let (tag, bytes) = (request.tag, request.encoded_len());
                self.session.start(tag, bytes, decode_request(request.call));
            }
            let Some(incoming) = self.incoming.as_mut().filter(|_| self.waiting.len() == 0) else {
                return Ok(());
            };
            self.waiting = Default::default();
            match incoming.poll_next_unpin(context)? {
                Poll::Pending => return Ok(()),
                Poll::Ready(None) => self.incoming = None,
                Poll::Ready(Some(message)) => {
                    self.waiting = message.requests.into_iter();
                    if message.ping {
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
        let (pong, response_charge) =
            self.session.take(context.waker(), |tag, it| answers.push((tag, it)));
        if pong || !answers.is_empty() {
            Poll::Ready(Some(Ok(ResponseBatch { answers, pong, response_charge })))
        } else if !self.session.owes_nothing() {
            // To end now as `unauthenticated` would say of these calls that they had no effect.
            Poll::Pending
        } else if self.incoming.is_none() {
            Poll::Ready(None)
        } else {
            self.lapse.poll_unpin(context).map(|why| Some(Err(status_from_error(why))))
        }
    }
}
