//! One process of a cluster: sockets, disks and timers around the roles that it hosts.
//!
//! Each role is one task (`host`), which takes everything in its `inbox`, steps, and hands the
//! effects to the `transport` and its log. A role and its connections share one thread
//! (`executors`), which works in rounds when it is busy (`coalescer`). Only what blocks is handed
//! to other threads: log writes, and the longer jobs of stores. Clients come in by the [`front`].
//!
//! A node never limps. A damaged folder restarts its role from nothing, and a full disk is waited
//! out; any other failed write, a failed sync or a panic stops the process ([`meridian_storage::failure`]).

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this crate does the IO")]

mod admin;
mod archives;
mod coalescer;
mod executors;
mod files;
mod folder;
mod formats;
pub mod front;
mod hello;
mod host;
mod inbox;
mod log_pool;
mod metrics;
mod node;
mod queues;
mod report;
mod resources;
mod scrub;
mod single_flight;
mod status_log;
mod throttle;
mod timings;
mod transport;
mod usage;

pub use coalescer::WakeCoalescer;
pub use executors::lower_priority;
pub use files::{raise_open_file_limit, write_durably};
pub use folder::{Provenance, cluster_of_folder};
pub use formats::describe_formats;
pub use hello::{Channel, Hello, HelloError};
pub use meridian_storage::space::{DiskStatus, SpaceLevel};
pub use node::{Node, Protection, RunningNode, memory_share};
pub use report::{
    ConsoleCounters, NodeStatus, ORDER_PATH, OrderRequest, RoleStatus, STATUS_PATH, TALLIED_PATH,
};
pub use timings::SparseHistogram;
pub use transport::frame::{Envelope, open as open_frame};
pub use usage::Usage;
