//! The gRPC service.

use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use axum::Router;
use futures_util::stream::BoxStream;
use futures_util::{Stream, StreamExt};
use meridian_api::proto::v1::meridian_server::{Meridian, MeridianServer, SERVICE_NAME};
use meridian_api::proto::v1::request::Call;
use meridian_api::proto::v1::response::Reply;
use meridian_api::proto::v1::watch_response::Kind;
use meridian_api::proto::{
    MESSAGE_BYTES, decode_request, decode_watch, encode_response, status_from_error, v1,
};
use meridian_model::limits;
use prost::Message;
use tonic::{Request, Response, Status, Streaming};

use crate::service::Front;
use crate::session::Session;
use crate::watch;

pub(crate) fn routes(front: Arc<Front>) -> Router {
    let server = MeridianServer::new(Grpc(front)).max_decoding_message_size(MESSAGE_BYTES);
    Router::new().route_service(&format!("/{SERVICE_NAME}/{{method}}"), server)
}

struct Grpc(Arc<Front>);

type Answered<T> = Result<Response<T>, Status>;

impl Grpc {
    fn for_caller<T>(&self, request: &Request<T>) -> Self {
        Self(self.0.for_caller(request.extensions()))
    }

    async fn call(&self, call: Call) -> Result<Reply, Status> {
        let bytes = call.encoded_len();
        let request = decode_request(Some(call)).map_err(status_from_error)?;
        let response = self.0.call(request, bytes).await.map_err(status_from_error)?;
        Ok(encode_response(response, &self.0.cluster))
    }
}

fn mismatch() -> Status {
    Status::internal("the gateway gave the wrong kind of reply")
}

/// Makes the call of this name, and unwraps the reply of the same name.
macro_rules! unary {
    ($grpc:ident, $name:ident, $request:ident) => {
        match $grpc.for_caller(&$request).call(Call::$name($request.into_inner())).await? {
            Reply::$name(reply) => Ok(Response::new(reply)),
            _ => Err(mismatch()),
        }
    };
}

#[tonic::async_trait]
impl Meridian for Grpc {
    async fn write(&self, call: Request<v1::WriteRequest>) -> Answered<v1::WriteResponse> {
        unary!(self, Write, call)
    }

    async fn transact(&self, call: Request<v1::TransactRequest>) -> Answered<v1::TransactResponse> {
        unary!(self, Transact, call)
    }

    async fn read(&self, call: Request<v1::ReadRequest>) -> Answered<v1::ReadResponse> {
        unary!(self, Read, call)
    }

    async fn search(&self, call: Request<v1::SearchRequest>) -> Answered<v1::SearchResponse> {
        unary!(self, Search, call)
    }

    async fn history(&self, call: Request<v1::HistoryRequest>) -> Answered<v1::HistoryResponse> {
        unary!(self, History, call)
    }

    async fn scan(&self, call: Request<v1::ScanRequest>) -> Answered<v1::ScanResponse> {
        unary!(self, Scan, call)
    }

    async fn events(&self, call: Request<v1::EventsRequest>) -> Answered<v1::EventsResponse> {
        unary!(self, Events, call)
    }

    async fn verify(&self, call: Request<v1::VerifyRequest>) -> Answered<v1::VerifyResponse> {
        unary!(self, Verify, call)
    }

    async fn import(&self, call: Request<v1::ImportRequest>) -> Answered<v1::ImportResponse> {
        unary!(self, Import, call)
    }

    type WatchStream = BoxStream<'static, Result<v1::WatchResponse, Status>>;

    async fn watch(&self, call: Request<v1::WatchRequest>) -> Answered<Self::WatchStream> {
        let Self(front) = self.for_caller(&call);
        let start = decode_watch(call.into_inner()).map_err(status_from_error)?;
        let steps = watch::open(front, start, limits::DEFAULT_TIMEOUT).await;
        let cluster = self.0.cluster.clone();
        let messages = steps.map_err(status_from_error)?.map(move |step| {
            let kind = match encode_response(step.map_err(status_from_error)?, &cluster) {
                Reply::Scan(page) => Kind::Snapshot(page),
                Reply::Events(events) => Kind::Events(events),
                _ => return Err(mismatch()),
            };
            Ok(v1::WatchResponse { kind: Some(kind) })
        });
        Ok(Response::new(messages.boxed()))
    }

    type SessionStream = GrpcSession;

    async fn session(
        &self,
        calls: Request<Streaming<v1::SessionRequest>>,
    ) -> Answered<Self::SessionStream> {
        let Self(front) = self.for_caller(&calls);
        let (session, incoming) = (Session::new(front), Some(calls.into_inner()));
        Ok(Response::new(GrpcSession { session, incoming, waiting: Default::default() }))
    }
}

/// The stream of a session's responses, which also reads its requests.
struct GrpcSession {
    session: Session,
    /// `None` once the client has closed its side.
    incoming: Option<Streaming<v1::SessionRequest>>,
    /// The rest of a message that had more requests than there was room for.
    waiting: std::vec::IntoIter<v1::Request>,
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
    type Item = Result<v1::SessionResponse, Status>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.admit(context)?;
        let (cluster, mut responses) = (self.session.front.cluster.clone(), Vec::new());
        let pong = self.session.take(context.waker(), |tag, answer| {
            let reply = match answer {
                Ok(response) => encode_response(response, &cluster),
                Err(error) => Reply::Error(error.into()),
            };
            responses.push(v1::Response { tag, reply: Some(reply) });
        });
        if pong || !responses.is_empty() {
            Poll::Ready(Some(Ok(v1::SessionResponse { responses, pong })))
        } else if self.incoming.is_none() && self.session.owes_nothing() {
            Poll::Ready(None)
        } else {
            Poll::Pending
        }
    }
}
