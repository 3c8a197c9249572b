//! The faults. Each is a short script: break something, wait, and heal it.
//!
//! They stay within what `docs/guide/promises.md` allows. That limits only bad disks: a replica group has
//! one at a time, until that replica says that it has caught up.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use meridian_model::cluster::RoleName;
use meridian_model::{Cluster, Peer, Region, Shard, StoreKind, Stripe};
use meridian_protocol::status::{Status, StoreActivity};
use meridian_protocol::{AdminCommand, ReplicaState};

use crate::grey::GreyPattern;
use crate::lagging_copies::{self, LaggingCopies};
use crate::rng::SimRng;
use crate::tasks::{Sim, TaskHandle};
use crate::world::{Backup, Link, NodeIndex, World, between, regions_of_nodes};
use crate::{deposed_leader, replacement};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Fault {
    Crash(Scope),
    Pause(Scope),
    SlowDisk(Scope),
    /// The roles are told that it is nearly full, and their writes wait.
    FullDisk(Scope),
    /// Nothing gets in or out.
    Isolate(Scope),
    /// It receives and cannot send, or the reverse.
    OneWay(Scope),
    /// Two regions cannot talk, though each can to the third. Some links fail only one way.
    RegionLink,
    /// Two nodes of one region cannot talk.
    NodeLink,
    /// A replica cannot talk to the rest of its group, but can to everyone else. A leader is then
    /// deposed, and goes on being sent work and updates.
    CutRoles,
    /// The nodes fall at random into two sides.
    Split,
    /// See [`crate::deposed_leader`].
    DeposeLeader,
    /// See [`GreyPattern`].
    Grey,
    ClockLeap,
    EmptyDisk,
    OldDisk,
    /// What two replicas commit, one forgets, and the other is cut off; the third never heard of it.
    Amnesia,
    /// A leader sleeps while it is deposed, and wakes beside a follower that has forgotten that.
    StaleLeader,
    /// See [`crate::replacement`].
    Replacement,
    /// Node after node crashes and is back at once, so that faults land inside recoveries.
    Flap,
    HoldStore,
    Lag(LaggingCopies),
    /// Some stores' disks fail a few steps into their next saves.
    TornSave,
    Resign,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Scope {
    Node,
    Region,
    Everything,
}

impl Fault {
    pub(crate) const ALL: [Self; 33] = [
        Self::Crash(Scope::Node),
        Self::Crash(Scope::Node),
        Self::Crash(Scope::Region),
        Self::Crash(Scope::Everything),
        Self::Pause(Scope::Node),
        Self::Pause(Scope::Region),
        Self::SlowDisk(Scope::Node),
        Self::SlowDisk(Scope::Region),
        Self::SlowDisk(Scope::Everything),
        Self::FullDisk(Scope::Node),
        Self::FullDisk(Scope::Region),
        Self::Isolate(Scope::Node),
        Self::Isolate(Scope::Region),
        Self::OneWay(Scope::Node),
        Self::OneWay(Scope::Region),
        Self::RegionLink,
        Self::NodeLink,
        Self::CutRoles,
        Self::Split,
        Self::ClockLeap,
        Self::EmptyDisk,
        Self::OldDisk,
        Self::Amnesia,
        Self::StaleLeader,
        Self::Replacement,
        Self::Flap,
        Self::HoldStore,
        Self::Lag(LaggingCopies::Shard),
        Self::Lag(LaggingCopies::Mirrors),
        Self::Lag(LaggingCopies::Screens),
        Self::Lag(LaggingCopies::CommitBatches),
        Self::TornSave,
        Self::Resign,
    ];

    pub(crate) fn damages_disks(self) -> bool {
        matches!(
            self,
            Self::EmptyDisk | Self::OldDisk | Self::Amnesia | Self::StaleLeader | Self::Replacement
        )
    }

    /// The faults that promises 19 and 20 say this cluster rides out, one at a time.
    pub(crate) fn survivable(cluster: &Cluster) -> Vec<Self> {
        let kinds = [Self::Crash, Self::Pause, Self::Isolate, Self::OneWay];
        let mut faults = vec![Self::HoldStore, Self::ClockLeap, Self::Resign];
        if cluster.lanes().len() > 1 {
            faults.extend(kinds.map(|kind| kind(Scope::Node)));
            faults.extend([Self::EmptyDisk, Self::OldDisk, Self::NodeLink, Self::CutRoles]);
            faults.extend([Self::SlowDisk(Scope::Node), Self::FullDisk(Scope::Node)]);
        }
        if cluster.regions().len() > 1 {
            faults.extend(kinds.map(|kind| kind(Scope::Region)));
            faults.extend([Self::Isolate(Scope::Region), Self::RegionLink]);
        }
        faults
    }
}

/// Replicas that hold the same data. All hubs are one group, because they share the merger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum ReplicaSet {
    Hubs,
    Stripe(Region, Stripe),
    Store(StoreKind, Shard),
}

#[derive(Clone)]
pub(crate) struct Nemesis {
    sim: Sim,
    /// The groups that have a bad disk now.
    weakened: Rc<RefCell<BTreeSet<ReplicaSet>>>,
}

impl Nemesis {
    pub(crate) fn new(sim: &Sim) -> Self {
        Self { sim: sim.clone(), weakened: Rc::default() }
    }

    /// Half the time it is the node of some leader, where a fault does the most harm.
    pub(crate) fn choose_victim(&self) -> NodeIndex {
        let (mut rng, cluster, world) = (self.sim.rng(), self.cluster(), self.sim.world());
        let leads = |peer: &Peer| {
            let mut groups = world.status(*peer).into_iter().flat_map(Status::groups);
            groups.any(|group| group.leader == Some(*peer))
        };
        let leaders: Vec<NodeIndex> =
            cluster.peers().filter(leads).filter_map(|peer| cluster.host(peer)).collect();
        if !leaders.is_empty() && rng.chance(0.5) {
            return rng.pick(&leaders);
        }
        rng.below(cluster.nodes().len())
    }

    /// The task ends when the fault is healed, and any bad disk has caught up.
    pub(crate) fn inject(&self, fault: Fault, victim: NodeIndex, span: Duration) -> TaskHandle {
        self.sim.spawn(self.clone().run_fault(fault, victim, span))
    }

    async fn run_fault(self, fault: Fault, victim: NodeIndex, span: Duration) {
        let mut rng = self.sim.rng();
        self.sim.world().narrate(format_args!("FAULT {fault:?} at node {victim}, for {span:.2?}"));
        let own = self.peers(Scope::Node, victim);
        match fault {
            Fault::Crash(scope) => {
                let crash = if rng.chance(0.5) { World::crash } else { World::kill };
                self.hold(&self.peers(scope, victim), span, crash, World::restart).await;
            }
            Fault::Pause(scope) => {
                self.hold(&self.peers(scope, victim), span, World::pause, World::resume).await;
            }
            Fault::SlowDisk(scope) => {
                let peers = self.peers(scope, victim);
                self.hold(&peers, span, World::slow_disk, World::restore_disk_speed).await;
            }
            Fault::FullDisk(scope) => {
                self.hold(&self.peers(scope, victim), span, World::fill_disk, World::free_disk)
                    .await;
            }
            Fault::Isolate(_)
            | Fault::OneWay(_)
            | Fault::RegionLink
            | Fault::NodeLink
            | Fault::CutRoles
            | Fault::Split => {
                self.cut(&self.links(fault, victim, &mut rng), span).await;
            }
            Fault::DeposeLeader => deposed_leader::run(&self.sim, &self).await,
            Fault::Grey => GreyPattern::draw(&self.sim).hold(&self.sim, span).await,
            Fault::ClockLeap => {
                let leap = rng.up_to(Duration::from_secs(60));
                own.iter().for_each(|peer| self.sim.world().leap_clock(*peer, leap));
            }
            Fault::EmptyDisk => self.damage_disk(self.copy_disks(victim, false), span).await,
            Fault::OldDisk => {
                let mut backups = self.copy_disks(victim, true);
                if rng.chance(0.5) {
                    let declare = |(peer, disk): (_, Backup)| (peer, disk.declared(&mut rng));
                    backups = backups.into_iter().map(declare).collect();
                }
                self.sim.sleep(span / 2).await;
                self.damage_disk(backups, rng.up_to(span / 2)).await;
            }
            Fault::Amnesia => self.amnesia(victim, &mut rng).await,
            Fault::StaleLeader => self.stale_leader(victim, &mut rng).await,
            Fault::Replacement => replacement::run(&self.sim, &self, victim, span).await,
            Fault::Flap => {
                for _ in 0..rng.within(2..=8) {
                    let peers = self.peers(Scope::Node, self.choose_victim());
                    self.hold(&peers, rng.up_to(span / 16), World::crash, World::restart).await;
                    self.sim.sleep(rng.up_to(span / 8)).await;
                    peers.iter().for_each(|peer| self.sim.world().reset_connections(*peer));
                }
            }
            Fault::HoldStore => {
                self.hold(
                    &[rng.pick(&self.stores())],
                    span,
                    World::hold_store,
                    World::release_store,
                )
                .await;
            }
            Fault::Lag(who) => lagging_copies::run(&self.sim, &self, who, span).await,
            Fault::TornSave => {
                let fail = |world: &mut World, peer| {
                    let steps = world.rng.within(0..=16);
                    world.fail_store_after(peer, Some(steps));
                };
                let heal = |world: &mut World, peer| world.fail_store_after(peer, None);
                self.hold(&rng.some(&self.stores(), 0.3), span, fail, heal).await;
            }
            Fault::Resign => own
                .iter()
                .for_each(|peer| self.sim.world().send_admin(*peer, AdminCommand::StepDown)),
        }
        self.sim.world().narrate(format_args!("HEALED {fault:?} at node {victim}"));
    }

    async fn amnesia(&self, holder: NodeIndex, rng: &mut SimRng) {
        let [forgetful, absent] = self.group_members(holder)[..] else { return };
        let backups = self.copy_disks(forgetful, rng.chance(0.7));
        let alone = Fault::Isolate(Scope::Node);
        let mut links = self.links(alone, absent, rng);
        // Otherwise a copy in another region would usually reveal the loss.
        if rng.chance(0.6) {
            links.extend(self.links(Fault::Isolate(Scope::Region), holder, rng));
            links.sort_unstable();
            links.dedup();
        }
        self.cut(&links, rng.millis(200..=1_200)).await;
        let isolation = self.inject(alone, holder, rng.millis(800..=3_500));
        self.damage_disk(backups, rng.millis(0..=100)).await;
        self.sim.join(&[isolation]).await;
    }

    async fn stale_leader(&self, sleeper: NodeIndex, rng: &mut SimRng) {
        let [forgetful, successor] = self.group_members(sleeper)[..] else { return };
        let (backups, nap) = (self.copy_disks(forgetful, true), rng.millis(1_000..=2_000));
        // It sleeps through the election, and what it is sent meanwhile is lost.
        let links = self.links(Fault::Isolate(Scope::Node), sleeper, rng);
        self.sim.world().network.cut(&links);
        self.hold(&self.peers(Scope::Node, sleeper), nap, World::pause, World::resume).await;
        self.sim.world().network.heal(&links);
        let isolation =
            self.inject(Fault::Isolate(Scope::Node), successor, rng.millis(500..=1_500));
        self.damage_disk(backups, Duration::ZERO).await;
        self.sim.join(&[isolation]).await;
    }

    pub(crate) async fn hold(
        &self,
        peers: &[Peer],
        span: Duration,
        begin: fn(&mut World, Peer),
        end: fn(&mut World, Peer),
    ) {
        peers.iter().for_each(|peer| begin(&mut self.sim.world(), *peer));
        self.sim.sleep(span).await;
        peers.iter().for_each(|peer| end(&mut self.sim.world(), *peer));
    }

    /// What is sent meanwhile is either lost, or all delivered at the end.
    pub(crate) async fn cut(&self, links: &[Link], span: Duration) {
        if self.sim.rng().chance(0.25) {
            let end = self.sim.now() + span;
            self.sim.world().narrate(format_args!("that cut holds its messages back"));
            links.iter().for_each(|(from, to)| self.sim.world().network.jam(*from, *to, end));
            return self.sim.sleep(span).await;
        }
        self.sim.world().network.cut(links);
        self.sim.sleep(span).await;
        self.sim.world().network.heal(links);
    }

    /// The links that a fault in the network takes down, each from one node to another.
    pub(crate) fn links(&self, fault: Fault, victim: NodeIndex, rng: &mut SimRng) -> Vec<Link> {
        let all = self.nodes(Scope::Everything, victim);
        let rest = |side: &[NodeIndex]| all.iter().copied().filter(|n| !side.contains(n)).collect();
        let (near, far): (Vec<NodeIndex>, Vec<NodeIndex>) = match fault {
            Fault::Isolate(scope) | Fault::OneWay(scope) => {
                (self.nodes(scope, victim), rest(&self.nodes(scope, victim)))
            }
            Fault::RegionLink => {
                let home = self.nodes(Scope::Region, victim);
                let remote: Vec<NodeIndex> = rest(&home);
                let other = (!remote.is_empty()).then(|| rng.pick(&remote));
                (home, other.map_or_else(Vec::new, |other| self.nodes(Scope::Region, other)))
            }
            Fault::NodeLink => (vec![victim], vec![rng.pick(&self.nodes(Scope::Region, victim))]),
            Fault::CutRoles => (vec![victim], self.group_members(victim)),
            _ => {
                let side = rng.some(&all, 0.4);
                (rest(&side), side)
            }
        };
        let directions = match fault {
            Fault::OneWay(_) => vec![rng.chance(0.5)],
            Fault::RegionLink | Fault::NodeLink | Fault::CutRoles if rng.chance(0.3) => {
                vec![rng.chance(0.5)]
            }
            _ => vec![true, false],
        };

        let one_way = |outward| if outward { between(&near, &far) } else { between(&far, &near) };
        let arrow = |outward: &bool| if *outward { '>' } else { '<' };
        let arrows: String = directions.iter().map(arrow).collect();
        self.sim.world().narrate(format_args!("cut {near:?} {arrows} {far:?}"));
        directions.into_iter().flat_map(one_way).collect()
    }

    /// A node's disks as they are now, or else empty ones.
    pub(crate) fn copy_disks(&self, node: NodeIndex, with_data: bool) -> Vec<(Peer, Backup)> {
        let copy =
            |peer| if with_data { self.sim.world().back_up(peer) } else { Backup::default() };
        self.cluster().hosted_by(node).map(|peer| (peer, copy(peer))).collect()
    }

    /// Brings a node back after `span`, with as many of these disks as the promises allow.
    pub(crate) async fn damage_disk(&self, disks: Vec<(Peer, Backup)>, span: Duration) {
        let (mut peers, mut damaged) = (Vec::new(), Vec::new());
        for (peer, disk) in disks {
            let mut world = self.sim.world();
            world.crash(peer);
            peers.push(peer);
            if self.weaken(peer) {
                world.narrate(format_args!("{peer} gets the bad disk"));
                damaged.push(peer);
                world.swap_disk(peer, disk);
            }
        }
        self.sim.sleep(span).await;
        peers.iter().for_each(|peer| self.sim.world().restart(*peer));
        for peer in damaged {
            self.await_recovery(peer).await;
        }
    }

    /// Whether the promises allow this peer a bad disk now. If so, its group is allowed no other.
    pub(crate) fn weaken(&self, peer: Peer) -> bool {
        self.group(peer).is_some_and(|group| self.weakened.borrow_mut().insert(group))
    }

    /// Waits for a bad disk to catch up, after which its group may have another.
    pub(crate) async fn await_recovery(&self, peer: Peer) {
        let head = self.sim.world().oracle.head();
        let is_recovered = |status: &Status| match status {
            Status::Store(store) => {
                store.activity != StoreActivity::Seeding && store.applied.position >= head
            }
            Status::Stripe(stripe) => {
                stripe.group.replica_state == ReplicaState::Registered && stripe.backfilled
            }
            _ => status.groups().all(|group| group.replica_state == ReplicaState::Registered),
        };
        self.sim.until(|world| world.status(peer).is_some_and(is_recovered)).await;
        self.weakened.borrow_mut().retain(|group| Some(*group) != self.group(peer));
        self.sim.world().coverage.note("recovery: from a bad disk");
    }

    pub(crate) fn has_bad_disk(&self) -> bool {
        !self.weakened.borrow().is_empty()
    }

    /// `None` if the peer has no disk, or nothing that could stand in for it.
    fn group(&self, peer: Peer) -> Option<ReplicaSet> {
        let (regions, lanes) = (self.cluster().regions().len(), self.cluster().lanes().len());
        match peer {
            Peer::Hub { .. } => (lanes > 1).then_some(ReplicaSet::Hubs),
            Peer::Stripe { region, stripe, .. } => {
                (lanes > 1).then_some(ReplicaSet::Stripe(region, stripe))
            }
            Peer::Store { region, kind, shard, .. } => {
                let copies = regions * self.cluster().copies(region, kind, shard).len();
                (copies > 1).then_some(ReplicaSet::Store(kind, shard))
            }
            Peer::Gateway { .. } => None,
        }
    }

    /// The other nodes of one of this node's groups, in its region.
    pub(crate) fn group_members(&self, node: NodeIndex) -> Vec<NodeIndex> {
        let cluster = self.cluster();
        let replica = cluster.hosted_by(node).find(|peer| peer.lane().is_some());
        let is_member = |peer: &Peer| {
            let same =
                |of: Peer| (of.region(), RoleName::from(of)) == (peer.region(), (*peer).into());
            replica.is_some_and(|replica| replica != *peer && same(replica))
        };
        cluster.peers().filter(is_member).filter_map(|peer| cluster.host(peer)).collect()
    }

    pub(crate) fn nodes(&self, scope: Scope, victim: NodeIndex) -> Vec<NodeIndex> {
        let regions = regions_of_nodes(self.cluster());
        let within = |node: &NodeIndex| match scope {
            Scope::Node => *node == victim,
            Scope::Region => regions[*node] == regions[victim],
            Scope::Everything => true,
        };
        (0..regions.len()).filter(within).collect()
    }

    pub(crate) fn peers(&self, scope: Scope, victim: NodeIndex) -> Vec<Peer> {
        let nodes = self.nodes(scope, victim).into_iter();
        nodes.flat_map(|node| self.cluster().hosted_by(node)).collect()
    }

    fn stores(&self) -> Vec<Peer> {
        self.cluster().peers().filter(|peer| matches!(peer, Peer::Store { .. })).collect()
    }

    fn cluster(&self) -> &Cluster {
        &self.sim.plan.cluster
    }
}
