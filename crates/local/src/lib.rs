//! A cluster of processes on this machine, for the demo, the tests and the benchmark.
//!
//! Every node is a real `meridian start` with its own sockets and folder. Latency, cuts and
//! crashes are applied from outside, with no privileges, so a node cannot tell that it is on trial.
//! Only a slow disk takes the node's help, and that is given below its roles and stores.
//!
//! [`Survey`], [`found`] and [`rebuild()`] work on any cluster, wherever it runs.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this crate does IO")]

mod cluster;
pub mod control;
mod diagnosis;
mod fault;
pub mod http;
mod layout;
mod lever;
mod mirror;
mod port;
mod process;
mod rebuild;
mod relay;
mod stalls;
mod survey;
mod target;

pub use cluster::{LocalCluster, Options};
pub use diagnosis::{Finding, Symptom, diagnose};
pub use fault::Fault;
pub use layout::{FEWEST_NODES, Layout, new_cluster_id};
pub use lever::{FaultKind, Lever};
pub use port::Port;
pub use process::obey_parent;
pub use rebuild::rebuild;
pub use survey::{Survey, found, order, wait_for};
pub use target::{Part, Target};
