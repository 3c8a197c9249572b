//! The HTTP client under the S3 library, which gives up a request when it stalls, and never for its length.
//!
//! The library's own client has only a limit on a request's whole time, which no slow link can meet.
//!
//! **Every request to S3 must be safe to repeat,** since this reports any failure as one to try again.
//! A put is either conditional, or writes the same bytes; and no name that is deleted is used again.
//!
//! **No redirect is followed.** Another address may answer with any page, whose status would pass for that
//! of a put, or say that a file exists or is missing.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use http_body_util::BodyExt;
use hyper::StatusCode;
use hyper::header::{CONTENT_LENGTH, LOCATION};
use itertools::Itertools;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};
use object_store::{ClientConfigKey, ClientOptions};
use reqwest::redirect::Policy;
use tokio::sync::Notify;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
/// An upload advances each time that the connection takes this much more of it.
const PIECE_BYTES: usize = 8 << 10;
/// What a socket has taken may still be on its way. It holds up to this much, and each half of that
/// is allowed as long as a stall.
const SOCKET_BYTES: usize = 4 << 20;

#[derive(Debug)]
pub(super) struct Connector {
    /// How long a request may go without advancing.
    pub(super) stall: Duration,
}

impl HttpConnector for Connector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        // This fails only if a provider is already installed.
        #[expect(deprecated, reason = "its successor is a much larger build")]
        let _ = rustls::crypto::ring::default_provider().install_default();
        let allows_http = options.get_config_value(&ClientConfigKey::AllowHttp).unwrap_or_default();
        let allows_http = ["true", "1", "on", "yes", "y"].contains(&&*allows_http.to_lowercase());
        let client = reqwest::Client::builder().https_only(!allows_http).http1_only();
        let client = client.redirect(Policy::none()).connect_timeout(CONNECT_TIMEOUT).build();
        let client = client
            .map_err(|error| object_store::Error::Generic { store: "S3", source: error.into() })?;
        Ok(HttpClient::new(Transport { client, stall: self.stall, has_answered: false.into() }))
    }
}

#[derive(Debug)]
struct Transport {
    client: reqwest::Client,
    stall: Duration,
    has_answered: AtomicBool,
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error("the request has made no progress for {0:?}")]
    Stalled(Duration),
    #[error("the address is not valid, or is plain HTTP, which needs AWS_ALLOW_HTTP=true")]
    Address,
    #[error(
        "the server redirects to {0:?}, which is not followed; AWS_ENDPOINT must serve S3 itself"
    )]
    Redirected(String),
    #[error("the server gave up waiting for the request")]
    TimedOut,
    #[error("{}", anyhow::Chain::new(.0).format(": "))]
    Other(reqwest::Error),
}

#[async_trait]
impl HttpService for Transport {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (mut head, body) = request.into_parts();
        let (length, advanced) = (body.content_length(), Arc::new(Notify::new()));
        let body = if length == 0 {
            reqwest::Body::from(Bytes::new())
        } else {
            head.headers.insert(CONTENT_LENGTH, length.into());
            let advanced = Arc::clone(&advanced);
            let pieces = body.into_data_stream().map_ok(pieces).try_flatten();
            reqwest::Body::wrap_stream(pieces.inspect(move |_| advanced.notify_one()))
        };
        let request = hyper::Request::from_parts(head, body).try_into();
        let mut sending =
            std::pin::pin!(self.client.execute(request.map_err(|it| self.failed(it))?));
        let buffered = length.min(SOCKET_BYTES) as u32;
        let patience = self.stall + self.stall * buffered / (SOCKET_BYTES as u32 / 2);
        let response = loop {
            tokio::select! {
                biased;
                response = &mut sending => break response.map_err(|it| self.failed(it))?,
                waited = timeout(patience, advanced.notified()) => {
                    waited.map_err(|_| retried(Failure::Stalled(patience)))?;
                }
            }
        };
        let (head, body) = hyper::Response::from(response).into_parts();
        if let Some(place) = head.headers.get(LOCATION).filter(|_| head.status.is_redirection()) {
            // A query may hold a signature.
            let place = String::from_utf8_lossy(place.as_bytes());
            let place = place.split('?').next().unwrap_or_default();
            return Err(self.retried_if_known(Failure::Redirected(place.into())));
        }
        self.has_answered.store(true, Ordering::Relaxed);
        let body = read_whole(body, self.stall).await?;
        if head.status == StatusCode::BAD_REQUEST
            && String::from_utf8_lossy(&body).contains("<Code>RequestTimeout</Code>")
        {
            return Err(retried(Failure::TimedOut));
        }
        Ok(HttpResponse::from_parts(head, body.into()))
    }
}

impl Transport {
    fn failed(&self, error: reqwest::Error) -> HttpError {
        if error.is_builder() {
            return HttpError::new(HttpErrorKind::InvalidRequest, Failure::Address);
        }
        let (is_connect, failure) = (error.is_connect(), Failure::Other(error.without_url()));
        if is_connect { self.retried_if_known(failure) } else { retried(failure) }
    }

    /// A server that has never answered is more likely misnamed than down, so that is said at once.
    fn retried_if_known(&self, failure: Failure) -> HttpError {
        let is_known = self.has_answered.load(Ordering::Relaxed);
        if is_known { retried(failure) } else { HttpError::new(HttpErrorKind::Unknown, failure) }
    }
}

fn retried(failure: Failure) -> HttpError {
    HttpError::new(HttpErrorKind::Request, failure)
}

fn pieces(bytes: Bytes) -> impl stream::Stream<Item = Result<Bytes, HttpError>> {
    let starts = stream::iter((0..bytes.len()).step_by(PIECE_BYTES));
    starts.map(move |start| Ok(bytes.slice(start..bytes.len().min(start + PIECE_BYTES))))
}

/// The library repeats no listing, and no error, whose body breaks off. No answer is large, since a long
/// file is read in parts.
async fn read_whole(mut body: reqwest::Body, stall: Duration) -> Result<Bytes, HttpError> {
    let (mut whole, stalled) = (Vec::new(), |_| retried(Failure::Stalled(stall)));
    while let Some(frame) = timeout(stall, body.frame()).await.map_err(stalled)? {
        let frame = frame.map_err(|error| retried(Failure::Other(error)))?;
        whole.extend(frame.into_data());
    }
    Ok(whole.concat().into())
}

#[cfg(test)]
mod tests;
