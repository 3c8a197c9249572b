//! Two processes under one name: a machine that was replaced, and its successor.

use meridian_model::Peer;
use meridian_protocol::ReplicaState::Registered;
use meridian_protocol::status::Status;

use super::injection::DiskOrigin;
use super::{Backup, NodeIndex, Pid, SimProcess, World};

/// A process that has been replaced and still runs. No other fault touches it.
pub(super) struct OldMachine {
    pid: Pid,
    /// These talk to it, and not to its successor.
    nodes: Vec<NodeIndex>,
    /// It never restarts, so it can be registered only once, whatever its status says later.
    was_registered: bool,
}

fn is_registered(status: &Status) -> bool {
    status.groups().all(|it| it.replica_state == Registered)
}

impl World {
    /// Starts a successor from this disk. For now, nobody talks to the old machine.
    pub(crate) fn replace(&mut self, peer: Peer, disk: Backup) {
        self.narrate(format_args!("{peer} is replaced, and runs on"));
        self.coverage.note("fault: a replaced machine ran on");
        let (pid, successor) = (self.pid(peer), self.processes.len());
        let old = &mut self.processes[pid];
        let (paused, slowed) = (std::mem::take(&mut old.paused), std::mem::take(&mut old.slowed));
        let was_registered = old.volatile.as_ref().is_some_and(|it| is_registered(&it.status));
        self.processes.push(SimProcess { paused, slowed, ..SimProcess::new(&self.plan, peer) });
        self.pids.insert(peer, successor);
        self.old_machines.insert(peer, OldMachine { pid, nodes: Vec::new(), was_registered });
        self.swap_disk(peer, disk);
        self.boot(successor);
        self.make_runnable(pid);
    }

    pub(crate) fn route_to_old_machine(&mut self, peer: Peer, nodes: Vec<NodeIndex>) {
        self.narrate(format_args!("{nodes:?} talk to the old {peer}"));
        self.old_machines.get_mut(&peer).expect("it has been replaced").nodes = nodes;
    }

    /// Returns what it last said of itself.
    pub(crate) fn stop_old_machine(&mut self, peer: Peer) -> Status {
        let OldMachine { pid, .. } = self.old_machines.remove(&peer).expect("it has been replaced");
        let gone = SimProcess { down: 1, ..SimProcess::new(&self.plan, peer) };
        std::mem::replace(&mut self.processes[pid], gone).volatile.expect("it has run on").status
    }

    /// A disk is its member's own once it is registered, and until the other machine is.
    pub(super) fn note_registration(&mut self, pid: Pid, status: &Status) {
        if !is_registered(status) {
            return;
        }
        let SimProcess { peer, volatile, disk_origin, .. } = &mut self.processes[pid];
        let is_new = volatile.as_ref().is_some_and(|it| !is_registered(&it.status));
        if is_new || *disk_origin != DiskOrigin::Overtaken {
            *disk_origin = DiskOrigin::Own;
        }
        let peer = *peer;
        let old = self.old_machines.get_mut(&peer).filter(|old| old.pid == pid);
        let overtakes = old.is_some_and(|old| !std::mem::replace(&mut old.was_registered, true));
        if overtakes && self.has_own_disk(peer) {
            let successor = self.pid(peer);
            self.processes[successor].disk_origin = DiskOrigin::Overtaken;
        }
    }

    pub(crate) fn was_overtaken(&self, peer: Peer) -> bool {
        self.processes[self.pid(peer)].disk_origin == DiskOrigin::Overtaken
    }

    /// The process that gets what `sender` sends to `to`; `None` if it talks to the sender's other process.
    pub(super) fn route(&self, sender: Pid, to: Peer) -> Option<Pid> {
        if !self.nodes.is_empty() {
            return self.route_by_configuration(sender, to);
        }
        let seen_from = |node: NodeIndex, peer: Peer| match self.old_machines.get(&peer) {
            Some(old) if old.nodes.contains(&node) => old.pid,
            _ => self.pid(peer),
        };
        let SimProcess { peer: from, node, .. } = self.processes[sender];
        let receiver = seen_from(node, to);
        (seen_from(self.processes[receiver].node, from) == sender).then_some(receiver)
    }
}
