//! From a plain write or a proposal to its position.
//!
//! A region's [`StripeLog`]s hold its plain writes. Its [`Sequencer`] orders their lengths and its
//! proposals into blocks. The [`Merger`] orders the regions' blocks into folds, and [`lay_out`]
//! turns a fold into positions. Each of the three is a state machine on a Raft group.

mod backlog;
mod closings;
mod formats;
mod keys;
mod layout;
mod merger;
mod pacer;
mod sequencer;
mod shortfall;
mod stripe;
mod witnesses;

pub use backlog::Backlogs;
pub use closings::Closings;
pub use formats::describe_formats;
use keys::RecentKeys;
pub use layout::{Case, Docket, Outline, lay_out};
pub use merger::{MOST_FOLD_BYTES, Merger, Supply};
pub use sequencer::{PROPOSALS_BYTES, Sequencer};
pub use shortfall::Shortfall;
pub use stripe::{LEADER_BYTES, MOST_GROWTH_BYTES, StripeLog, testament};
pub use witnesses::Witnesses;

/// Encodes a record for a group to propose.
fn record(value: &impl serde::Serialize) -> Vec<u8> {
    meridian_model::codec::encode(value).into()
}
