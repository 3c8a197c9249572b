//! This crate's tests are linked as one program. List each new file or folder here.

mod bench;
mod calls;
mod processes;
mod progress;
mod secured;
mod support;
