//! The shared log: takes a plain write or a transaction, and gives it a durable position.
//!
//! A region's [`StripeLog`]s hold its plain writes. Its [`Sequencer`] orders their lengths, and its
//! transactions (*proposals*), into blocks. The [`Merger`] orders all regions' blocks into folds,
//! and [`lay_out`] turns a fold into positions. The first three are state machines on Raft groups.
//!
//! # What makes an ack durable
//!
//! - A **regional ack** is sent once the write's batch, and a block that covers it, have both
//!   committed. Each is then synced on a majority of the region's replicas
//!   ([`StripeLog::on_sealed`]).
//! - A **global ack** ([`StripeLog::on_placed`]) or a **verdict** is sent once a fold that covers
//!   the entry has committed. That takes a majority of the hubs in a majority of the regions, and
//!   each of them accepts the fold only when its lane has synced the data (the *gate*, in
//!   [`Merger::tick`]). So the entry survives the loss of any one region.
//!
//! Neither waits for a store.

mod backlog;
mod cadence;
mod calendar;
mod clock_quorum;
mod doubtful_times;
mod epoch_ends;
mod formats;
mod keys;
mod layout;
mod merge_lag;
mod merger;
mod pace;
mod sequencer;
mod stripe;
mod undecided;

pub use backlog::BacklogLimiter;
pub use calendar::Calendar;
pub use clock_quorum::ClockQuorum;
pub use doubtful_times::DoubtfulTimes;
pub use epoch_ends::EpochEnds;
pub use formats::describe_formats;
use keys::RecentKeys;
pub use layout::{BlockHeader, ProposalBatch, lay_out, weight_of};
pub use merge_lag::MergeLagDetector;
pub use merger::{MAX_FOLD_BYTES, Merger, RegionLog};
pub use pace::{Pace, Slowdown};
pub use sequencer::{PROPOSALS_BYTES, Sequencer};
pub use stripe::{LEADER_BYTES, MAX_GROWTH_BYTES, StripeLog, UNPACKED_BYTES, dedup_snapshot};

/// Encodes a record for a group to propose.
fn record(value: &impl serde::Serialize) -> Vec<u8> {
    meridian_model::codec::encode(value).into()
}
