//! The configuration: which nodes a cluster has now, and where each role runs.
//!
//! The first is the cluster file. Each later one is made by [`Cluster::amend`](super::Cluster::amend),
//! and committed whole in a fold. So whoever has one may pass it on. The one exception is derived
//! from a committed one, by [`Cluster::without_drains`](super::Cluster::without_drains).
//!
//! **The numbers of nodes, copies and gateways are never reused.** So a message that is sent by a
//! stale configuration reaches the right role, or nobody.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{ClusterFile, Peer, RoleName, ShardSet};
use crate::{Edition, Position, Timeline};

/// Its encoding is JSON, so it can gain fields that have defaults.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    pub version: Version,
    /// A node's number is its index here, so a removed node stays in the list. Its counts of shards and
    /// its attributes stay as they were at founding.
    pub file: ClusterFile,
    /// The node of each role, in the order of the roles.
    pub hosts: Vec<(Peer, usize)>,
    /// For each region, how many holders each role has ever had. That is the number of the next.
    pub holders: Vec<BTreeMap<RoleName, u16>>,
    /// The nodes that are not [`Membership::Member`]s.
    pub departures: BTreeMap<usize, Membership>,
    pub moves: Vec<Move>,
    /// Every set that the cluster has ever had, by stage and then by kind.
    pub sets: Vec<ShardSet>,
    /// How long the archive keeps history; `None` for ever.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retention: Option<Duration>,
    /// While an upgrade is being finished: the edition that is required, and not yet written.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_edition: Option<Edition>,
    /// An upgrade went from edition 2 to a later one than 3, so release 0.4.0 has decided no fold.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub skipped_third_edition: bool,
    /// How far the last purge that has ended went.
    #[serde(default, skip_serializing_if = "Position::is_zero")]
    pub purged_through: Position,
}

/// The default is that of a cluster file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Version {
    /// Of the fold that has it. So a change made after a restore outranks any from the lost branch.
    pub timeline: Timeline,
    pub number: u64,
}

impl Version {
    /// Whether this has every change of a `logged` version of the same branch. A recall outranks a
    /// change that it has crossed, but has no higher number.
    pub fn includes(self, logged: Self) -> bool {
        self == logged || (self > logged && self.number > logged.number)
    }
}

impl fmt::Display for Version {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number.fmt(f)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Membership {
    #[default]
    Member,
    /// It takes no new role, and is removed once its own have moved.
    Leaving,
    Removed,
}

/// A role that is changing its host.
///
/// A replica keeps its name, so Raft's membership never changes. It stops before its successor
/// starts. A store or a gateway gets a successor with a new number, and stops last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Move {
    pub role: Peer,
    pub from: usize,
    pub to: usize,
    /// A store's or a gateway's, from [`Stage::Joining`] on.
    pub successor: Option<Peer>,
    /// Its old host is taken to be dead, so it waits for no other region's move.
    pub is_repair: bool,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stage {
    Queued,
    /// The old holder gives up its leadership, or its callers.
    HandingOver,
    /// The old holder is stopped, and keeps its folder. The others come to hold all that it did.
    Draining,
    /// The new holder fills its empty folder.
    Joining,
}

impl fmt::Display for Stage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Queued => "queued",
            Self::HandingOver => "handing over",
            Self::Draining => "draining",
            Self::Joining => "joining",
        })
    }
}

impl Move {
    /// `None` if this stage is the last.
    pub fn next_stage(&self) -> Option<Stage> {
        use Stage::{Draining, HandingOver, Joining, Queued};
        let stages: &[Stage] = match self.role {
            Peer::Hub { .. } | Peer::Stripe { .. } => &[Queued, HandingOver, Draining, Joining],
            Peer::Store { .. } => &[Queued, Joining, HandingOver, Draining],
            Peer::Gateway { .. } => &[Queued, Joining, HandingOver],
        };
        stages.iter().skip_while(|stage| **stage != self.stage).nth(1).copied()
    }

    pub fn has_begun(&self) -> bool {
        self.stage != Stage::Queued
    }
}
