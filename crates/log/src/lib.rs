//! From a plain write or a proposal to its position.
//!
//! A region's [`StripeLog`]s hold its plain writes. Its [`Sequencer`] orders their lengths and its
//! proposals into blocks. The [`Merger`] orders the regions' blocks into folds, and [`lay_out`]
//! turns a fold into positions. Each of the three is a state machine on a Raft group.

mod backlog;
mod clock_quorum;
mod epoch_ends;
mod formats;
mod keys;
mod layout;
mod merge_lag;
mod merger;
mod pacer;
mod sequencer;
mod stripe;

pub use backlog::BacklogLimiter;
pub use clock_quorum::ClockQuorum;
pub use epoch_ends::EpochEnds;
pub use formats::describe_formats;
use keys::RecentKeys;
pub use layout::{BlockHeader, PositionedProposal, ProposalBatch, lay_out};
pub use merge_lag::MergeLagDetector;
pub use merger::{MAX_FOLD_BYTES, Merger, RegionLog};
pub use sequencer::{PROPOSALS_BYTES, Sequencer};
pub use stripe::{LEADER_BYTES, MAX_GROWTH_BYTES, StripeLog, dedup_snapshot};

/// Encodes a record for a group to propose.
fn record(value: &impl serde::Serialize) -> Vec<u8> {
    meridian_model::codec::encode(value).into()
}
