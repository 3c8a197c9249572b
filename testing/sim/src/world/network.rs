//! The wires between nodes: how long a message takes, and how often it arrives, if at all.

use std::time::Duration;

use meridian_model::{Cluster, Region};

use crate::dice::Dice;
use crate::plan::{Plan, Weather};

/// A node, by its place in the cluster file.
pub(crate) type Node = usize;

/// The longest that a message can wander. Its sender may have died and come back meanwhile.
const STRAGGLE: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, Default)]
struct Link {
    latency: Duration,
    /// How many faults are holding it down.
    cuts: u8,
    /// What is sent before then waits, as it would in a socket.
    jammed_until: Duration,
    last_arrival: Duration,
}

pub(crate) struct Network {
    /// By sender, then by receiver.
    links: Vec<Vec<Link>>,
    pub(crate) weather: Weather,
    dice: Dice,
}

impl Network {
    pub(super) fn new(plan: &Plan, dice: Dice) -> Self {
        let regions = regions_of_nodes(&plan.cluster);
        let link = |from, to| Link { latency: plan.round_trip(from, to) / 2, ..Link::default() };
        let links = regions.iter().map(|from| regions.iter().map(|to| link(*from, *to)).collect());
        Self { links: links.collect(), weather: plan.weather, dice }
    }

    /// Drops what `from` sends to `to`, until a matching [`Network::mend`].
    pub(crate) fn cut(&mut self, from: Node, to: Node) {
        self.links[from][to].cuts += 1;
    }

    pub(crate) fn mend(&mut self, from: Node, to: Node) {
        self.links[from][to].cuts -= 1;
    }

    /// Delays what `from` sends to `to` by this much more, until a matching [`Network::hasten`].
    pub(crate) fn slow(&mut self, from: Node, to: Node, delay: Duration) {
        self.links[from][to].latency += delay;
    }

    pub(crate) fn hasten(&mut self, from: Node, to: Node, delay: Duration) {
        self.links[from][to].latency -= delay;
    }

    pub(crate) fn jam(&mut self, from: Node, to: Node, until: Duration) {
        let link = &mut self.links[from][to];
        link.jammed_until = link.jammed_until.max(until);
    }

    /// How many times a message sent now will arrive.
    pub(super) fn copies(&mut self, from: Node, to: Node) -> usize {
        if from == to {
            1
        } else if self.links[from][to].cuts > 0 || self.dice.chance(self.weather.loss) {
            0
        } else {
            1 + usize::from(self.dice.chance(self.weather.duplication))
        }
    }

    pub(super) fn delay(&mut self, now: Duration, from: Node, to: Node) -> Duration {
        if from == to {
            return Duration::ZERO;
        }
        let link = &mut self.links[from][to];
        let jam = link.jammed_until.saturating_sub(now);
        let delay = jam + link.latency + self.dice.up_to(self.weather.jitter);
        if self.dice.chance(self.weather.stragglers) {
            return delay + self.dice.up_to(STRAGGLE);
        }
        if !self.weather.reorders {
            link.last_arrival = link.last_arrival.max(now + delay);
            return link.last_arrival - now;
        }
        delay
    }
}

pub(crate) fn regions_of_nodes(cluster: &Cluster) -> Vec<Region> {
    cluster.nodes().iter().filter_map(|node| cluster.region_named(&node.region)).collect()
}
