//! Sends requests in each of the API's wire protocols, once each, with no retries or backoff.
//!
//! The Rust client resends, waits as it is told and routes around trouble. That would hide what a
//! bystander is there to see, and is more than can be expected of the others.

mod grpc;
mod json;
mod session;

use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use http_body_util::combinators::BoxBody;
use http_body_util::{BodyExt, StreamBody};
use hyper::body::{Frame, Incoming};
use meridian_api::trust::{ClientTls, MaybeTlsStream};
use meridian_model::Credentials;
use meridian_model::api::{Call, CallRequest, Error};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until, timeout_at};

pub(crate) use self::session::RawSession;

/// A subscriber hangs up after this long.
const WATCH_FOR: Duration = Duration::from_millis(500);

/// A gateway, and what to show there.
#[derive(Clone)]
pub(crate) struct GatewayEndpoint {
    pub name: String,
    pub address: String,
    pub credentials: Option<Credentials>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Wire {
    Json,
    /// A stream for each call.
    Grpc,
    /// Many calls in one message.
    GrpcSession,
    /// The Rust client's frames.
    Session,
}

/// How promptly a caller sends its requests and reads its answers.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Pace {
    Prompt,
    /// It leaves the answers unread until then, and hangs up.
    NeverReads(Instant),
    /// It holds back the last byte until then, and hangs up.
    NeverFinishes(Instant),
}

/// Some requests as they cross one connection: each message, with its path.
#[derive(Clone)]
pub(crate) struct WireRequests {
    protocol: Wire,
    method: &'static str,
    messages: Vec<(String, Bytes)>,
    pub requests: usize,
    is_watch: bool,
    repeated_headers: usize,
}

/// What came of a request: one of the following, or an error's code.
pub(crate) type RequestOutcome = &'static str;
pub(crate) const ANSWERED: RequestOutcome = "answered";
const ABANDONED: RequestOutcome = "abandoned";
pub(crate) const HUNG_UP: RequestOutcome = "hung up on";

fn outcome<T>(answer: Result<T, Error>) -> RequestOutcome {
    answer.map_or_else(|error| error.code.name(), |_| ANSWERED)
}

impl Wire {
    pub(crate) const ALL: [Self; 4] = [Self::Json, Self::Grpc, Self::GrpcSession, Self::Session];

    /// The most requests that one connection can have in progress.
    pub(crate) fn depth(self) -> usize {
        match self {
            Self::Json => 1,
            Self::Grpc => 256,
            Self::GrpcSession | Self::Session => meridian_api::proto::SESSION_REQUESTS,
        }
    }

    /// What a gateway would make of the request, if it arrived in this wire protocol.
    pub(crate) fn round_trip(self, request: &CallRequest) -> Result<CallRequest> {
        match self {
            Self::Json => json::round_trip(request),
            Self::Grpc | Self::GrpcSession => grpc::round_trip(request),
            Self::Session => session::round_trip(request),
        }
    }

    pub(crate) fn encode(self, requests: &[CallRequest]) -> Result<WireRequests> {
        let messages = match self {
            Self::Json => requests.iter().map(json::encode).collect(),
            Self::Grpc => requests.iter().map(grpc::encode).collect(),
            Self::GrpcSession => vec![grpc::encode_session(requests)],
            Self::Session => vec![(String::new(), session::encode(requests)?)],
        };
        let is_watch = matches!(self, Self::Json | Self::Grpc)
            && matches!(requests[0].call, Call::Events { .. } | Call::Scan { .. });
        let method = if is_watch && self == Self::Json { "GET" } else { "POST" };
        Ok(WireRequests {
            protocol: self,
            method,
            messages,
            requests: requests.len(),
            is_watch,
            repeated_headers: 0,
        })
    }

    /// Requests for a page that is no call. Only [`Self::Json`] and [`Self::Grpc`] can make them.
    pub(crate) fn get(self, path: &str, requests: usize) -> WireRequests {
        let messages = vec![(path.into(), Bytes::new()); requests];
        WireRequests {
            protocol: self,
            method: "GET",
            messages,
            requests,
            is_watch: false,
            repeated_headers: 0,
        }
    }
}

impl WireRequests {
    pub(crate) fn with_repeated_headers(self, repeated_headers: usize) -> Self {
        Self { repeated_headers, ..self }
    }

    pub(crate) fn bytes(&self) -> usize {
        self.messages.iter().map(|(_, body)| body.len()).sum()
    }

    /// On a connection of their own. Gives an outcome for each request; over a [`RawSession`], in
    /// their order.
    pub(crate) async fn send(
        &self,
        to: &GatewayEndpoint,
        pace: Pace,
    ) -> Result<Vec<RequestOutcome>> {
        let exchange = async {
            match self.protocol {
                Wire::Json => json::exchange(to, self, pace).await,
                Wire::Grpc | Wire::GrpcSession => grpc::exchange(to, self, pace).await,
                Wire::Session => RawSession::open(to).await?.exchange(self, pace).await,
            }
        };
        match pace {
            Pace::Prompt => exchange.await,
            Pace::NeverReads(until) | Pace::NeverFinishes(until) => {
                timeout_at(until, exchange).await.unwrap_or(Ok(vec![ABANDONED; self.requests]))
            }
        }
    }
}

impl GatewayEndpoint {
    async fn connect(&self) -> Result<MaybeTlsStream> {
        let socket = TcpStream::connect(&self.address).await?;
        socket.set_nodelay(true)?;
        Ok(match &self.credentials {
            Some(it) => ClientTls::new(&it.roots)?.secure(&self.address, socket).await?,
            None => socket.into(),
        })
    }

    fn authorization(&self) -> Option<String> {
        self.credentials.as_ref().map(|it| format!("Bearer {}", it.token.reveal()))
    }

    fn request(&self, method: &str, uri: &str) -> hyper::http::request::Builder {
        let request = hyper::Request::builder().method(method).uri(uri);
        self.authorization()
            .into_iter()
            .fold(request, |it, token| it.header("authorization", token))
    }
}

impl Pace {
    /// What is sent of a message, and whether anything is held back.
    fn split(self, message: &Bytes) -> (Bytes, bool) {
        let holds_back = matches!(self, Self::NeverFinishes(_)) && !message.is_empty();
        (message.slice(..message.len() - usize::from(holds_back)), holds_back)
    }

    fn body(self, message: &Bytes) -> BoxBody<Bytes, std::convert::Infallible> {
        let (sent, holds_back) = self.split(message);
        let rest = stream::pending().take(usize::from(holds_back));
        BodyExt::boxed(StreamBody::new(stream::iter([Ok(Frame::data(sent))]).chain(rest)))
    }

    async fn before_reading(self) {
        if let Self::NeverReads(until) = self {
            sleep_until(until + WATCH_FOR).await;
        }
    }
}

/// Shows `take` each frame of a body, to its end or for as long as a subscriber stays.
async fn drain(
    mut body: Incoming,
    is_watch: bool,
    mut take: impl FnMut(Frame<Bytes>),
) -> Result<()> {
    let all = async {
        while let Some(frame) = body.frame().await {
            take(frame?);
        }
        Ok(())
    };
    if is_watch { tokio::time::timeout(WATCH_FOR, all).await.unwrap_or(Ok(())) } else { all.await }
}

/// Runs an exchange, and the connection that carries it. Both end together.
async fn over<T>(connection: impl Future, exchange: impl Future<Output = T>) -> T {
    let connection = async {
        connection.await;
        std::future::pending().await
    };
    tokio::select! {
        outcome = exchange => outcome,
        never = connection => never,
    }
}
