//! How the front end's errors are made, and how they are sent over HTTP.

use std::time::Duration;

use axum::http::header::{CONTENT_TYPE, RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use meridian_api::json;
use meridian_model::api::{CallResponse, Code, Error};

pub(crate) type CallResult = Result<CallResponse, Error>;

pub(crate) fn overloaded(why: &str) -> Error {
    Error::new(Code::Overloaded, why).retry_after(Duration::from_millis(100))
}

/// This node may have been paused, or its clock may have jumped, so the error is retryable.
pub(crate) fn late_body() -> Error {
    Error::new(Code::Unavailable, "the body took too long to arrive").retry_after(Duration::ZERO)
}

/// The connection broke, which says nothing about the request, so the error is retryable.
pub(crate) fn short_body() -> Error {
    Error::new(Code::Unavailable, "the body was cut short").retry_after(Duration::ZERO)
}

/// The front end's own reason for ending a request's body, if it had one.
pub(crate) fn why_cut_off(error: &axum::Error) -> Option<Error> {
    let mut causes = std::iter::successors(Some(error as &dyn std::error::Error), |it| it.source());
    causes.find_map(|cause| cause.downcast_ref().cloned())
}

/// Marks a response as a refusal that every gateway of the region would give.
#[derive(Clone, Copy)]
pub(crate) struct RegionWide;

pub(crate) struct HttpError(Error);

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let mut response = json_response(json::error_status(&self.0), error_text(&self.0));
        if self.0.code.is_refusal() {
            let seconds = self.0.retry_after.unwrap_or_default().as_millis().div_ceil(1_000).max(1);
            response.headers_mut().insert(RETRY_AFTER, (seconds as u64).into());
        } else if self.0.code == Code::Unauthenticated {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if self.0.region_wide {
            response.extensions_mut().insert(RegionWide);
        }
        response
    }
}

pub(crate) fn json_response(status: u16, body: Bytes) -> Response {
    let status = StatusCode::from_u16(status).expect("every status in the API is a valid one");
    (status, [(CONTENT_TYPE, "application/json")], body).into_response()
}

pub(crate) fn error_text(error: &Error) -> Bytes {
    format!("{}\n", json::error(error)).into()
}
