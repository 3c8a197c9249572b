//! Batching intervals that widen as a cluster grows, to hold down each role's message rate.
//!
//! Some messages fan out: a fold goes to every stripe and express gateway, and a batch's acks to
//! every gateway. Their interval is proportional to the number of peers, so the rate stays constant
//! while each message carries more. With three machines in a region, none of them has widened.
//! An *express* gateway is one that a large cluster sets apart for clients that run transactions.

use std::collections::BTreeSet;
use std::time::Duration;

use meridian_model::{Cluster, Lane, Peer};

use crate::timing::BEAT;

/// The shortest round. A transaction waits for half of it, which is as long as it would wait for a block
/// and then for a fold if each came every 3 ms.
const ROUND: Duration = Duration::from_millis(6);
/// For each message that a fold makes a hub exchange with a stripe or a gateway.
const FOLD_SLOT: Duration = Duration::from_micros(120);
/// A screen request, its response, and a commit batch.
const FOLD_MESSAGES_PER_STRIPE: u32 = 3;
/// For each gateway that sends the sequencer's leader proposals, beyond the three of the smallest cluster.
const PROPOSAL_SLOT: Duration = Duration::from_micros(300);
const FEW_GATEWAYS: u32 = 3;
/// On each beat every gateway sends writes to every stripe, and every stripe syncs nine disks. So
/// the beat doubles beyond a few stripes, and grows by one for each so many gateways. It is capped,
/// or a write would wait too long.
const FEW_STRIPES: u32 = 4;
const GATEWAYS_TO_A_BEAT: u32 = 20;
const MAX_BEATS: u32 = 3;
/// A cluster of one node sends no packets, so its plain writes go at the pace of its transactions
/// (journal/every-call-timed.md).
const LONE_BEAT: Duration = Duration::from_millis(3);

/// The peers of one hub.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct PeerCounts {
    /// The machines that run its lane's stripe replicas. Messages to one machine travel together.
    pub stripes: u32,
    /// Its region's gateways of each kind.
    pub express: u32,
    pub ordinary: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SendIntervals {
    /// The least time between folds, unless busy regions are keeping a `round`.
    pub folds: Duration,
    /// The period in which busy regions seal one block each, and the merger makes one fold of them. A
    /// lone region has none: its blocks and folds fall into step by themselves.
    pub round: Option<Duration>,
    /// The least time between one gateway's messages to the sequencer.
    pub proposals: Duration,
    /// The group-commit interval of plain writes. With several nodes, a whole number of [`BEAT`]s.
    pub beat: Duration,
    /// Whether a light load of plain writes waits longer, for fewer batches, blocks and folds.
    pub saves_packets: bool,
    /// The interval of a hub's progress reports to gateways, which a transaction may have to wait
    /// for.
    pub progress: Duration,
}

impl Default for SendIntervals {
    fn default() -> Self {
        PeerCounts::default().intervals()
    }
}

impl PeerCounts {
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

    pub fn intervals(self) -> SendIntervals {
        let Self { stripes, express, ordinary } = self;
        let transacting = if express == 0 { ordinary } else { express };
        let progress = BEAT * (express + ordinary).div_ceil(GATEWAYS_TO_A_BEAT).clamp(1, MAX_BEATS);
        let folds = FOLD_SLOT * (FOLD_MESSAGES_PER_STRIPE * stripes + transacting);
        SendIntervals {
            folds,
            round: Some(ROUND.max(folds)),
            proposals: PROPOSAL_SLOT * transacting.saturating_sub(FEW_GATEWAYS),
            beat: progress.max(if stripes > FEW_STRIPES { 2 * BEAT } else { BEAT }),
            saves_packets: true,
            progress,
        }
    }
}

impl SendIntervals {
    pub fn of(cluster: &Cluster) -> Self {
        let mut usual = PeerCounts::of(cluster).intervals();
        usual.round = usual.round.filter(|_| cluster.regions().len() > 1);
        match cluster.nodes() {
            [_] => Self { beat: LONE_BEAT, saves_packets: false, ..usual },
            _ => usual,
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_model::ClusterId;
    use meridian_model::cluster::ClusterFile;

    use super::*;

    #[test]
    fn three_machines_to_a_region_wait_for_nothing_however_many_stripes_they_run() {
        let file = ClusterFile::example(ClusterId(1), &["a", "b", "c"], 3, 16);
        let intervals = SendIntervals::of(&Cluster::new(file).unwrap());
        assert!(intervals.folds < Duration::from_millis(1));
        assert_eq!(intervals, SendIntervals { folds: intervals.folds, ..SendIntervals::default() });
    }

    #[test]
    fn ordinary_gateways_do_not_slow_the_transactions_of_express_ones() {
        let intervals = |ordinary| PeerCounts { stripes: 8, express: 6, ordinary }.intervals();
        assert_eq!(
            (intervals(4).folds, intervals(4).proposals),
            (intervals(400).folds, intervals(400).proposals)
        );
    }
}
