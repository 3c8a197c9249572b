//! This crate's tests are linked as one program. List each new file or folder here.

mod gateway;
mod readiness;
