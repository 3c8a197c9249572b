//! Proposals and verdicts, read and written where they lie.
//!
//! Nine hubs handle each transaction. Decoded into the owned types of [`crate::records`], it would
//! cost each of them some twenty allocations. The types here have **the same encodings**, but borrow
//! their strings and keep their lists in rows that are used again. Tests on random and damaged
//! input hold the two to each other.

mod commit_batches;
mod cursor;
mod proposal;
mod transaction;
mod verdicts;

pub use proposal::{FlatKey, FlatProposal, PackedCommand, PackedProposal};
pub use transaction::{
    FlatCondition, FlatEdit, FlatField, FlatIntent, FlatPreRead, FlatRead, FlatSearch, FlatTarget,
    FlatTest, FlatTransaction, GroupKind, Rows,
};
pub use verdicts::{FlatVerdict, FlatVerdictBatch, FlatWrite, VerdictWriter};
