//! How long after its ack a write can be read in every region's own copy of a store.
//!
//! A probe through a gateway cannot tell, because the gateway routes around a copy that lags. So each
//! sample asks the copies themselves, and takes the age of the oldest ack that some region has yet
//! to apply. Stores apply in order, so that age exceeds x exactly when the write acked x ago waits
//! longer than x: ages at random moments are distributed as the latencies are, however seldom they are
//! sampled. It errs on the long side, by waiting for all of a store's shards and not just one.

use std::collections::BTreeMap;
use std::time::Duration;

use meridian_model::{Cluster, Peer, Position, StoreKind};

use crate::bench::sampler::ClusterSample;

/// When each position was first passed by an ack. Times and positions both rise.
pub(super) struct AckTimes(Vec<(Duration, Position)>);

impl AckTimes {
    pub(super) fn new(mut acks: Vec<(Duration, Position)>) -> Self {
        acks.sort_unstable();
        acks.dedup_by(|later, earlier| later.1 <= earlier.1);
        Self(acks)
    }

    fn age(&self, applied: Position, now: Duration) -> Duration {
        let missing = self.0.get(self.0.partition_point(|(_, position)| *position <= applied));
        missing.map_or(Duration::ZERO, |(acked, _)| now.saturating_sub(*acked))
    }
}

/// For each sample, the lag of this store in the slowest region. A copy that does not answer, or
/// has lost its disk, is taken to be at the furthest that it ever was.
pub(super) fn lags(
    cluster: &Cluster,
    kind: StoreKind,
    samples: &[ClusterSample],
    acks: &AckTimes,
) -> Vec<Duration> {
    let shards =
        |region| cluster.shards(kind).map(move |shard| cluster.copies(region, kind, shard));
    let shards: Vec<Vec<Peer>> = cluster.regions().flat_map(shards).collect();
    let mut seen: BTreeMap<Peer, (Position, Duration)> = BTreeMap::new();
    let lag = |sample: &ClusterSample| {
        for node in sample.nodes.iter().flatten() {
            for (peer, position) in &node.positions {
                let (furthest, when) = seen.entry(*peer).or_default();
                (*furthest, *when) = ((*furthest).max(*position), node.at);
            }
        }
        let of_copy = |copy| {
            let (applied, when) = seen.get(copy).copied().unwrap_or_default();
            acks.age(applied, when.max(sample.at))
        };
        shards.iter().filter_map(|copies| copies.iter().map(of_copy).min()).max()
    };
    samples.iter().map(lag).map(Option::unwrap_or_default).collect()
}
