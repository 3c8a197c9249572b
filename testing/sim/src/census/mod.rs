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

pub use count::{Census, CensusRow};
use host::CensusHost;
pub use layout::{as_planned, spread_over, thousand_nodes};
use meridian_model::Cluster;
use meridian_planner::ExpectedLoad;

/// Long enough for the far region's first verdicts, and for the bursts that follow them.
const WARM_UP: Duration = Duration::from_millis(400);

/// Where the machines stand.
#[derive(Clone, Copy, Debug)]
pub struct Topology {
    /// Within a region.
    pub round_trip: Duration,
    /// Between the two regions other than the first, the second, and the third.
    pub to_other_regions: [Duration; 3],
    /// The most that two machines' clocks differ by.
    pub clock_skew: Duration,
}

impl Default for Topology {
    /// Small virtual machines, with clocks set by NTP.
    fn default() -> Self {
        Self {
            round_trip: Duration::from_micros(2_500),
            to_other_regions: [80, 120, 40].map(Duration::from_millis),
            clock_skew: Duration::from_micros(500),
        }
    }
}

/// What a machine charges, in microseconds of CPU.
#[derive(Clone, Copy, Debug)]
pub struct CpuCosts {
    /// To send or to receive one.
    pub message_us: f64,
    pub kilobyte_us: f64,
    pub sync_us: f64,
    /// The least time between a role's turns.
    pub round_ms: f64,
}

impl Default for CpuCosts {
    /// As measured on one-core virtual machines, whose network is a tunnel in user space. A real
    /// network card is several times cheaper.
    fn default() -> Self {
        Self { message_us: 80.0, kilobyte_us: 9.0, sync_us: 450.0, round_ms: 1.0 }
    }
}

/// What to count, and for how long.
#[derive(Clone, Debug)]
pub struct CensusConfig {
    pub cluster: Cluster,
    pub load: ExpectedLoad,
    pub costs: CpuCosts,
    pub site: Topology,
    /// A whole number of heartbeats gives the truest count.
    pub span: Duration,
}

impl CensusConfig {
    /// `allocated` gives the bytes that this process holds; what a role's end frees was its memory.
    pub fn take(self, allocated: impl Fn() -> usize) -> Census {
        let mut host = CensusHost::new(Arc::new(self.cluster), self.costs, self.site);
        host.bootstrap();
        host.offer(self.load);
        host.run_for(WARM_UP);
        host.start_counting();
        host.run_for(self.span);
        host.finish(self.span, allocated)
    }
}
