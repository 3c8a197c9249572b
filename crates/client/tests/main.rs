//! This crate's tests are linked as one program. List each new file or folder here.

mod calls;
mod closed_region;
mod hedge;
mod resend;
mod shedding;
mod silence;
mod slow_links;
mod spare_names;
