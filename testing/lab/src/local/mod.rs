//! A cluster of processes on this machine, for the demo, the tests and the benchmark.
//!
//! Every node is a real `meridian start` with its own sockets and folder. Latency, cuts and
//! crashes are applied from outside, with no privileges, so a node cannot tell that it is on trial.
//! Only a slow disk takes the node's help, and that is given below its roles and stores.

mod cluster;
pub mod control;
mod fault;
mod fault_spec;
mod folder_copy;
mod layout;
mod port;
mod process;
mod relay;
mod target;

pub use cluster::{LocalCluster, LocalOptions};
pub use fault::InjectedFault;
pub use fault_spec::{FaultKind, FaultSpec};
pub use layout::{FEWEST_NODES, LocalLayout};
pub use port::Port;
pub use process::follow_parent;
pub use target::{FaultTarget, TargetRole};
