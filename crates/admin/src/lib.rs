//! Operator actions on a running cluster, made through its nodes' admin endpoints.
//!
//! A [`ClusterStatus`] polls every node, and [`diagnose`] turns its symptoms into advice.
//! [`bootstrap`] starts a new cluster, and [`rebuild()`] a destroyed region. The [`console`] shows
//! the status in a browser.

mod archives;
mod backup;
mod bootstrap;
mod configuration;
pub mod console;
mod cut_links;
mod diagnosis;
pub mod http;
mod kept_folders;
mod lost_shards;
mod moves;
mod purge;
mod quorum_read;
mod rebuild;
mod remains;
mod restore;
mod sets;
mod stalls;
mod status;
mod times;
mod upgrade;
mod zones;

pub use backup::{CLOCK_SKEW, back_up};
pub use bootstrap::{bootstrap, found, until_ready};
pub use configuration::{
    amend, fetch_configuration, follow, follow_or_find_again, follow_to, recall_stranded_replica,
};
pub use diagnosis::{Finding, Symptom, diagnose};
use meridian_model::ClusterId;
pub use moves::MoveSummary;
pub use purge::Purge;
pub use quorum_read::confirm;
use rand::RngExt;
pub use rebuild::rebuild;
pub use remains::{lasting_remains, remains};
pub use restore::{RestoreProgress, restore};
pub use sets::SetSummary;
pub use status::{ClusterStatus, POLL, send_command, vouch, wait_for};
pub use upgrade::{UpgradeSummary, finish_upgrade};
pub use zones::finding_on_zones;

pub fn new_cluster_id() -> ClusterId {
    ClusterId(rand::rng().random_range(1..1 << 53))
}
