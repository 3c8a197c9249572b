//! The address of one role. Protocol code sends to peers, and never knows on which node they run.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::{Lane, Region, Shard, Stripe};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Peer {
    /// A replica of the region's sequencer, a voter in the merger, and a certifier.
    Hub {
        region: Region,
        lane: Lane,
    },
    /// A replica of one stripe, with its screen and its feed.
    Stripe {
        region: Region,
        stripe: Stripe,
        lane: Lane,
    },
    Store {
        region: Region,
        kind: StoreKind,
        shard: Shard,
        copy: u8,
    },
    Gateway {
        region: Region,
        number: u16,
    },
}

impl Peer {
    pub fn region(self) -> Region {
        let (Self::Hub { region, .. }
        | Self::Stripe { region, .. }
        | Self::Store { region, .. }
        | Self::Gateway { region, .. }) = self;
        region
    }

    /// The replica in this lane of the same group. A role that is in no group is left as it is.
    #[must_use]
    pub fn in_lane(mut self, other: Lane) -> Self {
        if let Self::Hub { lane, .. } | Self::Stripe { lane, .. } = &mut self {
            *lane = other;
        }
        self
    }

    /// `None` for a role that is not a replica in a group.
    pub fn lane(self) -> Option<Lane> {
        match self {
            Self::Hub { lane, .. } | Self::Stripe { lane, .. } => Some(lane),
            Self::Store { .. } | Self::Gateway { .. } => None,
        }
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Hub { region, lane } => write!(f, "r{region}/hub.{lane}"),
            Self::Stripe { region, stripe, lane } => write!(f, "r{region}/stripe/{stripe}.{lane}"),
            Self::Store { region, kind, shard, copy } => {
                write!(f, "r{region}/{kind}/{shard}.{copy}")
            }
            Self::Gateway { region, number } => write!(f, "r{region}/gateway.{number}"),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StoreKind {
    Kv,
    Index,
    Archive,
    Stream,
}

impl StoreKind {
    pub const ALL: [Self; 4] = [Self::Kv, Self::Index, Self::Archive, Self::Stream];

    pub fn name(self) -> &'static str {
        match self {
            Self::Kv => "kv",
            Self::Index => "index",
            Self::Archive => "archive",
            Self::Stream => "stream",
        }
    }

    /// Whether a replay of the archive gives back all that a copy had. A stream may have had more.
    pub const fn is_replayable(self) -> bool {
        matches!(self, Self::Kv | Self::Index)
    }

    pub fn named(name: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|kind| kind.name() == name)
    }
}

impl fmt::Display for StoreKind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.name())
    }
}
