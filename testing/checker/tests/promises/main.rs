//! The checker against a small serial system: right records pass, and each breach is caught.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "records are files")]

mod partitions;
mod planted;
mod random;
mod reference;
mod spool;
mod world;
