//! This crate's tests are linked as one program. List each new file or folder here.

mod backlog;
mod doubtful_times;
mod merge_lag;
mod pace;
mod sequencer;
mod stripe;
mod support;
