//! A cluster of processes on this machine, for the demo, the tests and the benchmark.
//!
//! Every node is a real `meridian start` with its own sockets and folder. Latency, partitions and
//! crashes are applied from outside, with no privileges, so a node cannot tell that it is being
//! tested. Only a slow disk needs the node's help, which is given at its file-system layer.

mod cluster;
pub mod control;
mod fault;
mod fault_spec;
mod folder_copy;
mod layout;
mod machine;
mod port;
mod process;
mod relay;
mod target;

pub use cluster::{LocalCluster, LocalOptions, REGIONS};
pub use fault::InjectedFault;
pub use fault_spec::{FaultKind, FaultSpec};
pub use layout::{FEWEST_NODES, LocalLayout};
pub use port::Port;
pub use process::follow_parent;
pub(crate) use relay::WanRelay;
pub(crate) use target::nodes_of;
pub use target::{FaultTarget, TargetRole};
