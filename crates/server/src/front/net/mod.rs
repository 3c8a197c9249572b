//! Accepts connections, and limits what each may take of the node: handshakes, the bytes that are
//! read from it, and its HTTP/2 streams.

pub(super) mod handshakes;
pub(super) mod idle;
pub(super) mod listen;
pub(super) mod pacing;
pub(super) mod streams;
