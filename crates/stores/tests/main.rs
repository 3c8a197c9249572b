//! This crate's tests are linked as one program. List each new file or folder here.

mod common;
mod contract;
mod index;
mod kv;
mod replica;
mod strays;
