//! Decides each transaction exactly as a serial scan of the global log would.
//!
//! The work is split by kind of write, not by key. Plain writes always commit, so checking against
//! them needs no verdicts and shards perfectly: each stripe's [`Screen`] does that. Transactions
//! are few, so one [`Judge`] takes them all in order. Both remember only a [`Window`] of the log.
//! A [`WriteFilter`] beside the judge spares it nearly every question to a screen.
//!
//! [`Turns`] decides nothing. It keeps callers from retrying each other to death on a hot field.

mod allowance;
mod evaluate;
mod filter;
mod formats;
mod judge;
mod outcomes;
mod overtaken;
mod recent;
mod screen;
mod trial;
mod turns;
mod window;

pub use filter::{FILTER_BYTES, WriteFilter};
pub use formats::describe_formats;
pub use judge::Judge;
pub use screen::Screen;
pub use trial::Trial;
pub use turns::{Cues, TURNS_BYTES, Turns};
pub use window::{Reach, Window};
