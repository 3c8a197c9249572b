//! The HTTP calls, and a watch as server-sent events.

use std::convert::Infallible;
use std::fmt::Write as _;
use std::sync::Arc;
use std::time::Duration;

use axum::Router;
use axum::body::Body;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{Extensions, HeaderMap, HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{any, get, post};
use bytes::Bytes;
use futures_util::StreamExt;
use meridian_api::frames;
use meridian_api::json::{self, BODY_BYTES, Endpoint, Event, WatchQuery};
use meridian_model::api::{Code, Error};
use serde_json::Value as Json;

use crate::allowance::{Postage, stamped};
use crate::service::{Front, Parcel};
use crate::{upgrade, watch};

/// A body must arrive within this long.
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
/// A body that is too large is still read this far. Most clients would otherwise fail while they
/// are sending, and never see the error.
const DRAIN_BYTES: usize = 8 * BODY_BYTES;

pub(crate) fn routes(front: Arc<Front>) -> Router {
    let misdirected = |status: StatusCode, advice: &'static str| {
        async move || json_response(status.as_u16(), &json::error(&Error::invalid(advice)), None)
    };
    let use_get = misdirected(StatusCode::METHOD_NOT_ALLOWED, "use GET");
    let use_post = misdirected(StatusCode::METHOD_NOT_ALLOWED, "use POST, with a JSON body");
    let no_such_call = misdirected(
        StatusCode::NOT_FOUND,
        "no such call; try write, transact, read, search, history or watch, under /v1/",
    );
    let mut router = Router::new()
        .route("/v1/watch", get(subscribe).fallback(use_get))
        .route("/v1/openapi.yaml", get(description).fallback(use_get))
        .route(frames::PATH, get(upgrade::accept).fallback(use_get))
        .route("/v1/{*unknown}", any(no_such_call));
    for (path, endpoint) in Endpoint::PATHS {
        let handler = move |State(front), request| call(front, endpoint, request);
        router = router.route(path, post(handler).fallback(use_post));
    }
    router.with_state(front)
}

async fn description() -> impl IntoResponse {
    ([(CONTENT_TYPE, "application/yaml")], include_str!("../../../proto/openapi.yaml"))
}

pub(crate) struct Failure(Error);

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let mut response = json_response(json::error_status(&self.0), &json::error(&self.0), None);
        if self.0.code.is_refusal() {
            let seconds = self.0.retry_after.unwrap_or_default().as_millis().div_ceil(1_000).max(1);
            response.headers_mut().insert(RETRY_AFTER, (seconds as u64).into());
        } else if self.0.code == Code::Unauthenticated {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

fn json_response(status: u16, body: &Json, postage: Option<Postage>) -> Response {
    let status = StatusCode::from_u16(status).expect("every status in the API is a valid one");
    let mut body = serde_json::to_vec(body).expect("a JSON value can be written");
    body.push(b'\n');
    body.shrink_to_fit();
    (status, [(CONTENT_TYPE, "application/json")], stamped(body, postage)).into_response()
}

/// Takes any content type, since `curl -d` calls every body a form.
async fn call(
    front: Arc<Front>,
    endpoint: Endpoint,
    request: Request,
) -> Result<Response, Failure> {
    let (front, body) = (front.for_caller(request.extensions()), request.into_body());
    let body = tokio::time::timeout(BODY_TIMEOUT, receive(&front, body)).await;
    // It may be this node that was paused, or whose clock leapt, so the request is not to blame.
    let late = || Error::new(Code::Unavailable, "the body took too long to arrive");
    let body = body.map_err(|_| late().retry_after(Duration::ZERO))??;
    let (request, bytes) = (endpoint.parse(&body)?, body.len());
    drop(body);
    let (response, postage) = front.call(request, bytes).await?;
    Ok(json_response(
        json::response_status(&response),
        &json::response(&response, &front.cluster),
        postage,
    ))
}

/// Charges for the body as it arrives, so that many slow uploads cannot fill the memory.
async fn receive(front: &Front, body: Body) -> Result<Vec<u8>, Error> {
    let mut chunks = body.into_data_stream();
    let (mut kept, mut seen, mut charge) = (Vec::new(), 0, front.charge(0)?);
    while seen <= DRAIN_BYTES
        && let Some(chunk) = chunks.next().await
    {
        let chunk = chunk.map_err(|_| Error::invalid("the body was cut short"))?;
        seen += chunk.len();
        if seen <= BODY_BYTES {
            charge.merge(front.charge(chunk.len())?);
            kept.extend_from_slice(&chunk);
        }
    }
    if seen > BODY_BYTES {
        return Err(Error::invalid(format!("the body is larger than {BODY_BYTES} bytes")));
    }
    Ok(kept)
}

async fn subscribe(
    State(front): State<Arc<Front>>,
    extensions: Extensions,
    headers: HeaderMap,
    query: Result<Query<WatchQuery>, QueryRejection>,
) -> Result<Response, Failure> {
    let front = front.for_caller(&extensions);
    let Query(query) = query.map_err(|rejection| Error::invalid(rejection.body_text()))?;
    let patience = query.timeout();
    let start = query.parse(headers.get("last-event-id").map(|id| id.as_bytes()))?;
    let steps = watch::open(front.clone(), start, patience).await?;
    let text = steps.map(move |step| Ok::<_, Infallible>(event_text(&front, step)));
    let headers = [(CONTENT_TYPE, "text/event-stream"), (CACHE_CONTROL, "no-cache")];
    Ok((headers, Body::from_stream(text)).into_response())
}

/// One chunk for a whole step, so that its events cost one write.
fn event_text(front: &Front, step: Parcel) -> Bytes {
    let failure = |error| Event { name: Some("error"), id: None, data: json::error(&error) };
    let (events, postage) = match step {
        Ok((response, postage)) => (json::events(&response, &front.cluster), postage),
        Err(error) => (vec![failure(error)], None),
    };
    let mut text = String::new();
    let written = events.iter().try_for_each(|Event { name, id, data }| {
        name.iter().try_for_each(|name| writeln!(text, "event: {name}"))?;
        id.iter().try_for_each(|id| writeln!(text, "id: {id}"))?;
        writeln!(text, "data: {data}\n")
    });
    written.expect("writing to a String cannot fail");
    text.shrink_to_fit();
    stamped(text, postage)
}
