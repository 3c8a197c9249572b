//! This crate's tests are linked as one program. List each new file or folder here.

mod allocation;
mod in_flight;
mod places;
mod retries;
mod shedding;
