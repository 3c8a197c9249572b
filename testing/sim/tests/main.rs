//! This crate's tests are linked as one program. List each new file or folder here.

mod contention;
mod failover;
mod flood;
mod grey;
mod overload;
mod planted;
mod rejoin;
mod replay;
mod rivals;
mod seeds;
mod stalls;

/// The system's allocator takes a tenth of a simulation's time.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;
