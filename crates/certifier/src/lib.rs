//! Optimistic concurrency control: decides each transaction exactly as a serial scan of the global
//! log would, which makes transactions strictly serializable.
//!
//! **A verdict is made in [`Certifier::certify_fold`].** A transaction commits if nothing in its
//! read set was written between its snapshot and its own position, and its conditions hold. That
//! depends on the log alone, so every hub reaches the same verdict without asking another.
//!
//! Conflict detection is split by kind of write, not by key. Plain writes always commit, so they
//! can be checked in parallel: each stripe's [`Screen`] indexes its own. Whether a transaction
//! wrote anything depends on its verdict, so one [`Certifier`] takes them all in order. Both
//! remember only a [`ConflictWindow`] of the log. A [`WriteFilter`] makes most screen requests
//! unnecessary.
//!
//! [`TurnScheduler`] decides no verdict. It queues the callers of a contended field, so that they
//! do not waste their attempts on each other.

mod budget;
mod certification;
mod certifier;
mod evaluate;
mod filter;
mod formats;
mod inputs;
mod lookahead;
mod outcomes;
mod phantoms;
mod recent;
mod screen;
mod turns;
mod window;

pub use certification::Certification;
pub use certifier::Certifier;
pub use evaluate::{AbortReason, InputValues, WriteBuffer};
pub use filter::{FILTER_BYTES, WriteFilter};
pub use formats::describe_formats;
pub use screen::{PlacedBatch, Screen};
pub use turns::{Submitted, TURNS_BYTES, TurnScheduler, TurnSignals};
pub use window::{ConflictWindow, WindowSize};
