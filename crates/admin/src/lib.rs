//! What an operator does to a running cluster, wherever it runs, through its nodes' admin ports.
//!
//! A [`ClusterStatus`] asks every node how it is, and [`diagnose`] says what is wrong and what to
//! do. [`bootstrap`] starts a new cluster, and [`rebuild()`] a destroyed region. The [`console`] shows
//! a survey in a browser.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "this crate does IO")]

pub mod console;
mod diagnosis;
pub mod http;
mod rebuild;
mod stalls;
mod survey;

pub use diagnosis::{Finding, Symptom, diagnose};
use meridian_model::ClusterId;
use rand::RngExt;
pub use rebuild::rebuild;
pub use survey::{ClusterStatus, POLL, bootstrap, order, wait_for};

pub fn new_cluster_id() -> ClusterId {
    ClusterId(rand::rng().random_range(1..1 << 53))
}
