#![doc = include_str!("../README.md")]

mod checks;
mod facts;
mod findings;
mod imported;
mod local;
mod mesh;
mod partition;
mod passes;
mod prefix_max;
mod rebuild;
mod record;
mod report;
mod rules;
mod setup;
mod shuffle;
mod slices;
mod slicing;

pub use mesh::Mesh;
pub use passes::check;
pub use record::{Exchange, Recorder, Spool};
pub use report::{Breach, BreachKind, CheckCounts, CheckReport, DESCRIBED};
pub use setup::{CheckResources, EntitySample, Imported, Setup};

/// A panic under a lock ends the check anyway, with its own message.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
