//! A distinct type for each kind of number, so that a block number cannot be mistaken for a
//! position.

use std::fmt;
use std::ops::{Add, AddAssign, Sub};

use serde::{Deserialize, Serialize};

macro_rules! number {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }
    };
}

/// A place in a sequence. Items are numbered from 1, so 0 means "before the first".
macro_rules! ordinal {
    ($(#[$doc:meta])* $name:ident) => {
        number!($(#[$doc])* $name(u64));

        impl $name {
            pub const ZERO: Self = Self(0);

            #[must_use]
            pub fn next(self) -> Self {
                self + 1
            }

            #[must_use]
            pub fn previous(self) -> Self {
                Self(self.0.saturating_sub(1))
            }
        }

        impl Add<u64> for $name {
            type Output = Self;
            fn add(self, count: u64) -> Self {
                Self(self.0.saturating_add(count))
            }
        }

        impl AddAssign<u64> for $name {
            fn add_assign(&mut self, count: u64) {
                *self = *self + count;
            }
        }
    };
}

/// An ordinal that skips no number, so that a difference is a count.
macro_rules! counter {
    ($(#[$doc:meta])* $name:ident) => {
        ordinal!($(#[$doc])* $name);

        /// How far `self` is ahead of `other`; 0 if it is not.
        impl Sub for $name {
            type Output = u64;
            fn sub(self, other: Self) -> u64 {
                self.0.saturating_sub(other.0)
            }
        }
    };
}

/// A counter that is also the [`Index`] of a record on some tape.
macro_rules! record_number {
    ($(#[$doc:meta])* $name:ident) => {
        counter!($(#[$doc])* $name);

        impl From<Index> for $name {
            fn from(index: Index) -> Self {
                Self(index.0)
            }
        }

        impl From<$name> for Index {
            fn from(number: $name) -> Self {
                Self(number.0)
            }
        }
    };
}

/// A member of a small, fixed set that the cluster file numbers from 0.
macro_rules! member {
    ($(#[$doc:meta])* $name:ident($inner:ty)) => {
        number!($(#[$doc])* $name($inner));

        impl $name {
            pub fn index(self) -> usize {
                usize::from(self.0)
            }
        }
    };
}

ordinal! {
    /// An entry's place in the global log, and so also a version and a snapshot. `S(n)` is the state
    /// after position `n`, and `S(0)` is empty. Positions rise, but each
    /// [timeline](crate::Timeline) begins by skipping some, so they cannot be subtracted.
    Position
}

impl Position {
    pub fn is_zero(&self) -> bool {
        *self == Self::ZERO
    }

    /// Includes skipped positions. To count entries, use [`crate::EntryCounts`].
    pub fn distance_from(self, earlier: Self) -> u64 {
        self.0.saturating_sub(earlier.0)
    }
}

counter! {
    /// A plain write's index in one region's log for one stripe.
    StripeOffset
}
counter! {
    /// A record's index on a tape, whatever the tape holds.
    Index
}
record_number! {
    /// A batch of plain writes in one region's log for one stripe.
    BatchNumber
}
record_number! {
    /// A block in one regional log.
    BlockNumber
}
record_number! {
    /// A fold in the merger's log. Verdict, commit and feed batches have the number of their fold.
    FoldNumber
}

number! {
    /// Counts the times a region was rebuilt, so that its old and new logs are never confused.
    Epoch(u32)
}

member! {
    /// A region, by its index in the cluster file.
    Region(u8)
}
member! {
    /// A replica's index in its group. Replicas prefer peers in their own lane, so a region has as
    /// many independent paths to a verdict as it has lanes.
    Lane(u8)
}
member! {
    /// A range of the buckets, with its own replicated log in every region.
    Stripe(u16)
}
member! {
    /// A range of one stripe's buckets, as held by one kind of store.
    Shard(u16)
}

/// Names one regional log.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Origin {
    pub region: Region,
    pub epoch: Epoch,
}

impl Origin {
    /// The log that a region starts with.
    pub fn first(region: Region) -> Self {
        Self { region, epoch: Epoch(0) }
    }

    /// The log that replaces this one if its region is rebuilt.
    #[must_use]
    pub fn next(self) -> Self {
        Self { epoch: Epoch(self.epoch.0.saturating_add(1)), ..self }
    }
}

impl Epoch {
    /// The Raft term that this epoch's groups start from. It is past every term of the epochs
    /// before, so a later leader always has a later term.
    pub fn first_term(self) -> u64 {
        u64::from(self.0) << 32
    }
}
