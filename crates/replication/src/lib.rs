//! Replication: how a tape (a replicated log) comes to be on several disks.
//!
//! A [`RaftGroup`] commits a tape's records. Committed records need no more agreement, so a
//! [`Follower`] can copy them from the [`Publisher`] of any holder. Both keep their records in a
//! [`Tape`], which writes through its role's one [`DiskQueue`].
//!
//! Start at `group/mod.rs`, which says what makes an ack durable and how this differs from textbook
//! Raft. The [`DedupTable`] makes resent requests idempotent.

mod catch_up;
mod catch_up_pace;
mod dedup;
mod disk_queue;
mod divergence;
mod follower;
mod formats;
mod group;
mod links;
mod mirror;
mod portions;
mod publisher;
mod read_ahead;
mod retention;
mod router;
mod silence;
mod tape;
mod vouching;

pub use catch_up::CatchUpCredit;
pub use catch_up_pace::CatchUpPace;
pub use dedup::{
    DedupResult, DedupTable, Erasures, IDS_KEPT_FOR, MemorySize, OutcomePass, Refusals,
    SESSIONS_BYTES, TableDecoder,
};
pub use disk_queue::DiskQueue;
pub use divergence::Dissenters;
pub use follower::{EARLY_BYTES, Follower, TapeSource};
pub use formats::describe_formats;
pub use group::{FitnessInputs, GATED_APPENDS, RaftGroup, RaftGroupConfig, VoterSet};
pub use links::LinkMonitor;
pub use mirror::Mirror;
pub use publisher::{Publisher, RecordSource};
pub use retention::Retention;
pub use router::{Router, StandbyRouter, spares};
pub use silence::SilenceDetector;
pub use tape::{CommittedTape, Tape};
pub use vouching::{Waiver, addressees_of_word, awaiting_word, waivers};

/// A follower that lacks more of a regional log than this is seconds behind: it has a backlog.
const BACKLOG_RECORDS: u64 = 500;
