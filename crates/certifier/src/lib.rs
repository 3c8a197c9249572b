//! Decides each transaction exactly as a serial scan of the global log would.
//!
//! The work is split by kind of write, not by key. Plain writes always commit, so checking against
//! them needs no verdicts and shards perfectly: each stripe's [`Screen`] does that. Transactions
//! are few, so one [`Certifier`] takes them all in order. Both remember only a [`ConflictWindow`]
//! of the log. A [`WriteFilter`] beside the certifier spares it nearly every question to a screen.
//!
//! [`TurnScheduler`] decides nothing. It keeps callers from retrying each other to death on a hot
//! field.

mod budget;
mod certification;
mod certifier;
mod evaluate;
mod filter;
mod formats;
mod outcomes;
mod overtaken;
mod recent;
mod screen;
mod turns;
mod window;

pub use certification::Certification;
pub use certifier::Certifier;
pub use filter::{FILTER_BYTES, WriteFilter};
pub use formats::describe_formats;
pub use screen::Screen;
pub use turns::{TURNS_BYTES, TurnScheduler, TurnSignals};
pub use window::{ConflictWindow, WindowSize};
