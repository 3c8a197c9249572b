#![doc = include_str!("../README.md")]

mod alone;
mod checks;
mod crew;
mod facts;
mod findings;
mod passes;
mod piles;
mod rebuild;
mod record;
mod report;
mod roll;
mod rules;
mod setup;
mod share;
mod slices;
mod staircase;

pub use crew::Crew;
pub use passes::check;
pub use record::{Delivery, Exchange, Recorder, Spool};
pub use report::{Breach, BreachKind, DESCRIBED, Report, Tally};
pub use setup::{Imported, Room, Sample, Setup};

/// A panic under a lock ends the check anyway, with its own message.
fn lock<T>(mutex: &std::sync::Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(std::sync::PoisonError::into_inner)
}
