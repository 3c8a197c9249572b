//! The gateway role by itself. Each test plays its peers.

mod admission;
mod bookmarks;
mod budgets;
mod closed_region;
mod denials;
mod harness;
mod heavy;
mod hedges;
mod isolation;
mod layers;
mod linger;
mod memory;
mod overload;
mod pauses;
mod positions;
mod pre_reads;
mod premises;
mod quotas;
mod resharding;
mod retention;
mod revocation;
mod stamps;
mod starting;
mod turns;
mod watchdog;
mod watches;
