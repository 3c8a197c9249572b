//! Nodes whose roles change. Each has its own copy of the configuration, and the real [`Agent`].
//!
//! A run has these only after [`World::start_agents`]. Until then, roles stay where the plan put them.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use meridian_model::cluster::{Amendment, Membership, RoleName, Stage};
use meridian_model::{Cluster, Edition, Instant, Peer, StoreKind};
use meridian_protocol::status::Status;
use meridian_protocol::{BootId, Input, ReplicaState};
use meridian_steward::{Agent, AgentEffect, Impasse, NodeMessage, NodeReport, RoleReport};

use super::builds::SimBuild;
use super::injection::DiskOrigin;
use super::process::ProcessInput;
use super::{Backup, NodeIndex, Pid, SimEvent, SimProcess, World};

const REPAIR_AFTER: Duration = Duration::from_secs(4);

pub(super) struct SimNode {
    pub(super) cluster: Arc<Cluster>,
    pub(super) build: SimBuild,
    /// The process whose disk is each role's folder, or that is the node's gateway.
    folders: BTreeMap<RoleName, Pid>,
    /// How many faults are keeping it down.
    down: u8,
    agent: Option<Agent>,
}

impl SimNode {
    fn new(cluster: Arc<Cluster>, folders: BTreeMap<RoleName, Pid>) -> Self {
        let build = SimBuild::knowing(cluster.editions().required);
        Self { cluster, build, folders, down: 1, agent: None }
    }

    fn leftovers(&self, me: NodeIndex) -> impl Iterator<Item = RoleName> {
        let own = &self.cluster.nodes()[me].roles;
        self.folders
            .keys()
            .copied()
            .filter(|role| *role != RoleName::Gateway && !own.contains(role))
    }
}

/// A copy of a node's whole disk.
pub(crate) struct NodeBackup(Arc<Cluster>, Vec<(Peer, Backup)>, Edition);

impl World {
    pub(crate) fn start_agents(&mut self) {
        let first = self.cluster();
        for node in first.present_nodes() {
            let folders = first.hosted_by(node).map(|peer| (peer.into(), self.pid(peer))).collect();
            self.nodes.push(SimNode::new(first.clone(), folders));
            self.restart_node(node);
        }
    }

    /// Sends an operator's amendment, which may be lost or overtaken.
    pub(crate) fn propose(&mut self, via: NodeIndex, amendment: &Amendment) {
        self.narrate(format_args!("the operator proposes {:?}", amendment.changes));
        for to in Agent::deciders(&self.cluster()) {
            self.tell(via, to, NodeMessage::Amend(amendment.clone()));
        }
    }

    /// Whether a running node has the folder of a role that it does not run.
    pub(crate) fn has_leftovers(&self) -> bool {
        let mut running = self.nodes.iter().enumerate().filter(|(_, it)| it.agent.is_some());
        running.any(|(node, it)| it.leftovers(node).next().is_some())
    }

    /// Whether every node that has not been removed is running, by the latest configuration.
    pub(crate) fn are_all_up(&self) -> bool {
        let is_current =
            |node: NodeIndex| self.nodes[node].cluster.version() == self.cluster.version();
        self.cluster.present_nodes().all(|node| self.is_up(node) && is_current(node))
    }

    /// Those of the nodes that have not been removed.
    pub(super) fn present_folders(&self) -> impl Iterator<Item = &SimProcess> {
        let folders = self.cluster.present_nodes().flat_map(|it| self.nodes[it].folders.values());
        folders.map(|pid| &self.processes[*pid])
    }

    /// It stays down until a matching [`World::restart_node`].
    pub(crate) fn crash_node(&mut self, node: NodeIndex) {
        self.nodes[node].down += 1;
        self.nodes[node].agent = None;
        self.reconcile(node);
    }

    /// The same, but its machine closes its connections.
    pub(crate) fn kill_node(&mut self, node: NodeIndex) {
        self.crash_node(node);
        for peer in self.nodes[node].cluster.clone().hosted_by(node) {
            self.reset_connections_of(peer, node);
        }
    }

    pub(crate) fn restart_node(&mut self, node: NodeIndex) {
        self.nodes[node].down -= 1;
        let editions = self.nodes[node].cluster.editions();
        if self.is_up(node) && !self.exit_unless_it_knows(node, editions.required) {
            let (boot, now) = (BootId(self.rng.any()), Instant::ZERO + self.now());
            self.nodes[node].agent = Some(
                Agent::new(node, boot, REPAIR_AFTER, now)
                    .with_pages_lasting(meridian_stores::Tuning::tiny().retention),
            );
            self.queue.after(Duration::ZERO, SimEvent::Agent(node, None));
            self.reconcile(node);
        }
    }

    pub(crate) fn is_up(&self, node: NodeIndex) -> bool {
        self.nodes[node].down == 0
    }

    pub(crate) fn back_up_node(&self, node: NodeIndex) -> NodeBackup {
        let copy = |pid: &Pid| (self.processes[*pid].peer, self.processes[*pid].back_up());
        NodeBackup(
            self.nodes[node].cluster.clone(),
            self.nodes[node].folders.values().map(copy).collect(),
            self.nodes[node].build.held.get(),
        )
    }

    /// It starts from the cluster file if it is in that, and otherwise joins.
    pub(crate) fn empty_backup(&self, node: NodeIndex) -> NodeBackup {
        let first = Some(self.plan.cluster.clone()).filter(|first| node < first.nodes().len());
        NodeBackup(first.unwrap_or(self.cluster()), Vec::new(), Edition::default())
    }

    pub(crate) fn swap_node_disk(
        &mut self,
        node: NodeIndex,
        NodeBackup(cluster, disks, held): NodeBackup,
    ) {
        assert!(self.nodes[node].down > 0, "a disk is swapped only while its node is down");
        (self.nodes[node].cluster, self.nodes[node].folders) = (cluster, BTreeMap::new());
        self.nodes[node].build.held.set(held);
        disks.into_iter().for_each(|(peer, disk)| self.add_process(node, peer, disk));
    }

    /// Where the sender's node takes `to` to be, if both nodes agree on where both roles run.
    pub(super) fn route_by_configuration(&self, sender: Pid, to: Peer) -> Option<Pid> {
        let locate = |node: NodeIndex, peer| {
            let cluster = &self.nodes[node].cluster;
            cluster.host(peer).filter(|_| !cluster.is_draining(peer))
        };
        let SimProcess { peer: from, node: here, .. } = self.processes[sender];
        let there = locate(here, to).filter(|there| locate(*there, from) == Some(here))?;
        let receiver =
            *self.nodes[there].folders.get(&to.into()).filter(|_| self.understands(there, here))?;
        if self.is_up(there) {
            self.nodes[there].build.meet(self.nodes[here].build.held.get());
        }
        (self.processes[receiver].peer == to).then_some(receiver)
    }

    /// A hub has found this configuration in a committed fold.
    pub(super) fn configured(&mut self, hub: Pid, cluster: Arc<Cluster>) {
        self.oracle.configured(&cluster);
        self.announce(self.processes[hub].node, cluster);
    }

    pub(crate) fn announce(&mut self, node: NodeIndex, cluster: Arc<Cluster>) {
        if cluster.version() > self.cluster.version() {
            self.narrate(format_args!(
                "configuration {}: {:?} {:?}",
                cluster.version(),
                cluster.moves(),
                Vec::from_iter(
                    cluster
                        .changing_sets()
                        .map(|it| (it.kind, it.first, it.count, it.stage, &it.passed))
                )
            ));
            let before = std::mem::replace(&mut self.cluster, cluster.clone());
            self.check_moves(&before, &cluster);
            let switched =
                StoreKind::ALL.into_iter().filter(|it| before.serving(*it) != cluster.serving(*it));
            self.coverage.add("change: shards replaced", switched.count() as u64);
            for node in self.nodes.len()..cluster.nodes().len() {
                self.network.extend(&self.plan, &cluster);
                self.nodes.push(SimNode::new(cluster.clone(), BTreeMap::new()));
                self.restart_node(node);
                self.coverage.note("change: node added");
            }
        }
        self.tell(node, node, NodeMessage::of(&cluster));
    }

    pub(super) fn run_agent(&mut self, node: NodeIndex, message: Option<(NodeIndex, NodeMessage)>) {
        let now = Instant::ZERO + self.now();
        let leftovers = self.nodes[node].leftovers(node).collect();
        let SimNode { cluster, folders, agent: Some(agent), .. } = &mut self.nodes[node] else {
            return;
        };
        // A node takes no connection from one that it has not heard of.
        let message = message.filter(|(from, _)| *from < cluster.nodes().len());
        let (due, mut effects) = (agent.wake_at(), Vec::new());
        let report = |it: &SimProcess| Some(RoleReport::of(it.peer, &it.volatile.as_ref()?.status));
        let own = NodeReport {
            roles: folders.values().filter_map(|pid| report(&self.processes[*pid])).collect(),
            leftovers,
            ..NodeReport::default()
        };
        agent.step(now, (cluster, own), Vec::from_iter(message), &mut effects);
        if let Some(it) = agent.impasses().iter().find(|it| matches!(it, Impasse::Differs(..))) {
            panic!("{it}");
        }
        if agent.wake_at() != due {
            self.queue.after(agent.wake_at() - now, SimEvent::Agent(node, None));
        }
        effects.into_iter().for_each(|effect| self.perform(node, effect));
    }

    fn perform(&mut self, node: NodeIndex, effect: AgentEffect) {
        let give = |world: &mut Self, role: Peer, input| {
            let pid = world.nodes[node].folders[&role.into()];
            world.arrive(pid, ProcessInput::Input(input));
        };
        match effect {
            _ if !self.is_up(node) => {}
            AgentEffect::Send(to, message) => self.tell(node, to, message),
            AgentEffect::Confirm(role, time) => give(self, role, Input::ConfirmedThrough(time)),
            AgentEffect::Command(role, command) => give(self, role, Input::Admin(command)),
            AgentEffect::Amend(hub, amendment) => give(self, hub, Input::Amend(amendment)),
            AgentEffect::Adopt(cluster)
                if cluster.version() > self.nodes[node].cluster.version() =>
            {
                if self.exit_unless_it_knows(node, cluster.editions().required) {
                    return;
                }
                self.nodes[node].cluster = cluster.clone();
                self.reconcile(node);
                cluster
                    .hosted_by(node)
                    .for_each(|it| give(self, it, Input::Configured(cluster.clone())));
                if cluster.membership(node) == Membership::Removed {
                    self.nodes[node].agent = None;
                }
            }
            AgentEffect::Adopt(_) => {}
            AgentEffect::Discard(role) => {
                let pid = self.nodes[node].folders.remove(&role).expect("it was reported");
                self.narrate(format_args!("node {node} discards {role}"));
                self.oracle.discarded(self.processes[pid].peer);
                self.processes[pid].take_disk(Backup::default());
                self.coverage.note("change: old folder deleted");
            }
        }
    }

    fn tell(&mut self, from: NodeIndex, to: NodeIndex, message: NodeMessage) {
        let copies = if self.understands(to, from) { self.network.copies(from, to) } else { 0 };
        for message in std::iter::repeat_n(message, copies) {
            let delay = self.network.delay(self.now(), from, to);
            self.queue.after(delay, SimEvent::Agent(to, Some((from, message))));
        }
    }

    /// Runs just the roles that the node's configuration gives it, or none if it is down.
    fn reconcile(&mut self, node: NodeIndex) {
        let (cluster, is_up) = (self.nodes[node].cluster.clone(), self.nodes[node].down == 0);
        if is_up {
            self.nodes[node].build.meet(cluster.editions().written);
        }
        let wanted = Vec::from_iter(cluster.hosted_by(node).filter(|_| is_up));
        for pid in Vec::from_iter(self.nodes[node].folders.values().copied()) {
            let process = &mut self.processes[pid];
            if !wanted.contains(&process.peer) {
                process.down = 1;
                self.last_words
                    .extend(process.volatile.as_ref().map(|it| (pid, it.status.clone())));
                self.die(pid);
            }
        }
        for peer in wanted {
            match self.nodes[node].folders.get(&peer.into()).map(|pid| &self.processes[*pid]) {
                Some(found) if found.peer == peer => {}
                Some(found) if peer.lane().is_none() => {
                    self.add_process(node, peer, found.back_up())
                }
                _ => self.add_process(node, peer, Backup::default()),
            }
            let pid = self.nodes[node].folders[&peer.into()];
            if self.cluster.host(peer) == Some(node) {
                self.pids.insert(peer, pid);
            }
            (self.processes[pid].cluster, self.processes[pid].down) = (cluster.clone(), 0);
            self.boot(pid);
        }
    }

    fn add_process(&mut self, node: NodeIndex, peer: Peer, disk: Backup) {
        let mut process = SimProcess::on(node, self.nodes[node].cluster.clone(), peer);
        process.take_disk(disk);
        self.nodes[node].folders.insert(peer.into(), self.processes.len());
        self.processes.push(SimProcess { down: 1, ..process });
    }

    /// A role's old holder may be let go only when those that remain hold all that it did.
    fn check_moves(&mut self, before: &Cluster, after: &Cluster) {
        let is_wanted = |role: Peer| after.holders(role.region(), role.into()).next().is_some();
        let moves = before.moves().iter().filter(|it| it.has_begun() && is_wanted(it.role));
        for it in moves.filter(|it| !after.moves().contains(it)) {
            let old = self.nodes[it.from].folders.get(&it.role.into()).copied();
            if after.host(it.role) == Some(it.from) {
                let is_given_back = !after.move_of(it.role).is_some_and(|it| it.has_begun());
                self.coverage.add("change: role given back", is_given_back.into());
                // Its successor may have been registered, and its own disk is then an old one.
                let outdated = old.filter(|_| it.stage == Stage::Joining && it.successor.is_none());
                outdated.into_iter().for_each(|pid| self.processes[pid].may_be_superseded());
                continue;
            }
            if after.move_of(it.role).is_none() {
                self.coverage.note(if it.is_repair {
                    "change: role repaired"
                } else {
                    "change: role moved"
                });
            }
            match (it.successor, old.and_then(|pid| self.last_words.get(&pid))) {
                (Some(successor), _) => self.oracle.check_succession(it.role, successor),
                (None, Some(last)) if it.stage == Stage::Draining => {
                    self.check_drained(it.role, last)
                }
                _ => {}
            }
        }
    }

    fn check_drained(&self, role: Peer, last: &Status) {
        for heir in self.cluster.lanes().map(|lane| role.in_lane(lane)).filter(|it| *it != role) {
            let groups = self.status(heir).into_iter().flat_map(Status::groups).zip(last.groups());
            for (has, had) in groups.filter(|it| it.0.replica_state == ReplicaState::Registered) {
                assert!(
                    has.last > had.committed,
                    "fewer copies: {heir} has yet to pass all that {role} had"
                );
            }
        }
    }
}

impl SimProcess {
    fn may_be_superseded(&mut self) {
        if self.disk_origin == DiskOrigin::Own {
            self.disk_origin = DiskOrigin::Emptied;
        }
    }
}
