//! This crate's tests are linked as one program. List each new file or folder here.

mod addresses;
mod auth;
mod frames;
mod grpc;
mod http;
mod import;
mod old_reads;
mod shedding;
