//! Changes a running cluster: spreads its configuration, moves its roles, replaces its shards, and
//! repairs it.
//!
//! Every node runs an [`Agent`], which does no IO. Beside each hub it polls the region's nodes for
//! their [`NodeReport`]s. Beside the sequencer's leader it is also the region's **steward**, which
//! proposes each move's next stage. A proposal is a compare-and-swap, so two stewards at once are
//! harmless. [`Placement`] chooses where roles go, for the steward and for the command line alike.

mod abandoned;
mod agent;
#[cfg(test)]
mod agent_tests;
mod census;
mod comparison;
mod confirmation;
mod moves;
mod news;
mod placement;
mod recall;
mod report;
mod sets;
mod spent;
mod steward;
#[cfg(test)]
mod tests;
mod upgrade;

use std::time::Duration;

pub use agent::{Agent, AgentEffect, NodeMessage};
pub use confirmation::Attestation;
pub use placement::Placement;
pub use recall::{recall, stranded_replica};
pub use report::{DiskUse, NodeReport, RoleReport};
pub use sets::linger_of;
pub use spent::SpentReplicas;
pub use steward::Impasse;
pub use upgrade::{NodeEditions, Upgrade, UpgradePhase, UpgradeStep};

/// By default, the roles of a node that has been silent for this long are rebuilt elsewhere.
pub const REPAIR_AFTER: Duration = Duration::from_secs(60);
/// An index that has been replaced is kept for this long after its last search, for that one's next page.
pub const LINGER: Duration = Duration::from_secs(5 * 60);
