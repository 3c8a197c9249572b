//! The benchmark: offers a workload to a cluster through the public client, applies its faults,
//! measures every latency, and has every answer checked.
//!
//! A [`workload`] is scaled into a plan, and the plan gives a [`schedule`]. [`run()`] imports the
//! data, offers that schedule, reads back the final state, and sums it all up in a [`report`].
//! Several machines can share all of that.

mod abroad;
mod caller;
mod faults;
mod final_reads;
mod http;
mod latencies;
mod load;
mod noise;
mod observers;
mod own_cluster;
mod progress;
pub mod report;
mod run;
mod sampler;
pub mod schedule;
mod steps;
mod subscribers;
mod tally;
mod team;
pub mod workload;

pub use own_cluster::LocalSize;
pub use run::{BenchOptions, run};
pub use team::Rendezvous;

fn cores() -> usize {
    std::thread::available_parallelism().map_or(2, usize::from)
}
