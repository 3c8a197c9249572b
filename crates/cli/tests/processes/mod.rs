//! The `meridian` binary as its users meet it: real processes, sockets and disks, over HTTP.

#![allow(clippy::disallowed_methods, clippy::disallowed_types, reason = "these tests do IO")]

mod bad_input;
mod clocks;
mod configuration;
mod costs;
mod damage;
mod faults;
mod founding;
mod full_disks;
mod gathering;
mod harness;
mod hot;
mod ids;
mod last_copies;
mod nodes;
mod operating;
mod power_loss;
mod readme;
mod rebuilding;
mod replacing;
mod resharding;
mod restoring;
mod slow_node;
mod split_verdicts;
mod stalls;
mod stopping;
mod unread_output;
mod upgrading;
mod verdicts;
mod versions;
