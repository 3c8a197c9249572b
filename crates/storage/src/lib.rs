//! Logs and tables on disk, behind one file-system trait.
//!
//! A hub or a stripe replica keeps its tapes in a [`log`]. A store keeps its rows in an [`engine`],
//! which is a log-structured merge tree. Both reach the disk only through a [`volume`], so tests can
//! cut the power between any two calls.

pub mod engine;
mod error;
pub mod failure;
mod formats;
pub mod log;
pub mod space;
pub mod varint;
pub mod volume;

pub use error::StoreError;
pub use formats::describe_formats;

/// Is told of each piece that a scrub has read. It may wait, and says whether to go on.
pub type ScrubThrottle<'a> = &'a mut dyn FnMut(usize) -> bool;

/// The size of such a piece.
pub const SCRUB_BYTES: usize = 256 << 10;
