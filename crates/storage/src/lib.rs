//! A write-ahead log and an LSM tree, behind one file-system trait.
//!
//! A hub or a stripe replica keeps its tapes in a [`log`]. A store keeps its rows in an [`engine`].
//! Both reach the disk only through a [`volume`], so tests can cut the power between any two calls.

pub mod damaged;
pub mod engine;
mod error;
pub mod failure;
mod formats;
pub mod log;
pub mod space;
pub mod varint;
pub mod volume;

use std::sync::{Mutex, MutexGuard};

pub use error::{Result, StoreError};
pub use formats::describe_formats;

/// Called with the size of each read that a scrub makes. It may sleep, and returns false to stop.
pub type ScrubThrottle<'a> = &'a mut dyn FnMut(usize) -> bool;

/// The usual size of such a read.
pub const SCRUB_BYTES: usize = 256 << 10;

pub fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no holder panics")
}
