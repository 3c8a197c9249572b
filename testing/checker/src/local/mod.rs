//! The first two passes, which each machine makes over its own spool: it sketches the run, and
//! then routes each exchange to the partitions, checking on the way all that needs no other.

mod answers;
mod partitioner;
mod reuse;
mod sketch;
mod validity;

pub(crate) use partitioner::Partitioner;
pub(crate) use sketch::{RunOverview, Sketch};
