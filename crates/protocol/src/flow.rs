//! The messages of [flow control](meridian_flow). Each is sent once a heartbeat.
//!
//! ```text
//! store --usage--> stripe replica --usage--> hub <--usage and demand--> the other hubs
//!                                 gateway --demand--> hub --grant--> gateway
//! ```

use std::time::Duration;

use meridian_flow::{ByClass, Rates, Usage};
use meridian_model::{HistoryLength, Peer, Region};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FlowMessage {
    /// A key-value store or an index to the source of its feed.
    Applying(Usage),
    /// A stripe replica to its region's hubs: for the stores that it feeds. Also a hub to the other hubs,
    /// if there are several shards: for its region's stores and its lane's stripe replicas.
    Stores(Vec<(Peer, Usage)>),
    /// Any store to its region's hubs, while only the reserve is left of its disk.
    NoRoom,
    /// Between hubs.
    Region(Box<RegionFlow>),
    /// A hub to the merger's leader during a merge, from edition 3 on: how long its region's live calls take,
    /// in hundredths of their usual time.
    Slowdown(u16),
    /// The merger's leader to the hubs, and each hub to its region's stripe replicas, from edition 3 on.
    Pace(RejoinPace),
}

/// How fast some regions' backlogs may be shipped, and what those regions have missed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RejoinPace {
    pub regions: Vec<Region>,
    /// In hundredths of the rate at which the records were written.
    pub percent: u16,
}

/// One hub's view of its region.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RegionFlow {
    pub is_open: bool,
    pub cores: CoresUsage,
    pub hubs: Usage,
    pub stripes: Usage,
    /// `None` if no copy is running.
    pub kv: Option<Usage>,
    pub index: Option<Usage>,
    /// Its stores that have [no room](FlowMessage::NoRoom).
    pub full: Vec<Peer>,
    /// Of all its gateways.
    pub demand: Rates,
}

/// What a gateway tells a hub.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subscription {
    /// How much it has of the log's history.
    pub known: HistoryLength,
    /// Only at its heartbeat.
    pub demand: Option<Box<Demand>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Demand {
    pub rates: Rates,
    pub cores: CoresUsage,
}

/// What one gateway, or all of a region's, see of the [cores](meridian_flow::Shared::Cores).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CoresUsage {
    /// The work of the calls that were served, in a second.
    pub served: ByClass<u32>,
    /// As in [`Usage`], for the gateway's thread.
    pub busy: u16,
    pub queue: Duration,
}

impl CoresUsage {
    pub fn served_by<'a>(all: impl Iterator<Item = &'a ByClass<u32>>) -> ByClass<u32> {
        let add = |sum: ByClass<u32>, it: &ByClass<u32>| {
            std::array::from_fn(|class| sum[class].saturating_add(it[class]))
        };
        all.fold(ByClass::default(), add)
    }

    /// Of all classes together.
    pub fn total(self) -> Usage {
        let done = self.served.into_iter().fold(0, u32::saturating_add);
        Usage { done, busy: self.busy, queue: self.queue }
    }
}
