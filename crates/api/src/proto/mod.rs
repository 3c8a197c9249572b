//! The protobuf spelling: the code generated from `proto/`, and conversions in both directions.

mod codec;
mod data;
mod entries;
mod request;
mod response;
mod transaction;

pub use codec::{Codec, check_size, decode};
use meridian_model::api::Error;
pub use request::{decode_request, decode_watch, encode_request};
pub use response::{
    ERROR_TRAILER, decode_response, encode_response, error_from_status, status_from_error,
};

/// The generated messages, client and server.
#[allow(clippy::all, unreachable_pub, reason = "generated code")]
pub mod v1 {
    tonic::include_proto!("meridian.v1");
}

/// One message to a gateway: the largest request, and as much again for its encoding.
pub const MESSAGE_BYTES: usize = 2 * meridian_model::limits::REQUEST_BYTES;
/// Unanswered requests in one session. With this many, the gateway stops reading it. Each
/// write waits a wide-area round trip, so this lets one client make about 10,000 a second.
pub const SESSION_REQUESTS: usize = 1_024;

/// Protobuf lets any field be left out, so each one that matters is checked.
fn required<T>(field: Option<T>, what: &str) -> Result<T, Error> {
    field.ok_or_else(|| Error::invalid(format!("{what} is missing")))
}

fn narrow<T: TryFrom<u32>>(number: u32, what: &str) -> Result<T, Error> {
    T::try_from(number).map_err(|_| Error::invalid(format!("{number} is too large for {what}")))
}

fn each<A, B: TryFrom<A, Error = Error>>(items: Vec<A>) -> Result<Vec<B>, Error> {
    items.into_iter().map(B::try_from).collect()
}
