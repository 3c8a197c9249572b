//! The protobuf encoding of the API, which gRPC and the Rust client's [frames](crate::frames) share.
//!
//! The model's types are written to and read from protobuf bytes directly. Going through generated
//! structs took several times the instructions (`journal/client-transport.md`). Each file here
//! follows the `.proto` file that it names, and `tests/protobuf.rs` checks every field against those.

mod codec;
mod data;
mod request;
mod response;
mod search;
mod transaction;

pub use request::{
    UnaryMethod, decode_request, decode_session, decode_watch, encode_request, encode_ticket,
    peek_request,
};
pub use response::{
    ERROR_TRAILER, decode_level, decode_response, encode_level, encode_response, encode_session,
    encode_unary, encode_watch, error_from_status, status_from_error,
};

/// The messages and the gRPC client as prost and tonic generate them. Tests use them to call a
/// gateway as any other language would.
#[allow(clippy::all, unreachable_pub, reason = "generated code")]
pub mod v1 {
    tonic::include_proto!("meridian.v1");
}

/// The `.proto` files, as an encoded `FileDescriptorSet`.
pub const DESCRIPTORS: &[u8] = tonic::include_file_descriptor_set!("descriptors");
/// The first part of the path of every gRPC call.
pub const SERVICE_NAME: &str = "meridian.v1.Meridian";
/// The largest message to a gateway: the largest request, and as much again for its encoding.
pub const MESSAGE_BYTES: usize = 2 * meridian_model::limits::REQUEST_BYTES;
/// The most unanswered requests in one session; then the gateway stops reading it. Each write
/// waits for a wide-area round trip, so this lets one client make about 10,000 a second.
pub const SESSION_REQUESTS: usize = 1_024;

/// The number of the `bookmark` field, in every request and response.
const BOOKMARK: usize = 14;
