//! The checker against a small serial system: right records pass, and each breach is caught.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "records are files")]

mod planted;
mod random;
mod reference;
mod shares;
mod spool;
mod world;
