//! Counts what every role of a large cluster sends, receives and holds under a full load.
//!
//! Nothing breaks and nothing is checked but that the calls are answered; the seeded runs do the
//! rest. The roles are the real ones. Their machines charge for messages, bytes and syncs and for
//! nothing else, so the waits show what messages alone cost, and a real machine can only be slower.

mod count;
mod host;
mod layout;
mod traffic;

use std::sync::Arc;
use std::time::Duration;

pub use count::{Census, Row};
use host::Host;
pub use layout::{as_planned, thousand_nodes};
use meridian_model::Cluster;
use meridian_planner::{Costs, Load};

/// Long enough for the far region's first verdicts, and for the bursts that follow them.
const WARM_UP: Duration = Duration::from_millis(400);

/// What to count, and for how long.
#[derive(Clone, Debug)]
pub struct Survey {
    pub cluster: Cluster,
    pub load: Load,
    pub costs: Costs,
    /// A whole number of heartbeats gives the truest count.
    pub span: Duration,
}

impl Survey {
    /// `allocated` gives the bytes that this process holds; what a role's end frees was its memory.
    pub fn take(self, allocated: impl Fn() -> usize) -> Census {
        let mut host = Host::new(Arc::new(self.cluster), self.costs);
        host.found();
        host.offer(self.load);
        host.run_for(WARM_UP);
        host.start_counting();
        host.run_for(self.span);
        host.finish(self.span, allocated)
    }
}
