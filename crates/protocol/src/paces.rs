//! How a cluster slows its rounds as it grows, so that no role's messages grow with it.
//!
//! Some things go to many peers at once: a fold to every stripe and express gateway, a batch's acks
//! to every gateway. Each round of those is given time in proportion to its peers, and so their
//! messages a second stay level while each carries more. These are floors under the roles' own
//! paces. With three machines to a region they are all too short to matter.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::{Cluster, Lane, Peer};

use crate::timing::HEARTBEAT;

/// For each message that a fold makes a hub exchange with a stripe or a gateway.
const FOLD_SLOT: Duration = Duration::from_micros(120);
/// A question, its answer, and a share.
const FOLD_MESSAGES_PER_STRIPE: u32 = 3;
/// For each stripe, whose every batch is reported to a hub in every region.
const STRIPE_SLOT: Duration = Duration::from_millis(2);
/// For each gateway that sends a stripe writes, and gets their acks.
const WRITER_SLOT: Duration = Duration::from_micros(600);
/// For each gateway that is told by a hub how far the log has come.
const LISTENER_SLOT: Duration = Duration::from_millis(1);
/// For each gateway that sends proposals.
const PROPOSAL_SLOT: Duration = Duration::from_micros(300);
/// A write waits for this twice, and any longer would be taken for overload.
const LONGEST_WRITES: Duration = Duration::from_millis(32);
/// What the smallest production cluster has, and needs no pace for.
const FEW_GATEWAYS: u32 = 3;

/// The peers of one hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Crowd {
    /// The machines that run its lane's stripe replicas. Messages to one machine travel together.
    pub stripes: u32,
    /// Its region's gateways of each kind.
    pub express: u32,
    pub ordinary: u32,
}

/// Each is the least time between two of its kind.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Paces {
    pub folds: Duration,
    /// From one gateway to one stripe; and that stripe's batches.
    pub writes: Duration,
    /// From a gateway that is meant for transactions, to the sequencer.
    pub proposals: Duration,
    /// From any other gateway to the sequencer, and a hub's verdicts to it.
    pub stray_proposals: Duration,
    /// From a hub to a gateway that has no verdict coming.
    pub progress: Duration,
}

impl Crowd {
    /// The most of each kind that any region has.
    pub fn of(cluster: &Cluster) -> Self {
        let widen = |most: Self, region| {
            let replica = |stripe| cluster.host(Peer::Stripe { region, stripe, lane: Lane(0) });
            let machines: BTreeSet<usize> = cluster.stripes().filter_map(replica).collect();
            let gateways = cluster.gateways(region);
            let express = gateways.iter().filter(|it| cluster.is_express(**it)).count();
            Self {
                stripes: most.stripes.max(machines.len() as u32),
                express: most.express.max(express as u32),
                ordinary: most.ordinary.max((gateways.len() - express) as u32),
            }
        };
        cluster.regions().fold(Self::default(), widen)
    }

    pub fn paces(self) -> Paces {
        let Self { stripes, express, ordinary } = self;
        let transacting = if express == 0 { ordinary } else { express };
        let writing = if ordinary == 0 { express } else { ordinary };
        let many = |gateways: u32| gateways.saturating_sub(FEW_GATEWAYS);
        let writes = (STRIPE_SLOT * stripes.saturating_sub(1)).max(WRITER_SLOT * many(writing));
        Paces {
            folds: FOLD_SLOT * (FOLD_MESSAGES_PER_STRIPE * stripes + transacting),
            writes: writes.min(LONGEST_WRITES),
            proposals: PROPOSAL_SLOT * many(transacting),
            stray_proposals: PROPOSAL_SLOT * many(express + ordinary),
            progress: (LISTENER_SLOT * many(express + ordinary)).min(HEARTBEAT),
        }
    }
}

impl Paces {
    pub fn of(cluster: &Cluster) -> Self {
        Crowd::of(cluster).paces()
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::ClusterFile;

    use super::*;

    #[test]
    fn three_machines_to_a_region_wait_for_nothing_however_many_stripes_they_run() {
        let file = ClusterFile::compact(ClusterId(1), &["a", "b", "c"], 3, 16);
        let paces = Paces::of(&Cluster::new(file).unwrap());
        assert!(paces.folds < Duration::from_millis(1));
        assert_eq!(paces, Paces { folds: paces.folds, ..Paces::default() });
    }

    #[test]
    fn ordinary_gateways_do_not_slow_the_transactions_of_express_ones() {
        let paces = |ordinary| Crowd { stripes: 8, express: 6, ordinary }.paces();
        assert_eq!((paces(4).folds, paces(4).proposals), (paces(400).folds, paces(400).proposals));
    }
}
