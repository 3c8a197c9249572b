//! The encodings of [`meridian_model::api`]: [JSON](json) for HTTP, and [protobuf](proto) for gRPC
//! and for the Rust client's [frames].
//!
//! Decoding checks a request's shape, and the gateway then checks its content. Servers and clients
//! share this crate. Only [`dial`] and [`trust`], which has their certificates and tokens, do IO.

pub mod dial;
pub mod frames;
pub mod json;
pub mod proto;
pub mod trust;
pub mod verify;
pub mod watch;

use std::time::Duration;

use meridian_model::api::{At, Call, Error};
use meridian_model::{AsOf, Position, Stamp, limits};

/// Every answer names its gateway's region in this header, by a number. A request may name one too.
pub const REGION_HEADER: &str = "meridian-region";

/// Whether a send of `call` that goes unanswered may have changed anything.
pub fn has_effect(call: &Call) -> bool {
    matches!(
        call,
        Call::Write { .. } | Call::Writes { .. } | Call::Transact { .. } | Call::Import { .. }
    )
}

/// The snapshot that at most one of `at`, `at_time`, `at_least` and `latest` chooses.
pub fn snapshot(
    at: Option<u64>,
    at_time: Option<&str>,
    at_least: Option<u64>,
    latest: bool,
) -> Result<At, Error> {
    match (at, at_time, at_least, latest) {
        (None, None, None, false) => Ok(At::Recent),
        (Some(position), None, None, false) => Ok(At::Exactly(Position(position))),
        (None, Some(time), None, false) => time.parse().map(At::Time),
        (None, None, Some(position), false) => Ok(At::AtLeast(Position(position))),
        (None, None, None, true) => Ok(At::Latest),
        _ => Err(Error::invalid("give at most one of `at`, `at_time`, `at_least` and `latest`")),
    }
}

/// The mark that at most one of a number and a time in RFC 3339 gives.
pub fn as_of(number: Option<u64>, time: Option<&str>) -> Result<Option<AsOf>, Error> {
    AsOf::from_fields(number, time.map(meridian_model::Date::parse_exactly).transpose()?)
}

/// No text is no stamp.
fn parse_stamp(text: &str) -> Result<Option<Stamp>, Error> {
    (!text.is_empty()).then(|| text.parse()).transpose()
}

fn timeout(millis: Option<u64>) -> Duration {
    millis.map_or(limits::DEFAULT_TIMEOUT, Duration::from_millis).min(limits::TIMEOUT)
}

/// Rounds up, so that a short wait is not mistaken for none.
fn millis(span: Duration) -> u32 {
    span.as_nanos().div_ceil(1_000_000).try_into().unwrap_or(u32::MAX)
}
