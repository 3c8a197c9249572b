//! A watch as server-sent events, in a form that proxies, browsers and line readers pass on whole.

use std::convert::Infallible;
use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::header::{ACCEPT, CACHE_CONTROL, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use meridian_api::json::{self, SseEvent, WatchQuery};
use meridian_model::api::{CallResponse, Code, Error};
use meridian_model::{Cluster, ScanQuestion};
use serde::Serialize;
use serde_json::ser::{Formatter, Serializer};

use crate::front::auth::ConnectionAuth;
use crate::front::bridge::FrontEnd;
use crate::front::wire::errors::HttpError;
use crate::front::wire::watch;

pub(crate) const PATH: &str = "/v1/watch";
/// The least that an `EventSource` is told to wait after a refusal.
const RECONNECT_WAIT: Duration = Duration::from_secs(1);

pub(crate) async fn subscribe(
    State(front): State<Arc<FrontEnd>>,
    Extension(connection): Extension<Arc<ConnectionAuth>>,
    request: Request,
) -> Response {
    let is_event_source = is_event_source(&request);
    let opened = open(front.for_caller(request.extensions()), &connection, request).await;
    opened.map_or_else(|error| failure(error, is_event_source), response)
}

async fn open(
    front: Arc<FrontEnd>,
    connection: &ConnectionAuth,
    request: Request,
) -> Result<Body, Error> {
    let query = Query::<WatchQuery>::try_from_uri(request.uri());
    let Query(query) = query.map_err(|rejection| Error::invalid(rejection.body_text()))?;
    let timeout = query.timeout();
    let start = query.parse(request.headers().get("last-event-id").map(|id| id.as_bytes()))?;
    // The first step may wait for minutes, and nothing is charged for headers.
    drop(request);
    let scan = start.0.question();
    let steps = watch::open(front.clone(), connection, start, timeout).await?;
    // One chunk for a whole step, so that its events cost one write. An error ends the stream.
    Ok(Body::from_stream(stream::unfold(Some((front, steps.boxed())), move |watch| async move {
        let (front, mut steps) = watch?;
        let text = match steps.next().await? {
            Ok(step) => front.render(step, move |it, of, to| write_events(it, of, scan, to)).await,
            Err(error) => Err(error),
        };
        let watch = text.is_ok().then_some((front, steps));
        Some((Ok::<_, Infallible>(text.unwrap_or_else(|it| error_event(&it).into())), watch))
    })))
}

pub(crate) fn is_event_source<B>(request: &Request<B>) -> bool {
    request.uri().path() == PATH
        && request.headers().get(ACCEPT).is_some_and(|it| it == "text/event-stream")
}

/// The answer to a request that fails at once. An `EventSource` closes for good on any status but
/// 200, so it gets an error that may pass as a stream of one event, and then reconnects.
pub(crate) fn failure(error: Error, is_event_source: bool) -> Response {
    if is_event_source && (error.code.is_refusal() || error.code == Code::Unknown) {
        let wait = error.retry_after.unwrap_or_default().max(RECONNECT_WAIT);
        response(format!("retry: {}\n{}", wait.as_millis(), error_event(&error)).into())
    } else {
        HttpError::from(error).into_response()
    }
}

fn response(events: Body) -> Response {
    let headers = [(CONTENT_TYPE, "text/event-stream; charset=utf-8"), (CACHE_CONTROL, "no-cache")];
    // Or nginx holds the events back, and with them the position that a subscriber resumes from.
    (headers, [("x-accel-buffering", "no")], events).into_response()
}

fn error_event(error: &Error) -> String {
    format!("event: error\ndata: {}\n\n", json::error(error))
}

fn write_events(
    step: &CallResponse,
    cluster: &Cluster,
    scan: ScanQuestion,
    to: &mut dyn Write,
) -> io::Result<()> {
    json::events(step, cluster, scan).iter().try_for_each(|SseEvent { name, id, data }| {
        name.iter().try_for_each(|name| writeln!(to, "event: {name}"))?;
        id.iter().try_for_each(|id| writeln!(to, "id: {id}"))?;
        to.write_all(b"data: ")?;
        data.serialize(&mut Serializer::with_formatter(&mut *to, OneLine))?;
        to.write_all(b"\n\n")
    })
}

/// Also escapes the line ends that JSON allows in a string, at which Python's readers cut a line.
struct OneLine;

impl Formatter for OneLine {
    fn write_string_fragment<W: Write + ?Sized>(
        &mut self,
        to: &mut W,
        text: &str,
    ) -> io::Result<()> {
        let mut written = 0;
        if !text.is_ascii() {
            let ends_line = |(_, it): &(_, char)| matches!(it, '\u{85}' | '\u{2028}' | '\u{2029}');
            for (at, line_end) in text.char_indices().filter(ends_line) {
                write!(to, "{}\\u{:04x}", &text[written..at], u32::from(line_end))?;
                written = at + line_end.len_utf8();
            }
        }
        to.write_all(&text.as_bytes()[written..])
    }
}
