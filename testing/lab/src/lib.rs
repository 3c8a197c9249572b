//! What `meridian demo` and `meridian bench` are made of. Nothing in a server needs any of it.
//!
//! A [`local`] cluster runs real nodes on this machine, and breaks them from outside. The demo sends
//! it a little [`traffic`]. The [`mod@bench`] offers it, or any other cluster, a whole workload.

pub mod bench;
mod import;
pub mod local;
pub mod traffic;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use import::recipes;

/// Ignores poisoning: a panic under a lock ends the run anyway, with its own message.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
