//! The JSON encoding. Outside tools rely on these names, shapes and status codes.
//!
//! Requests are read strictly: a misspelt field in a transaction would otherwise silently drop
//! a check. An optional field may be `null`, except where `null` means "absent".

mod bulk;
mod request;
mod response;
mod search;
mod strict;
mod transaction;

pub use request::{Endpoint, WatchQuery};
pub use response::{
    ResponseBody, SseEvent, changes, error, error_status, events, response, response_status, value,
};
pub use strict::parse_value;

/// One request's body: the largest request, and room for escapes and punctuation.
pub const BODY_BYTES: usize = 4 * meridian_model::limits::REQUEST_BYTES;
