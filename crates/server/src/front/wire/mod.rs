//! Turns the bytes of each protocol into calls, and their answers back into bytes. The protocols are
//! HTTP with JSON, server-sent events, gRPC, and sessions.

pub(super) mod direct;
pub(super) mod errors;
pub(super) mod grpc;
pub(super) mod http;
pub(super) mod offload;
pub(super) mod region;
pub(super) mod session;
pub(super) mod shedding;
pub(super) mod sse;
pub(super) mod watch;
