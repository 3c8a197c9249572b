//! How a tape comes to be on several disks.
//!
//! A [`Group`] decides what a tape holds, with Raft. Once decided, records need no more agreement:
//! a [`Follower`] copies them from the [`Publisher`] of any holder. Both keep their records in a
//! [`Tape`], which writes through its role's one [`DiskQueue`].

mod disk_queue;
mod follower;
mod formats;
mod group;
mod links;
mod mirror;
mod publisher;
mod read_ahead;
mod replay;
mod retention;
mod sessions;
mod tape;

pub use disk_queue::DiskQueue;
pub use follower::{EARLY_BYTES, Follower, Source};
pub use formats::describe_formats;
pub use group::{Electorate, GATED_APPENDS, Group, GroupConfig, Inputs};
pub use links::Links;
pub use mirror::Mirror;
pub use publisher::{Publisher, Reel};
pub use replay::Replay;
pub use retention::Retention;
pub use sessions::{
    Memory, Refusals, Reservation, Reservations, SESSIONS_BYTES, Sessions, Weighed,
};
pub use tape::{Decided, Tape};

/// A follower that lacks more of a regional log than this is seconds behind, and has a backlog.
const BACKLOG_RECORDS: u64 = 500;
