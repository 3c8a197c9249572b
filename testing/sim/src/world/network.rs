//! The links between nodes: how long a message takes, and how often it arrives, if at all.

use std::time::Duration;

use meridian_model::{Cluster, Region, codec};
use meridian_protocol::Message;

use crate::plan::{NetworkConditions, SimPlan};
use crate::rng::SimRng;

/// A node, by its place in the cluster file.
pub(crate) type NodeIndex = usize;

/// From one node to another.
pub(crate) type Link = (NodeIndex, NodeIndex);

/// The longest that a message can be delayed. Its sender may have died and come back meanwhile.
pub(crate) const STRAGGLE: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Default)]
struct SimLink {
    latency: Duration,
    /// How many faults are holding it down.
    cuts: u8,
    /// What is sent before then waits, as it would in a socket.
    jammed_until: Duration,
    last_arrival: Duration,
    /// What each of its connections carries in a second, if that is limited.
    bytes_per_s: Option<u32>,
    /// When the urgent connection, and the bulk one, will have sent all that is queued.
    busy_until: [Duration; 2],
}

pub(crate) struct SimNetwork {
    /// By sender, then by receiver.
    links: Vec<Vec<SimLink>>,
    pub(crate) conditions: NetworkConditions,
    rng: SimRng,
}

impl SimNetwork {
    pub(super) fn new(plan: &SimPlan, rng: SimRng) -> Self {
        let mut network = Self { links: Vec::new(), conditions: plan.conditions, rng };
        network.extend(plan, &plan.cluster);
        network
    }

    /// Links any of the cluster's nodes that it lacks.
    pub(super) fn extend(&mut self, plan: &SimPlan, cluster: &Cluster) {
        let regions = regions_of_nodes(cluster);
        let link = |from, to| SimLink {
            latency: plan.round_trip(from, to) / 2,
            bytes_per_s: plan.bandwidth(from, to),
            ..SimLink::default()
        };
        self.links.resize_with(regions.len(), Vec::new);
        for (links, from) in self.links.iter_mut().zip(&regions) {
            links.extend(regions[links.len()..].iter().map(|to| link(*from, *to)));
        }
    }

    /// Drops what is sent on these links, until a matching [`SimNetwork::heal`].
    pub(crate) fn cut(&mut self, links: &[Link]) {
        links.iter().for_each(|(from, to)| self.links[*from][*to].cuts += 1);
    }

    pub(crate) fn heal(&mut self, links: &[Link]) {
        links.iter().for_each(|(from, to)| self.links[*from][*to].cuts -= 1);
    }

    /// Delays what `from` sends to `to` by this much more, until a matching
    /// [`SimNetwork::speed_up`].
    pub(crate) fn slow(&mut self, from: NodeIndex, to: NodeIndex, delay: Duration) {
        self.links[from][to].latency += delay;
    }

    pub(crate) fn speed_up(&mut self, from: NodeIndex, to: NodeIndex, delay: Duration) {
        self.links[from][to].latency -= delay;
    }

    pub(crate) fn jam(&mut self, from: NodeIndex, to: NodeIndex, until: Duration) {
        let link = &mut self.links[from][to];
        link.jammed_until = link.jammed_until.max(until);
    }

    #[cfg(test)]
    pub(crate) fn limit_bandwidth(&mut self, links: &[Link], bytes_per_s: Option<u32>) {
        links.iter().for_each(|(from, to)| self.links[*from][*to].bytes_per_s = bytes_per_s);
    }

    /// What has yet to leave on these links.
    #[cfg(test)]
    pub(crate) fn queued_bytes(&self, now: Duration, links: &[Link]) -> f64 {
        let queued = links.iter().map(|(from, to)| {
            let SimLink { busy_until, bytes_per_s, .. } = &self.links[*from][*to];
            let left: Duration = busy_until.iter().map(|until| until.saturating_sub(now)).sum();
            left.as_secs_f64() * f64::from(bytes_per_s.unwrap_or_default())
        });
        queued.sum()
    }

    /// Queues a message on its connection, and returns how long it takes to leave.
    pub(super) fn transmit(&mut self, now: Duration, (from, to): Link, it: &Message) -> Duration {
        let link = &mut self.links[from][to];
        let Some(bytes_per_s) = link.bytes_per_s.filter(|_| from != to) else {
            return Duration::ZERO;
        };
        let busy_until = &mut link.busy_until[usize::from(it.is_bulk())];
        let length = Duration::from_secs(codec::encode(it).len() as u64) / bytes_per_s;
        *busy_until = now.max(*busy_until) + length;
        *busy_until - now
    }

    /// How many times a message sent now will arrive.
    pub(super) fn copies(&mut self, from: NodeIndex, to: NodeIndex) -> usize {
        if from == to {
            1
        } else if self.links[from][to].cuts > 0 || self.rng.chance(self.conditions.loss) {
            0
        } else {
            1 + usize::from(self.rng.chance(self.conditions.duplication))
        }
    }

    pub(super) fn delay(&mut self, now: Duration, from: NodeIndex, to: NodeIndex) -> Duration {
        if from == to {
            return Duration::ZERO;
        }
        let link = &mut self.links[from][to];
        let jam = link.jammed_until.saturating_sub(now);
        let delay = jam + link.latency + self.rng.up_to(self.conditions.jitter);
        if self.rng.chance(self.conditions.stragglers) {
            return delay + self.rng.up_to(STRAGGLE);
        }
        if !self.conditions.reorders {
            link.last_arrival = link.last_arrival.max(now + delay);
            return link.last_arrival - now;
        }
        delay
    }
}

pub(crate) fn between(from: &[NodeIndex], to: &[NodeIndex]) -> Vec<Link> {
    from.iter().flat_map(|from| to.iter().map(|to| (*from, *to))).collect()
}

pub(crate) fn both_ways(near: &[NodeIndex], far: &[NodeIndex]) -> Vec<Link> {
    [between(near, far), between(far, near)].concat()
}

pub(crate) fn regions_of_nodes(cluster: &Cluster) -> Vec<Region> {
    cluster.nodes().iter().filter_map(|node| cluster.region_named(&node.region)).collect()
}
