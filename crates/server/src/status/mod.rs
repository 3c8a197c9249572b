//! The JSON that a node's admin endpoints serve and accept.

pub(crate) mod last_status;
pub(crate) mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_api::trust::KeyringStatus;
use meridian_model::cluster::Version;
use meridian_model::{ClusterId, Peer};
use meridian_protocol::status::Status;
use meridian_protocol::{AdminCommand, Trouble};
use meridian_steward::{DiskUse, Impasse, NodeEditions};
use meridian_storage::space::DiskStatus;
use serde::{Deserialize, Serialize};

use self::usage::Usage;
use crate::histogram::SparseHistogram;

/// `GET` gives a [`NodeStatus`].
pub const STATUS_PATH: &str = "/admin/status";
/// The same, with its [`ConsoleCounters`].
pub const COUNTERS_PATH: &str = "/admin/status?tallies";
/// `POST` takes an [`AdminRequest`].
pub const COMMAND_PATH: &str = "/admin/order";

/// `GET` gives the node's [`meridian_model::cluster::Configuration`].
pub const CONFIGURATION_PATH: &str = "/admin/configuration";
/// `POST` takes an [`meridian_model::cluster::Amendment`].
pub const AMENDMENT_PATH: &str = "/admin/amendment";
/// `POST` takes the configuration's version, and a hub to [recall](meridian_steward::recall).
pub const RECALL_PATH: &str = "/admin/recall";

/// The names of a role's Raft groups in metrics and logs, in the order of [`Status::groups`].
pub(crate) const GROUPS: [&str; 2] = ["regional", "merger"];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub name: String,
    pub cluster: ClusterId,
    /// Of the cluster file that it was started from.
    pub config_hash: u64,
    pub configuration: Version,
    /// See [`meridian_steward::Agent::is_confirmed`].
    #[serde(default)]
    pub is_unconfirmed: bool,
    /// Of its build.
    pub version: String,
    pub editions: NodeEditions,
    pub disk_use: Option<DiskUse>,
    /// The names of the folders that it has set aside, which only an operator deletes.
    #[serde(default)]
    pub kept_folders: BTreeSet<String>,
    /// If it is its region's steward.
    pub impasses: Vec<Impasse>,
    #[serde(flatten)]
    pub usage: Usage,
    pub disk: DiskStatus,
    /// The longest that a sync of its logs has taken, while they stay slow.
    #[serde(default)]
    pub slow_sync: Option<Duration>,
    /// In a secured cluster.
    pub secrets: Option<KeyringStatus>,
    pub roles: Vec<RoleStatus>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tallies: Option<ConsoleCounters>,
}

/// The few metrics that the console and the benchmark show, counted since the process started.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsoleCounters {
    pub started_ms: u64,
    /// Calls that were not refused, by kind.
    pub calls: BTreeMap<String, u64>,
    pub refusals: u64,
    pub hops: BTreeMap<String, SparseHistogram>,
    /// The CPU time of the running threads, summed by name.
    pub thread_cpu_ms: BTreeMap<String, u64>,
    /// Their time in the kernel's run queue, likewise.
    pub thread_wait_ms: BTreeMap<String, u64>,
    #[serde(default)]
    pub overhead: Overhead,
}

/// The counts that a node's cores follow, and how much room its machine had.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overhead {
    /// The frames that it sent to other nodes, and their bytes.
    pub frames: u64,
    pub bytes: u64,
    /// The times that one of its running threads went idle.
    pub sleeps: u64,
    /// The syncs of its logs.
    pub syncs: u64,
    /// The time that the whole machine's cores have been idle, and the time that its host has taken.
    pub idle_ms: u64,
    pub stolen_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RoleStatus {
    pub peer: Peer,
    /// `None` while the role opens its disk, or if it is too busy to answer.
    pub status: Option<Status>,
    /// It has stopped, since the only copy of its data is damaged.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_damaged: bool,
}

impl RoleStatus {
    pub fn trouble(&self) -> Option<Trouble> {
        let silence = if self.is_damaged { Trouble::Damaged } else { Trouble::Stuck };
        self.status.as_ref().map_or(Some(silence), Status::trouble)
    }

    /// The name and the term of each group that it leads.
    pub(crate) fn leads(&self) -> impl Iterator<Item = (&'static str, u64)> {
        let groups = self.status.iter().flat_map(Status::groups).zip(GROUPS);
        groups.filter(|(it, _)| it.leader == Some(self.peer)).map(|(it, name)| (name, it.term))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AdminRequest {
    /// So that a command sent to a stale address cannot reach another cluster.
    pub cluster: ClusterId,
    pub to: Peer,
    pub order: AdminCommand,
}
