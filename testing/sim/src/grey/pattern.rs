//! What is wrong with which machines and links, and how that is drawn at random.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use meridian_model::{Cluster, Region};
use meridian_protocol::status::Status;

use crate::plan::SimPlan;
use crate::rng::SimRng;
use crate::tasks::Sim;
use crate::world::{Link, NodeIndex, World, between, regions_of_nodes};

/// The longest round trip between regions that promise 19 covers.
pub(super) const FURTHEST: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum NodeFault {
    Paused,
    Down,
    SlowDisk,
    FullDisk,
    /// It gets no records of this region's log, though every link works.
    Starved(Region),
}

/// Links go from one node to another, so each direction fails by itself.
#[derive(Clone, Debug, Default)]
pub(crate) struct GreyPattern {
    pub(super) node_faults: BTreeMap<NodeIndex, NodeFault>,
    pub(super) broken: BTreeSet<Link>,
    /// Added to a link's usual delay.
    pub(super) slowed: BTreeMap<Link, Duration>,
    /// All the links between two regions have this round trip, if that is longer than their usual one.
    pub(super) rerouted: BTreeMap<BTreeSet<Region>, Duration>,
}

impl GreyPattern {
    /// Mostly a few faults, which leave some progress required, and now and then very many.
    pub(crate) fn draw(sim: &Sim) -> Self {
        let (mut pattern, mut rng) = (Self::default(), sim.rng());
        let targets = GreyTargets::of(&sim.plan.cluster, &sim.world());
        for _ in 0..rng.pick(&[1, 2, 2, 3, 3, 4, 6, 10]) {
            pattern.add_fault(&targets, &mut rng);
        }
        pattern
    }

    fn add_fault(&mut self, targets: &GreyTargets, rng: &mut SimRng) {
        let victim = targets.victim(rng);
        let home = targets.regions[victim];
        match rng.below(17) {
            0..=2 => {
                use NodeFault::{Down, FullDisk, Paused, SlowDisk, Starved};
                let starved = Starved(rng.pick(&targets.regions));
                let faults = [Paused, Paused, Down, SlowDisk, FullDisk, starved];
                self.node_faults.insert(victim, rng.pick(&faults));
            }
            3 => {
                let fault = rng.pick(&[NodeFault::Paused, NodeFault::Down]);
                self.node_faults.extend(targets.region(home).into_iter().map(|node| (node, fault)));
            }
            4 => {
                let round_trip = rng.millis(100..=3_000).min(FURTHEST);
                for _ in 0..rng.pick(&[1, 2, 12]) {
                    self.reroute([(); 2].map(|()| rng.pick(&targets.regions)), round_trip);
                }
            }
            5 => {
                let share = rng.pick(&[0.02, 0.05, 0.15]);
                let all: Vec<NodeIndex> = (0..targets.regions.len()).collect();
                for from in &all {
                    self.sever(&[*from], &rng.some(&all, share));
                }
            }
            6..=8 => {
                let (near, far) = (targets.side(victim, rng), targets.far_side(victim, rng));
                let delay = rng.up_to(Duration::from_secs(3));
                self.slow(&near, &far, delay);
                self.slow(&far, &near, if rng.chance(0.7) { delay } else { Duration::ZERO });
            }
            9 => {
                // A region keeps only some of its links to other regions.
                let (own, share) = (targets.region(home), rng.pick(&[0.3, 0.5, 0.7]));
                let mut remote: Vec<NodeIndex> = (0..targets.regions.len()).collect();
                remote.retain(|node| !own.contains(node));
                for node in own {
                    let lost = rng.some(&remote, share);
                    self.sever(&[node], &lost);
                    self.sever(&lost, &[node]);
                }
            }
            _ => {
                let (near, far) = (targets.side(victim, rng), targets.far_side(victim, rng));
                let (outward, inward) =
                    rng.pick(&[(true, true), (true, true), (true, false), (false, true)]);
                self.sever(if outward { &near } else { &[] }, &far);
                self.sever(if inward { &far } else { &[] }, &near);
            }
        }
    }

    /// One way only.
    pub(super) fn sever(&mut self, from: &[NodeIndex], to: &[NodeIndex]) {
        self.broken.extend(links(from, to));
    }

    /// One way only.
    pub(super) fn slow(&mut self, from: &[NodeIndex], to: &[NodeIndex], delay: Duration) {
        self.slowed.extend(links(from, to).filter(|_| !delay.is_zero()).map(|link| (link, delay)));
    }

    pub(super) fn reroute(&mut self, [one, other]: [Region; 2], round_trip: Duration) {
        self.rerouted.extend((one != other).then(|| ([one, other].into(), round_trip)));
    }

    /// Between regions, leaving out what is added to the links of single machines.
    pub(super) fn longest_round_trip(&self, plan: &SimPlan) -> Duration {
        self.rerouted.values().copied().fold(plan.longest_round_trip(), Duration::max)
    }

    /// Inside a region, only what has been added to it.
    pub(super) fn round_trip(&self, plan: &SimPlan, regions: &[Region], (a, b): Link) -> Duration {
        let added = self.delay(plan, regions, (a, b)) + self.delay(plan, regions, (b, a));
        let is_remote = regions[a] != regions[b];
        if is_remote { added + plan.round_trip(regions[a], regions[b]) } else { added }
    }

    /// All that is added to the usual delay of a link.
    fn delay(&self, plan: &SimPlan, regions: &[Region], link: Link) -> Duration {
        let (from, to) = (regions[link.0], regions[link.1]);
        let detour = self.rerouted.get(&[from, to].into());
        let detour = detour.map(|trip| trip.saturating_sub(plan.round_trip(from, to)) / 2);
        detour.unwrap_or_default() + self.slowed.get(&link).copied().unwrap_or_default()
    }

    /// Injects the pattern, waits, and heals it.
    pub(crate) async fn hold(&self, sim: &Sim, span: Duration) {
        sim.world().narrate(format_args!("FAULT {self:?}, for {span:.2?}"));
        self.apply(sim, true);
        sim.sleep(span).await;
        self.apply(sim, false);
        sim.world().narrate(format_args!("HEALED the pattern"));
    }

    fn apply(&self, sim: &Sim, begins: bool) {
        let (plan, world) = (&sim.plan, &mut *sim.world());
        for (node, fault) in &self.node_faults {
            for peer in plan.cluster.hosted_by(*node) {
                match (fault, begins) {
                    (NodeFault::Paused, true) => world.pause(peer),
                    (NodeFault::Paused, false) => world.resume(peer),
                    (NodeFault::Down, true) => world.crash(peer),
                    (NodeFault::Down, false) => world.restart(peer),
                    (NodeFault::SlowDisk, true) => world.slow_disk(peer),
                    (NodeFault::SlowDisk, false) => world.restore_disk_speed(peer),
                    (NodeFault::FullDisk, true) => world.fill_disk(peer),
                    (NodeFault::FullDisk, false) => world.free_disk(peer),
                    (NodeFault::Starved(of), _) => world.starve(peer, begins.then_some(*of)),
                }
            }
        }
        let regions = regions_of_nodes(&plan.cluster);
        let all: Vec<NodeIndex> = (0..regions.len()).collect();
        for link @ (from, to) in links(&all, &all) {
            let (delay, is_broken) =
                (self.delay(plan, &regions, link), self.broken.contains(&link));
            match (begins, is_broken) {
                (true, true) => world.network.cut(&[link]),
                (false, true) => world.network.heal(&[link]),
                (true, false) => world.network.slow(from, to, delay),
                (false, false) => world.network.speed_up(from, to, delay),
            }
        }
    }
}

fn links(from: &[NodeIndex], to: &[NodeIndex]) -> impl Iterator<Item = Link> {
    between(from, to).into_iter().filter(|(from, to)| from != to)
}

/// The nodes that faults are aimed at.
struct GreyTargets {
    /// For each node.
    regions: Vec<Region>,
    /// The merger's is there twice, since it leads most.
    leaders: Vec<NodeIndex>,
    /// The nodes of each region's hubs, and of each of its stripes.
    groups: Vec<Vec<NodeIndex>>,
}

impl GreyTargets {
    fn of(cluster: &Cluster, world: &World) -> Self {
        let host = |peer| cluster.host(peer).expect("it is in the cluster");
        let mut leaders = Vec::new();
        for peer in cluster.peers() {
            let groups = world.status(peer).into_iter().flat_map(Status::groups);
            for (nth, _) in groups.enumerate().filter(|(_, group)| group.leader == Some(peer)) {
                leaders.extend(vec![host(peer); nth + 1]);
            }
        }
        let groups = cluster.regions().flat_map(|region| super::liveness::groups(cluster, region));
        Self { regions: regions_of_nodes(cluster), leaders, groups: groups.collect() }
    }

    fn victim(&self, rng: &mut SimRng) -> NodeIndex {
        if !self.leaders.is_empty() && rng.chance(0.6) {
            return rng.pick(&self.leaders);
        }
        rng.below(self.regions.len())
    }

    fn region(&self, region: Region) -> Vec<NodeIndex> {
        (0..self.regions.len()).filter(|node| self.regions[*node] == region).collect()
    }

    /// One end of the links that fail together: the victim, one of its groups, or its region.
    fn side(&self, victim: NodeIndex, rng: &mut SimRng) -> Vec<NodeIndex> {
        let own: Vec<_> = self.groups.iter().filter(|group| group.contains(&victim)).collect();
        match rng.below(8) {
            0 if !own.is_empty() => rng.pick(&own).clone(),
            1 => self.region(self.regions[victim]),
            _ => vec![victim],
        }
    }

    fn far_side(&self, victim: NodeIndex, rng: &mut SimRng) -> Vec<NodeIndex> {
        let (home, all) = (self.regions[victim], Vec::from_iter(0..self.regions.len()));
        let is_local = |group: &&Vec<NodeIndex>| self.regions[group[0]] == home;
        let local: Vec<_> = self.groups.iter().filter(is_local).collect();
        match rng.below(10) {
            0 => vec![self.victim(rng)],
            1 => vec![rng.pick(&self.region(home))],
            2 => rng.some(&self.region(home), 0.4),
            3 | 4 => {
                let group = rng.pick(&local);
                rng.some(group, 0.5)
            }
            5 => {
                let group = rng.pick(&self.groups);
                rng.some(&group, 0.5)
            }
            6 => self.region(rng.pick(&self.regions)),
            7 => all.into_iter().filter(|node| self.regions[*node] != home).collect(),
            8 => rng.some(&all, 0.5),
            _ => all,
        }
    }
}
