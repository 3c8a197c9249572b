//! The benchmark: offers a workload to a cluster through the public client, applies its faults,
//! measures every wait, and has every answer checked.
//!
//! A [`workload`] is scaled into a plan, and the plan gives a [`schedule`]. [`run()`] imports the
//! data, offers that schedule, reads back the final state, and boils it all down to a [`report`].
//! Several machines can share all of that.

mod caller;
mod faults;
mod final_reads;
mod latencies;
mod load;
mod monitor;
mod observers;
mod own_cluster;
mod progress;
pub mod report;
mod run;
pub mod schedule;
mod steps;
mod subscribers;
mod tally;
mod team;
pub mod workload;

use std::sync::{Mutex, MutexGuard, PoisonError};

pub use run::{BenchOptions, run};
pub use team::Rendezvous;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}

/// A panic under a lock ends the run anyway, with its own message.
fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}
